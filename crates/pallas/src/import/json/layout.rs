//! Finds the rows of a JSON file. A download from an API wraps them in an *envelope*, which is no record itself.

use std::io::BufRead;

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use indicatif::ProgressBar;
use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::documents::DocumentReader;
use crate::import::input::Input;
use crate::import::{DEFAULT_ID_FIELDS, RowOptions};

/// The members that CouchDB, Kobo, DHIS2 and similar APIs put beside their rows. Those of OData start with `@`.
const METADATA_NAMES: &str = "total_rows offset update_seq new_edits bookmark warning execution_stats count next \
    previous pager page pageCount pageSize per_page total_pages limit has_more links meta";

const PAGING_NAMES: [&str; 6] = ["total_rows", "bookmark", "previous", "pager", "total_pages", "has_more"];

/// An array of objects with one of these names makes a lone document ambiguous, even if that has an id.
const ROW_ARRAY_NAMES: [&str; 7] = ["data", "docs", "features", "records", "results", "rows", "submissions"];

#[derive(Clone, Copy, Default)]
pub enum RowKind {
    #[default]
    Record,
    /// Of `_all_docs`.
    CouchRow,
    /// Of `_find` and `_bulk_docs`.
    CouchDocument,
    BundleEntry,
}

/// The default is objects, or arrays of objects, one after the other.
#[derive(Default)]
pub struct Layout {
    pub array_path: Vec<String>,
    pub row_kind: RowKind,
}

impl Layout {
    /// Goes by the first value of `input`. Returns `None` for one object per line.
    pub fn detect(input: &Input, options: &RowOptions) -> Result<Option<Self>> {
        if let Some(path) = &options.rows_member {
            return Ok(Some(Self {
                array_path: path.split('.').filter(|_| path != ".").map(str::to_owned).collect(),
                ..Self::default()
            }));
        }
        let mut text = input.open_text(&ProgressBar::hidden())?;
        let first_line = text.fill_buf()?.trim_ascii_start().split(|&byte| byte == b'\n').next().unwrap_or_default();
        let is_indented = matches!(first_line.trim_ascii().last(), Some(b'{' | b'['));
        let mut reader = DocumentReader::new(text, Vec::new());
        match reader.peek_byte()? {
            Some(b'[') => return Ok(Some(Self::default())),
            Some(b'{') => {}
            _ => return Ok(None),
        }
        let start_line = reader.line;
        let Ok(Shape::Object(members)) = Shape::deserialize(&mut serde_json::Deserializer::from_reader(&mut reader))
        else {
            return Ok(is_indented.then(Self::default));
        };
        let has_several_lines = reader.line > start_line;
        if let Some((name, row_kind)) = find_known_envelope(&members) {
            // Without a member for paging, each of several values may as well be a record.
            let is_page =
                members.keys().any(|name| name.starts_with("@odata") || PAGING_NAMES.contains(&name.as_str()));
            // A batch of CouchDB has no id, so it is a record only if the options give it one.
            let has_id = options.generate_ids || options.id_fields.iter().any(|name| members.contains_key(name));
            let is_batch = matches!(row_kind, RowKind::CouchDocument | RowKind::CouchRow) && !has_id;
            ensure!(
                is_page || is_batch || matches!(row_kind, RowKind::BundleEntry) || reader.peek_byte()?.is_none(),
                "line {start_line}: if the rows are in {name:?}, pass --rows-member {name:?}; if each object of the file \
                 is one record, pass --rows-member \".\""
            );
            return Ok(Some(Self { array_path: vec![name.to_owned()], row_kind }));
        }
        if reader.peek_byte()?.is_none() {
            check_lone_document(&members, options)?;
        }
        Ok(has_several_lines.then(Self::default))
    }
}

/// Returns the name of the array of rows, and their kind.
fn find_known_envelope(members: &IndexMap<String, Shape>) -> Option<(&str, RowKind)> {
    let get_text = |name: &str| if let Some(Shape::Text(text)) = members.get(name) { text.as_str() } else { "" };
    // A document or a message is one resource, which would fall apart without its Bundle.
    if get_text("resourceType") == "Bundle" && !matches!(get_text("type"), "document" | "message") {
        return Some(("entry", RowKind::BundleEntry));
    }
    let is_metadata = |name: &str| name.starts_with('@') || METADATA_NAMES.split(' ').any(|known| known == name);
    match Vec::from_iter(members.iter().filter(|(name, _)| !is_metadata(name)))[..] {
        [(name, _)] if name == "rows" => Some((name, RowKind::CouchRow)),
        [(name, _)] if name == "docs" => Some((name, RowKind::CouchDocument)),
        [(name, Shape::Rows | Shape::EmptyArray)] => Some((name, RowKind::Record)),
        _ => None,
    }
}

/// Fails if the only document of a file may be an envelope.
fn check_lone_document(members: &IndexMap<String, Shape>, options: &RowOptions) -> Result<()> {
    const RECORD_ADVICE: &str = "if it is one record, enclose it in [ and ]";
    let mut id_names = options.id_fields.iter().map(String::as_str).chain(DEFAULT_ID_FIELDS);
    let has_id = id_names.any(|name| members.contains_key(name));
    let is_candidate = |(name, shape): &(&String, &Shape)| {
        !has_id || (ROW_ARRAY_NAMES.contains(&name.as_str()) && matches!(shape, Shape::Rows))
    };
    if let Some(path) = members.iter().filter(is_candidate).find_map(find_rows_path) {
        bail!("the file has one document; if the rows are in {path:?}, pass --rows-member {path:?}; {RECORD_ADVICE}");
    }
    let is_map = !members.is_empty() && members.values().all(|shape| matches!(shape, Shape::Object(_)));
    ensure!(
        !is_map,
        "the file has one object of objects; if they are the rows, save them as an array; {RECORD_ADVICE}"
    );
    Ok(())
}

fn find_rows_path((name, shape): (&String, &Shape)) -> Option<String> {
    match shape {
        Shape::Rows => Some(name.clone()),
        Shape::Object(members) => Some(format!("{name}.{}", members.iter().find_map(find_rows_path)?)),
        _ => None,
    }
}

/// A JSON value without the elements of its arrays.
enum Shape {
    Object(IndexMap<String, Shape>),
    /// An array that starts with an object or an array.
    Rows,
    EmptyArray,
    ScalarArray,
    Text(String),
    OtherScalar,
}

impl<'de> Deserialize<'de> for Shape {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ShapeVisitor)
    }
}

struct ShapeVisitor;

macro_rules! visit_other_scalars {
    ($($method:ident($($type:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $type)?) -> Result<Shape, E> {
            Ok(Shape::OtherScalar)
        })*
    };
}

impl<'de> Visitor<'de> for ShapeVisitor {
    type Value = Shape;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_other_scalars!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_str<E>(self, text: &str) -> Result<Shape, E> {
        Ok(Shape::Text(text.to_owned()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Shape, A::Error> {
        let Some(first) = elements.next_element()? else { return Ok(Shape::EmptyArray) };
        while elements.next_element::<IgnoredAny>()?.is_some() {}
        Ok(if matches!(first, Shape::Text(_) | Shape::OtherScalar) { Shape::ScalarArray } else { Shape::Rows })
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Shape, A::Error> {
        IndexMap::deserialize(serde::de::value::MapAccessDeserializer::new(members)).map(Shape::Object)
    }
}

//! JSON edits that keep the order of members and the text of every value that they do not change.
//!
//! A run of edits takes time linear in their total size plus that of the record, whatever their shape.

use bytes::Bytes;
use indexmap::IndexMap;
use pallas_codec::entry::Operation;

use super::decimal::Decimal;
use super::{MAX_NESTING_DEPTH, MAX_RECORD_BYTES};

/// Why an operation cannot take effect (rule W2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationConflict {
    #[error("the record does not exist")]
    MissingRecord,
    #[error("the value is not a JSON object")]
    NotAnObject,
    #[error("an incremented member or its delta is not a number, or the digits of their sum exceed 128 bits")]
    NotANumber,
    #[error("the record would exceed {MAX_RECORD_BYTES} bytes")]
    TooLarge,
}

/// Returns the record that `operation` with `value` makes of `current`. `None` is a missing record.
///
/// `value` must have passed [`super::validate_change`].
pub fn apply_operation(
    current: Option<&Bytes>,
    operation: Operation,
    value: &Bytes,
) -> Result<Option<Bytes>, OperationConflict> {
    apply_operations(current, [(operation, value)])
}

/// As [`apply_operation`] for each of `operations`, but parses and serializes the record once.
pub fn apply_operations<'a>(
    current: Option<&Bytes>,
    operations: impl IntoIterator<Item = (Operation, &'a Bytes)>,
) -> Result<Option<Bytes>, OperationConflict> {
    let mut document = current.cloned().map(Document::Text);
    for (operation, value) in operations {
        edit_document(&mut document, operation, value)?;
    }
    match document.map(Document::into_bytes) {
        Some(value) if value.len() > MAX_RECORD_BYTES => Err(OperationConflict::TooLarge),
        value => Ok(value),
    }
}

/// Returns the members that a `patch` or `increment` changed. After an error, `document` may be partly edited.
pub(super) fn edit_document(
    document: &mut Option<Document>,
    operation: Operation,
    value: &Bytes,
) -> Result<Diff, OperationConflict> {
    let edit = match operation {
        Operation::Put | Operation::Delete => {
            *document = (operation == Operation::Put).then(|| Document::Text(value.clone()));
            return Ok(Diff::new());
        }
        Operation::Patch => Object::merge_patch,
        Operation::Increment => Object::add_deltas,
    };
    let record = document.as_mut().ok_or(OperationConflict::MissingRecord)?.expand_object(Depth::TopLevel)?;
    edit(record, Object::parse(value, Depth::All)?)
}

/// The members whose values an edit changed, by name.
pub(super) type Diff = Vec<(String, MemberDiff)>;

#[derive(Clone)]
pub(super) enum MemberDiff {
    /// The member is an object before and after the edit.
    Nested(Diff),
    Replaced {
        previous: Option<Document>,
        is_removed: bool,
    },
    Incremented {
        /// The text of the number, unless the increment created the member.
        previous: Option<Bytes>,
    },
}

/// How much of an object is parsed. Parsing one level at a time would scan the deepest text once for each level.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Depth {
    TopLevel,
    All,
}

/// A JSON value whose objects are parsed only once an edit reaches them.
#[derive(Clone, Debug)]
pub(super) enum Document {
    Text(Bytes),
    Object(Box<Object>),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Object {
    /// Each value has its rank in the order of members, so that a removal shifts nothing.
    members: IndexMap<String, (usize, Document)>,
    next_rank: usize,
    /// `None` once the object is edited.
    original_text: Option<Bytes>,
}

impl Document {
    pub fn into_bytes(self) -> Bytes {
        if let Some(text) = self.get_text() {
            return text.clone();
        }
        let mut output = Vec::new();
        self.write_json(&mut output);
        output.into()
    }

    /// Returns `None` for an edited object.
    pub fn get_text(&self) -> Option<&Bytes> {
        match self {
            Self::Text(text) => Some(text),
            Self::Object(object) => object.original_text.as_ref(),
        }
    }

    pub fn expand_object(&mut self, depth: Depth) -> Result<&mut Object, OperationConflict> {
        match self {
            Self::Object(object) => Ok(object),
            Self::Text(text) => {
                *self = Self::Object(Box::new(Object::parse(text, depth)?));
                self.expand_object(depth)
            }
        }
    }

    /// Compares objects member by member in any order, and other values by their text.
    pub fn equals(&mut self, other: &mut Self) -> bool {
        if self.get_text().is_some() && self.get_text() == other.get_text() {
            return true;
        }
        let (Ok(left), Ok(right)) = (self.expand_object(Depth::All), other.expand_object(Depth::All)) else {
            return false;
        };
        left.members.len() == right.members.len()
            && left
                .members
                .iter_mut()
                .all(|(name, (_, left))| right.get_mut(name).is_some_and(|right| left.equals(right)))
    }

    pub fn is_object(&self) -> bool {
        self.get_text().is_none_or(|text| text.starts_with(b"{"))
    }

    fn write_json(&self, output: &mut Vec<u8>) {
        let (Self::Object(object), None) = (self, self.get_text()) else {
            return output.extend_from_slice(self.get_text().map_or(&[], |text| text));
        };
        let mut members = Vec::from_iter(&object.members);
        members.sort_unstable_by_key(|(_, (rank, _))| *rank);
        output.push(b'{');
        for (index, (name, (_, value))) in members.into_iter().enumerate() {
            if index > 0 {
                output.push(b',');
            }
            serde_json::to_writer(&mut *output, name).expect("writing a string to a vector cannot fail");
            output.push(b':');
            value.write_json(output);
        }
        output.push(b'}');
    }
}

impl Object {
    /// Parses the valid JSON `text`. Of members with the same name, the last value counts.
    pub fn parse(text: &Bytes, depth: Depth) -> Result<Self, OperationConflict> {
        let level_count = if depth == Depth::All { MAX_NESTING_DEPTH } else { 1 };
        match (Parser { text, remaining: text }).parse_object(level_count) {
            Some(Document::Object(object)) => Ok(*object),
            _ => Err(OperationConflict::NotAnObject),
        }
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut Document> {
        self.members.get_mut(name).map(|(_, value)| value)
    }

    /// Yields the members of an object that has had no removal, in order.
    pub fn into_members(self) -> impl Iterator<Item = (String, Document)> {
        self.members.into_iter().map(|(name, (_, value))| (name, value))
    }

    /// Returns the previous value. A new member comes last.
    fn set_member(&mut self, name: impl AsRef<str> + Into<String>, value: Document) -> Option<Document> {
        if let Some(current) = self.get_mut(name.as_ref()) {
            return Some(std::mem::replace(current, value));
        }
        self.members.insert(name.into(), (self.next_rank, value));
        self.next_rank += 1;
        None
    }

    /// Applies `patch` as RFC 7396 specifies.
    fn merge_patch(&mut self, patch: Self) -> Result<Diff, OperationConflict> {
        self.original_text = None;
        let mut diff = Diff::new();
        for (name, value) in patch.into_members() {
            diff.extend(self.merge_member(&name, value)?.map(|member_diff| (name, member_diff)));
        }
        Ok(diff)
    }

    /// Returns `None` if the member stays as it is.
    fn merge_member(&mut self, name: &str, mut value: Document) -> Result<Option<MemberDiff>, OperationConflict> {
        if value.get_text().is_some_and(|text| text == "null") {
            let removed = self.members.swap_remove(name);
            return Ok(removed.map(|(_, value)| MemberDiff::Replaced { previous: Some(value), is_removed: true }));
        }
        if value.is_object() {
            let created = value.expand_object(Depth::All)?;
            let patch = std::mem::take(created);
            if let Some(current) = self.get_mut(name).filter(|current| current.is_object()) {
                let diff = current.expand_object(Depth::All)?.merge_patch(patch)?;
                return Ok((!diff.is_empty()).then_some(MemberDiff::Nested(diff)));
            }
            created.merge_patch(patch)?;
        } else if self.get_mut(name).is_some_and(|current| current.get_text() == value.get_text()) {
            return Ok(None);
        }
        Ok(Some(MemberDiff::Replaced { previous: self.set_member(name, value), is_removed: false }))
    }

    /// Adds each member of `deltas` to the member of the same name. A missing member counts as 0.
    fn add_deltas(&mut self, deltas: Self) -> Result<Diff, OperationConflict> {
        self.original_text = None;
        let parse_number = |value: &Document| Decimal::parse(value.get_text()?);
        let add_delta = |(name, delta): (String, Document)| {
            let current = self.get_mut(&name).map_or(Some(Decimal::default()), |current| parse_number(current))?;
            let sum = current.checked_add(parse_number(&delta)?)?;
            let previous = self.set_member(&*name, Document::Text(sum.to_string().into()));
            Some((name, MemberDiff::Incremented { previous: previous.map(Document::into_bytes) }))
        };
        deltas.into_members().map(add_delta).collect::<Option<_>>().ok_or(OperationConflict::NotANumber)
    }
}

/// Splits nested objects in one pass. A serde visitor cannot choose between an object and raw text after seeing a value.
struct Parser<'a> {
    text: &'a Bytes,
    remaining: &'a [u8],
}

impl<'a> Parser<'a> {
    /// An object with a name that is not Unicode text stays unparsed, so only an edit of that object fails.
    fn parse_object(&mut self, level_count: usize) -> Option<Document> {
        let start = self.remaining;
        self.skip_byte(b'{').then_some(())?;
        let (mut object, mut has_valid_names) = (Object::default(), true);
        while !self.skip_byte(b'}') {
            let name = serde_json::from_slice::<String>(self.take_value()?);
            self.skip_byte(b':').then_some(())?;
            self.remaining = self.remaining.trim_ascii_start();
            let value = if level_count > 1 && self.remaining.starts_with(b"{") {
                self.parse_object(level_count - 1)?
            } else {
                Document::Text(self.text.slice_ref(self.take_value()?))
            };
            has_valid_names &= name.map(|name| object.set_member(name, value)).is_ok();
            self.skip_byte(b',');
        }
        // White space around a record belongs to its text.
        let is_root = start.len() == self.text.len();
        let text = self.text.slice_ref(if is_root { start } else { &start[..start.len() - self.remaining.len()] });
        if !has_valid_names {
            return Some(Document::Text(text));
        }
        Some(Document::Object(Box::new(Object { original_text: Some(text), ..object })))
    }

    fn take_value(&mut self) -> Option<&'a [u8]> {
        let mut values = serde_json::Deserializer::from_slice(self.remaining).into_iter::<serde::de::IgnoredAny>();
        values.next()?.ok()?;
        self.remaining.split_off(..values.byte_offset())
    }

    fn skip_byte(&mut self, byte: u8) -> bool {
        self.remaining.trim_ascii_start().strip_prefix(&[byte]).map(|remaining| self.remaining = remaining).is_some()
    }
}

/// Returns whether two records have the same members, in any order.
pub fn are_records_equal(left: &Bytes, right: &Bytes) -> bool {
    Document::Text(left.clone()).equals(&mut Document::Text(right.clone()))
}

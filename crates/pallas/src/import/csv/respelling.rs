//! Recognizes what a spreadsheet has done to a CSV export, by the patterns that it states and by the site's records.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use pallas_codec::entry::RecordKey;
use pallas_server::admin::AdminClient;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::write::Change;
use serde_json::value::RawValue;

use super::cell_type::{
    CellType, DateOrder, DecimalSeparator, has_local_date, is_formatted_number, is_scientific_notation,
    is_translated_boolean,
};
use super::is_text_column;
use crate::export::table::{KEY_COLUMNS, create_pattern, starts_with_date};
use crate::import::RowOptions;

/// The precision of a spreadsheet's numbers.
const SIGNIFICANT_DIGIT_COUNT: usize = 15;
const RELATIVE_ROUNDING_ERROR: f64 = 1e-14;

/// Fails if `change`, a row of an export, would replace a member of `current_value` with a spreadsheet's spelling.
pub fn check_replaced_members(change: &Change, current_value: &[u8], options: &RowOptions) -> Result<()> {
    let parse_members = serde_json::from_slice::<IndexMap<String, &RawValue>>;
    let current_members = parse_members(current_value)?;
    for (name, new) in parse_members(&change.value)? {
        let Some(old) = current_members.get(&name).filter(|_| !is_text_column(&name, options)) else { continue };
        ensure!(
            !is_respelled(old.get(), new.get()),
            "a spreadsheet may have changed {old} to {new} in column {name:?} of id {:?}; have it read the export's \
             columns as text, or pass --text {name:?} to import the cell as it is",
            change.key.id
        );
    }
    Ok(())
}

/// The ids of a CSV export that the site has never had, and that a spreadsheet may have produced. They are grouped by
/// collection, and then by [`normalize_id`].
#[derive(Default)]
pub struct ExportedIds(BTreeMap<String, HashMap<String, Vec<String>>>);

impl ExportedIds {
    pub fn add_new_key(&mut self, key: &RecordKey, options: &RowOptions) {
        if let Some(normalized) = normalize_id(&key.id).filter(|_| !is_text_column(KEY_COLUMNS[1], options)) {
            self.0.entry(key.collection.clone()).or_default().entry(normalized).or_default().push(key.id.clone());
        }
    }

    /// Fails if one of the ids is a spreadsheet's spelling of that of a record for which `has_row` is false.
    pub fn check_site_ids(&self, client: &mut AdminClient, has_row: impl Fn(&RecordKey) -> bool) -> Result<()> {
        for (collection, new_ids) in &self.0 {
            let mut cursor = Some(String::new());
            while cursor.is_some() {
                let (prefix, order, as_of) = Default::default();
                let (after, limit) = (cursor, MAX_PAGE_ITEMS);
                let query = Query::List { collection: collection.clone(), prefix, after, limit, order, as_of };
                let QueryResult::Records(page) = client.run_query(query)?.result? else {
                    bail!("the server's answer does not match the query");
                };
                cursor = page.next;
                for old in page.items.into_iter().map(|record| record.id) {
                    let mut candidates = normalize_id(&old).and_then(|id| new_ids.get(&id)).into_iter().flatten();
                    let Some(new) = candidates.find(|new| is_respelled(&format!("\"{old}\""), new)) else { continue };
                    ensure!(
                        has_row(&RecordKey { collection: collection.clone(), id: old.clone() }),
                        "a spreadsheet may have changed id {old:?} of collection {collection:?} to {new:?}; have it \
                         read the export's columns as text, or pass --text _id to create another record"
                    );
                }
            }
        }
        Ok(())
    }
}

/// Returns one text for all spellings of `id` if it is a number or a date.
fn normalize_id(id: &str) -> Option<String> {
    if starts_with_date(id) || has_local_date(id) {
        let fields = id.split(['-', '/', '.', ' ', 'T']).take(3).filter_map(|field| field.parse::<u16>().ok());
        let mut fields = Vec::from_iter(fields.map(|field| field % 100));
        fields.sort_unstable();
        return Some(format!("{fields:?}"));
    }
    id.parse::<f64>().ok().map(|number| number.to_string())
}

/// Returns whether a spreadsheet may write `cell` for a number, a date or a boolean that an export spells otherwise.
pub fn has_spreadsheet_spelling(cell: &str) -> bool {
    let types = [
        CellType::Boolean,
        CellType::Number(DecimalSeparator::Point),
        CellType::Number(DecimalSeparator::Comma),
        CellType::Date(DateOrder::Dmy),
        CellType::Date(DateOrder::Mdy),
    ];
    let mut values = types.into_iter().filter_map(|cell_type| cell_type.convert_cell(cell));
    is_scientific_notation(cell)
        || is_formatted_number(cell)
        || is_translated_boolean(cell)
        || has_local_date(cell)
        || values.any(|json| json.trim_matches('"') != cell.trim())
}

/// Returns whether `cell` is a spreadsheet's spelling of a date or a code that was exported with `pattern`.
/// `number_pattern` is that of the code without its zeros, if the export states it.
pub fn has_lost_pattern(cell: &str, pattern: &str, number_pattern: Option<&str>) -> bool {
    if pattern.starts_with("####-##-##") {
        is_respelled_date(cell) || lacks_seconds(pattern, &create_pattern(cell))
    } else {
        number_pattern.map_or(cell.len() < pattern.len(), |number_pattern| create_pattern(cell) == number_pattern)
            && cell.parse::<f64>().is_ok_and(|number| number.to_string() == cell)
    }
}

fn is_respelled_date(text: &str) -> bool {
    let is_date = has_local_date(text)
        || CellType::Date(DateOrder::Dmy).convert_cell(text).is_some()
        || text.parse::<f64>().is_ok();
    let lacks_year = has_local_date(&format!("{text}-2000"));
    lacks_year || is_date && !starts_with_date(text)
}

fn lacks_seconds(old: &str, new: &str) -> bool {
    new.contains(':') && old.replacen('T', " ", 1).starts_with(&format!("{new}:"))
}

fn is_respelled(old_json: &str, new_json: &str) -> bool {
    let [old, new] = [old_json, new_json].map(|json| json.trim_matches('"'));
    let has_type = |cell_type: CellType| cell_type.convert_cell(new).is_some();
    if old == new {
        return false;
    }
    if starts_with_date(old) {
        return is_respelled_date(new) || lacks_seconds(old, new);
    }
    let was_text = old != old_json;
    match (old.parse::<f64>(), new.parse::<f64>()) {
        (Ok(old_number), Ok(new_number)) if count_digits(old) > SIGNIFICANT_DIGIT_COUNT => {
            count_digits(new) <= SIGNIFICANT_DIGIT_COUNT
                && (new_number / old_number - 1.0).abs() < RELATIVE_ROUNDING_ERROR
        }
        // A code has lost its zeros or its plus sign.
        (Ok(old_number), Ok(new_number)) => was_text && old_number == new_number && new.len() < old.len(),
        (Ok(_), Err(_)) => {
            let number_types = [DecimalSeparator::Point, DecimalSeparator::Comma].map(CellType::Number);
            !was_text && (number_types.into_iter().any(has_type) || is_formatted_number(new))
        }
        _ => {
            !was_text
                && (is_translated_boolean(new) || CellType::Boolean.convert_cell(new).is_some_and(|json| json != new))
        }
    }
}

/// Counts the significant digits of `number`.
fn count_digits(number: &str) -> usize {
    let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
    mantissa.trim_matches(['0', '.', '+', '-']).bytes().filter(u8::is_ascii_digit).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_a_respelled_value_from_an_edited_one() {
        for (old, respelled, edited) in [
            (r#""1926-01-31""#, r#""1/31/26"|"1926/01/31"|"31 Jan 1926"|"31-Jan"|9528"#, r#""1926-01-30"|"unknown""#),
            (r#""2026-02-01 10:05:33""#, r#""2/1/2026 10:05"|"2026-02-01 10:05""#, r#""2026-02-01 11:00:00""#),
            ("123456789012345678", "123456789012346000|123456789012345000", "123456789012345679|5"),
            ("1270.50", r#""1,270.50"|"$1,270.50"|"1 270,50""#, r#"1270.5|1271|"n/a""#),
            (r#""007""#, "7", r#""008"|8|"0007""#),
            (r#""+4912""#, "4912", r#""+4913""#),
            ("false", r#""False""#, "true"),
        ] {
            respelled.split('|').for_each(|new| assert!(is_respelled(old, new), "{old} to {new}"));
            edited.split('|').chain([old]).for_each(|new| assert!(!is_respelled(old, new), "{old} to {new}"));
        }
    }
}

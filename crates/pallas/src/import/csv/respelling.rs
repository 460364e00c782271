//! Recognizes what a spreadsheet has done to a CSV export, by the values that its rows would replace.

use anyhow::{Result, ensure};
use indexmap::IndexMap;
use jiff::civil::Date;
use pallas_wire::write::Change;
use serde_json::value::RawValue;

use super::cell_type::{CellType, DateOrder, DecimalSeparator, has_local_date};
use super::is_text_column;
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

fn is_respelled(old_json: &str, new_json: &str) -> bool {
    let [old, new] = [old_json, new_json].map(|json| json.trim_matches('"'));
    let has_type = |cell_type: CellType| cell_type.convert_cell(new).is_some();
    if old == new {
        return false;
    }
    if starts_with_date(old) {
        let is_date = has_local_date(new) || has_type(CellType::Date(DateOrder::Dmy)) || new.parse::<f64>().is_ok();
        let lacks_year = has_local_date(&format!("{new}-2000"));
        let lacks_seconds = new.contains(':') && old.replacen('T', " ", 1).starts_with(&format!("{new}:"));
        return lacks_year || lacks_seconds || is_date && !starts_with_date(new);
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
            !was_text
                && [DecimalSeparator::Point, DecimalSeparator::Comma].map(CellType::Number).into_iter().any(has_type)
        }
        _ => !was_text && CellType::Boolean.convert_cell(new).is_some_and(|json| json != new),
    }
}

fn starts_with_date(text: &str) -> bool {
    text.get(..10).is_some_and(|start| start.as_bytes()[4] == b'-' && start.parse::<Date>().is_ok())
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
            ("1270.50", r#""1,270.50""#, r#"1270.5|1271|"n/a""#),
            (r#""007""#, "7", r#""008"|8|"0007""#),
            (r#""+4912""#, "4912", r#""+4913""#),
            ("false", r#""False""#, "true"),
        ] {
            respelled.split('|').for_each(|new| assert!(is_respelled(old, new), "{old} to {new}"));
            edited.split('|').chain([old]).for_each(|new| assert!(!is_respelled(old, new), "{old} to {new}"));
        }
    }
}

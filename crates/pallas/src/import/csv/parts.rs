//! Recognizes a part of a split table, whose first row would be taken for a header.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};

use super::Table;
use super::cell_type::CellType;
use crate::import::Source;
use crate::spreadsheet::is_common_name;

/// The earlier tables whose collections differ at most in the suffix that `split` appends.
struct TableGroup<'a> {
    first_path: &'a Path,
    collections: HashSet<&'a String>,
    column_names: HashSet<&'a String>,
    max_column_count: usize,
}

/// Fails if a table without an id column fits below the header of an earlier one of its group, but has too few of its names.
pub fn check_table_parts(sources: &[Source<'_>]) -> Result<()> {
    let (mut groups, mut headers) = (HashMap::new(), HashSet::new());
    for Source { input, table, .. } in sources {
        let Some(Table::Spreadsheet { collection, id_indexes, columns, header_only_names, .. }) = table else {
            continue;
        };
        let group = groups.entry(strip_part_suffix(collection)).or_insert_with(|| TableGroup {
            first_path: &input.path,
            collections: HashSet::new(),
            column_names: HashSet::new(),
            max_column_count: 0,
        });
        let named_count = columns.iter().filter(|(name, _)| !name.starts_with(super::UNNAMED_COLUMN_PREFIX)).count();
        let shared_count = header_only_names.iter().filter(|name| group.column_names.contains(name)).count();
        let has_name_above_values = columns.iter().any(is_name_above_values);
        let has_evident_name = has_name_above_values || columns.iter().any(|(name, _)| is_common_name(name));
        let has_header = !headers.insert(Vec::from_iter(columns.iter().map(|(name, _)| name)))
            || !id_indexes.is_empty()
            || named_count > group.max_column_count
            || 2 * shared_count > named_count
            || (shared_count > 0 && has_name_above_values)
            // `Sheet1` and `Sheet2` may be unrelated.
            || (!group.collections.contains(collection) && has_evident_name);
        ensure!(
            has_header,
            "{} does not start with the header of {}; join the parts into one file, or import another table with a \
             command of its own",
            input.path.display(),
            group.first_path.display()
        );
        group.collections.insert(collection);
        group.column_names.extend(header_only_names);
        group.max_column_count = columns.len().max(group.max_column_count);
    }
    Ok(())
}

fn is_name_above_values((name, cell_type): &(String, CellType)) -> bool {
    let is_word = name.contains(char::is_alphabetic) && !name.starts_with(super::UNNAMED_COLUMN_PREFIX);
    is_word && cell_type.convert_cell(name).is_none()
}

/// Removes a trailing number, or the letters `aa` to `az`.
fn strip_part_suffix(name: &str) -> &str {
    let stem = name.strip_suffix(|letter: char| letter.is_ascii_lowercase()).and_then(|rest| rest.strip_suffix('a'));
    stem.unwrap_or_else(|| name.trim_end_matches(|digit: char| digit.is_ascii_digit()))
}

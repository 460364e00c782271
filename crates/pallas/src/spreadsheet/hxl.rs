//! Recognizes the tag row of the Humanitarian Exchange Language, such as `#date,#adm1+name`.

use csv::StringRecord;

const CORE_HASHTAGS: &str = "access activity adm1 adm2 adm3 adm4 adm5 affected beneficiary capacity cause channel \
    contact country crisis currency date delivery description event frequency geo group impact indicator inneed item loc \
    meta modality need operations org output population reached region respondee sector service severity status \
    subsector targeted value";

/// A row such as `#a1,#b2` is data: some tag must be a core hashtag, have an attribute, or repeat its column's name.
pub fn is_tag_row(columns: &[String], cells: &StringRecord) -> bool {
    let is_certain_tag = |(column, cell): (&String, &str)| {
        let tag = cell.trim().trim_start_matches('#');
        let mut names = CORE_HASHTAGS.split(' ').chain([column.as_str()]);
        !tag.is_empty() && (tag.contains('+') || names.any(|name| name.eq_ignore_ascii_case(tag)))
    };
    cells.iter().all(|cell| super::is_blank(cell) || has_tag_syntax(cell))
        && columns.iter().zip(cells).any(is_certain_tag)
}

fn has_tag_syntax(cell: &str) -> bool {
    cell.trim().strip_prefix('#').is_some_and(|tag| {
        tag.split('+').map(str::trim).all(|part| {
            part.starts_with(|character: char| character.is_ascii_alphabetic())
                && part.chars().all(|character| character.is_ascii_alphanumeric() || character == '_')
        })
    })
}

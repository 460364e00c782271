//! Codes identifiers: in full, or as references to the dictionary's table.

use super::columns::CellCoder;
use super::dictionary::IdentifierTable;
use super::schema::{BlockColumn, ColumnGroup, IdentifierColumn};
use super::text::identifier::{join_parts, split_parts};

/// A group cell is 1 more than the index of a group of the dictionary's identifiers, or one of these two.
const UNSHARED_IDENTIFIER: i64 = 0;
/// The identifier that the record's metadata announced for its id.
const ANNOUNCED_IDENTIFIER: i64 = -1;

/// The identifier in a record's id and the record's likely first position, if the dictionary has them.
pub type Announcement = Option<(u128, i64)>;

/// Codes where `table` has the `identifier` of a record's id. Returns `None` if the cells are invalid.
pub fn code_announcement(
    cells: &mut impl CellCoder,
    table: &IdentifierTable,
    identifier: Option<u128>,
) -> Option<Announcement> {
    let location = identifier.and_then(|identifier| table.find_identifier(identifier));
    let (group_cell, index) = location.unwrap_or((UNSHARED_IDENTIFIER, 0));
    match cells.code(BlockColumn::IdGroup, group_cell) {
        UNSHARED_IDENTIFIER => Some(None),
        group_cell => {
            let index = cells.code(BlockColumn::IdIndex, index as i64);
            table.get_group(group_cell)?.get_by_index(index.try_into().ok()?).map(Some)
        }
    }
}

impl ColumnGroup {
    /// Codes an identifier that is new in the section; a decoder passes none. Returns `None` if its rank is invalid.
    #[inline]
    pub fn code_new_identifier(
        self,
        cells: &mut impl CellCoder,
        table: &IdentifierTable,
        context: IdentifierContext,
        identifier: Option<u128>,
    ) -> Option<u128> {
        let get_column = |column: IdentifierColumn, offset: usize| self.get_column(column as u32 + offset as u32);
        let location = identifier.and_then(|identifier| table.find_identifier(identifier));
        let group_cell = match location {
            _ if identifier == context.announced => ANNOUNCED_IDENTIFIER,
            Some((group_cell, _)) => group_cell,
            None => UNSHARED_IDENTIFIER,
        };
        match cells.code(get_column(IdentifierColumn::Group, 0), group_cell) {
            UNSHARED_IDENTIFIER => {
                let parts = split_parts(identifier.unwrap_or(0));
                let code_part = |offset| cells.code(get_column(IdentifierColumn::Head, offset), parts[offset]);
                Some(join_parts(std::array::from_fn(code_part)))
            }
            ANNOUNCED_IDENTIFIER => {
                cells.observe(get_column(IdentifierColumn::Head, 0), split_parts(context.announced?)[0]);
                context.announced
            }
            group_cell => {
                let (group, column) = (table.get_group(group_cell)?, get_column(IdentifierColumn::Rank, 0));
                if let Some(expected_rank) = group.count_created(context.position) {
                    cells.observe(column, expected_rank as i64);
                }
                let rank = cells.code(column, location.map_or(0, |(_, index)| group.get_rank(index)) as i64);
                group.get_by_rank(rank.try_into().ok()?)
            }
        }
    }
}

/// What is known about the entry in which an identifier occurs.
#[derive(Clone, Copy, Default)]
pub struct IdentifierContext {
    pub position: i64,
    /// Set within the id of a record, if the dictionary has its identifier.
    pub announced: Option<u128>,
}

//! The key of a row in the log: the code of its table, then its key in that table.

use pallas_device_core::storage::Table;

pub type RowKey = Box<[u8]>;

/// The row that lists the log's segments. It belongs to no table.
pub const SEGMENT_LIST_KEY: &[u8] = &[u8::MAX];

pub fn encode_row_key(table: Table, key: &[u8]) -> RowKey {
    [&[table as u8], key].concat().into()
}

pub fn get_table(row_key: &[u8]) -> Option<Table> {
    Table::ALL.get(usize::from(*row_key.first()?)).copied()
}

pub fn is_mirrored(row_key: &[u8]) -> bool {
    get_table(row_key).is_none_or(Table::is_irreplaceable)
}

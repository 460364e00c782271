//! Writes that derive from the histories of records: what `pallas undo` and `pallas transfer` share.

pub mod bulk_load;
pub mod history;
pub mod merge;

//! Writes that derive from the histories of records.

pub mod bulk_load;
pub mod history;
pub mod merge;

//! What erasure markers imply for stored entries and new writes (rules E2 and E4).

mod index;
mod write_filter;

pub use self::index::{Erasure, ErasureIndex, remove_value};
pub use self::write_filter::WriteFilter;

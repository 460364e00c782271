//! Erasure: the order that asks for it, the marker that records it in the log, and what markers imply (rules E1 to E6).

mod index;
mod informed_writes;
mod marker;
mod order;
mod write_filter;

pub use self::index::{Erasure, ErasureIndex, remove_value};
pub use self::informed_writes::InformedWrites;
pub use self::marker::{
    BranchPosition, ErasureMarker, ErasureReason, UntaggedPosition, compute_key_digest, hash_key, is_marker_write,
};
pub use self::order::{ErasureOrder, ErasureTarget};
pub use self::write_filter::WriteFilter;

//! Erasure: the order that asks for it, and the marker that records it in the log (rules E1 to E6).

mod informed_writes;
mod marker;
mod order;

pub use self::informed_writes::InformedWrites;
pub use self::marker::{
    BranchPosition, ErasureMarker, ErasureReason, UntaggedPosition, compute_key_digest, hash_key, is_marker_write,
};
pub use self::order::{ErasureOrder, ErasureTarget};

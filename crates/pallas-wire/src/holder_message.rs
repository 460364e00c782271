//! The messages between a server's archive and the holders of fragments.

use std::ops::Range;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use super::stripe::{FragmentId, Stamp};
use crate::transport::Priority;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderRequest {
    /// Stores a fragment, or restamps one that the device already holds (rule D1).
    Store { id: FragmentId, stamp: Stamp, data: Bytes },
    /// Reads `length` bytes of a fragment from `offset`.
    Read { request_id: u64, id: FragmentId, offset: u32, length: u32 },
    /// Deletes those of `ids` whose stamp is below `floor` (rule D2).
    Delete { floor: Stamp, ids: Vec<FragmentId> },
    /// Verifies and lists one page of the device's fragments, from `start`.
    List { start: FragmentId },
    /// Asks for a [`HolderResponse::Capacity`].
    ReportCapacity,
    /// Asks for `length` bytes of padding, from whose arrival the server measures the device's link.
    Pad { length: u16 },
    /// Has the device's transport discard the undelivered [`HolderResponse::Data`] messages of this connection.
    CancelReads,
    /// Reads every fragment of the stripes of `groups` from the store again (rule S11). It replaces an unfinished request.
    /// From release 0.5.
    ComputeDigests { request_id: u64, groups: Vec<StripePrefixes> },
    /// Reads the same rows of each fragment of some stripes (rule S12). With `is_granted`, the response has a turn.
    /// From release 0.5.
    ReadRows { request_id: u64, ranges: Vec<RowRange>, is_granted: bool },
}

/// The most ranges that a [`HolderRequest::ReadRows`] gets an answer for.
pub const MAX_ROW_RANGES: usize = 128;

/// Rows of the fragments of one stripe. See [`pallas_codec::erasure::extract_rows`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowRange {
    /// The rows of another stripe with this prefix only fail their authentication.
    pub stripe_prefix: [u8; 5],
    pub data_count: u8,
    first_row: u32,
    row_count: u32,
}

impl RowRange {
    pub fn new(stripe: Hash, data_count: u8, rows: Range<u32>) -> Self {
        let stripe_prefix = *stripe.0.first_chunk().expect("a hash is longer than its prefix");
        Self { stripe_prefix, data_count, first_row: rows.start, row_count: rows.len() as u32 }
    }

    pub fn get_rows(&self) -> Range<u32> {
        self.first_row..self.first_row.saturating_add(self.row_count)
    }

    pub fn has_same_stripe(&self, other: &Self) -> bool {
        (self.stripe_prefix, self.data_count) == (other.stripe_prefix, other.data_count)
    }
}

/// Names a set of stripes by the first bytes of their hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripePrefixes {
    prefix_length: u8,
    prefixes: Bytes,
}

impl StripePrefixes {
    /// `prefix_length` must not exceed the length of a hash.
    pub fn new(prefix_length: u8, hashes: impl Iterator<Item = Hash>) -> Self {
        Self {
            prefix_length,
            prefixes: hashes.flat_map(|hash| hash.0.into_iter().take(prefix_length.into())).collect(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.prefixes.chunks_exact(self.prefix_length.max(1).into())
    }

    pub fn count_bytes(&self) -> usize {
        self.prefixes.len()
    }
}

/// Returns the first 8 bytes of the hash of `fragment`, tag included. The digest of several fragments is the XOR of theirs.
pub fn compute_fragment_digest(fragment: &[u8]) -> u64 {
    u64::from_le_bytes(*Hash::compute(fragment).0.first_chunk().expect("a hash is longer than a digest"))
}

/// `free_bytes` is the space that the device has left for fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderResponse {
    /// Sent unrequested on each newly certified connection, and when a figure has changed by a sixteenth.
    Capacity {
        free_bytes: u64,
        /// The space for fragments of new batches.
        tail_free_bytes: u64,
        is_charging: bool,
    },
    /// `is_stored` is false if the fragment did not fit.
    Stored {
        id: FragmentId,
        stamp: Stamp,
        is_stored: bool,
        free_bytes: u64,
    },
    /// `data` is `None` if the fragment is missing, damaged or shorter than the requested range.
    Data {
        request_id: u64,
        data: Option<Bytes>,
    },
    Deleted {
        free_bytes: u64,
    },
    /// All intact fragments from `start` up to, but excluding, `next`.
    Inventory {
        start: FragmentId,
        fragments: Vec<(FragmentId, Stamp)>,
        next: Option<FragmentId>,
        free_bytes: u64,
    },
    Padding(Bytes),
    /// For each group of a [`HolderRequest::ComputeDigests`], the digest of the intact fragments.
    Digests {
        request_id: u64,
        digests: Vec<[u8; 8]>,
    },
    /// For each range of a [`HolderRequest::ReadRows`], the index and the rows of each intact fragment.
    Rows {
        request_id: u64,
        extracts: Vec<Vec<(u8, Bytes)>>,
        is_granted: bool,
    },
}

impl HolderRequest {
    pub fn priority(&self) -> Priority {
        match self {
            Self::CancelReads => Priority::Control,
            Self::Read { .. } | Self::ReadRows { .. } | Self::ReportCapacity => Priority::Write,
            Self::ComputeDigests { .. }
            | Self::Store { .. }
            | Self::Delete { .. }
            | Self::List { .. }
            | Self::Pad { .. } => Priority::Bulk,
        }
    }
}

impl HolderResponse {
    pub fn priority(&self) -> Priority {
        match self {
            Self::Capacity { .. } | Self::Stored { .. } | Self::Deleted { .. } => Priority::Write,
            Self::Digests { .. } | Self::Rows { is_granted: false, .. } => Priority::Write,
            Self::Data { .. } => Priority::Cancellable,
            Self::Padding(_) | Self::Rows { is_granted: true, .. } => Priority::Granted,
            Self::Inventory { .. } => Priority::Bulk,
        }
    }

    pub fn free_bytes(&self) -> Option<u64> {
        match *self {
            Self::Capacity { free_bytes, .. }
            | Self::Stored { free_bytes, .. }
            | Self::Deleted { free_bytes }
            | Self::Inventory { free_bytes, .. } => Some(free_bytes),
            Self::Data { .. } | Self::Padding(_) | Self::Digests { .. } | Self::Rows { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_for_rows_and_its_response_keep_their_encoding() {
        let request = HolderRequest::ReadRows {
            request_id: 9,
            ranges: vec![RowRange::new(Hash([7; 32]), 8, 3..5)],
            is_granted: true,
        };
        let response =
            HolderResponse::Rows { request_id: 9, extracts: vec![vec![(4, Bytes::from("rows"))]], is_granted: true };
        assert_eq!(
            hex::encode(postcard::to_stdvec(&(request, response)).unwrap()),
            "080901070707070708030201070901010404726f777301"
        );
    }
}

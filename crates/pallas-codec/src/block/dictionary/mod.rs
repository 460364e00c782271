//! What all blocks of one large segment share, so that it is stored once instead of in each block.
//!
//! A dictionary affects only the size of a block. Any entries can be encoded with any dictionary.

mod builder;
mod curve;
mod identifiers;
pub mod language;
mod packed_integers;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::builder::DictionaryBuilder;
use self::curve::StoredCurve;
pub use self::curve::{CurveCursor, Point};
pub use self::identifiers::IdentifierTable;
use self::identifiers::StoredIdentifiers;
use self::language::{LanguageModel, StoredLanguageModel};
use super::planner::PlanCache;
use crate::entry::ProducerId;
use crate::hash::Hash;
use crate::versioned::{DecodeError, Format};

const FORMAT: Format = Format::new("segment dictionary", 1);

/// No encoded dictionary is larger.
pub const MAX_DICTIONARY_SIZE: usize = 128 << 20;
/// A segment of fewer raw bytes gains too little from a dictionary.
pub const MIN_DICTIONARY_SEGMENT_SIZE: u64 = 128 << 20;

const MAX_AUTHOR_COUNT: usize = 1 << 16;
/// The limit on the points of the time curve, and on those of all sequence curves together.
const MAX_POINT_COUNT: usize = 1 << 20;

/// A producer and the name of its device.
pub type Author = (ProducerId, Arc<str>);

#[derive(Serialize, Deserialize)]
struct StoredDictionary {
    identifiers: StoredIdentifiers,
    language: StoredLanguageModel,
    time_curve: StoredCurve,
    authors: Vec<(Author, StoredCurve)>,
}

/// A decoded dictionary. The default is empty, and suits small segments.
#[derive(Default)]
pub struct Dictionary {
    pub(super) hash: Option<Hash>,
    pub(super) identifiers: IdentifierTable,
    pub(super) language: LanguageModel,
    /// `time_ms` by position.
    pub(super) time_curve: Vec<Point>,
    /// In ascending order, each with its sequence by position.
    pub(super) authors: Vec<(Author, Vec<Point>)>,
    /// Not stored: the plans of the blocks that were encoded with this dictionary so far.
    pub(super) plan_cache: PlanCache,
}

impl Dictionary {
    /// Decodes the output of [`DictionaryBuilder::finish`].
    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        Self::from_stored(Hash::compute(encoded), FORMAT.decode(encoded)?)
            .ok_or_else(|| FORMAT.report_corruption("a table exceeds its size limit or has an invalid index"))
    }

    fn from_stored(hash: Hash, stored: StoredDictionary) -> Option<Self> {
        let mut remaining_point_count = MAX_POINT_COUNT;
        let decode_author = |(author, curve): (Author, StoredCurve)| {
            let points = curve.decode(remaining_point_count)?;
            remaining_point_count -= points.len();
            Some((author, points))
        };
        Some(Self {
            hash: Some(hash),
            plan_cache: PlanCache::default(),
            identifiers: stored.identifiers.decode()?,
            language: stored.language.decode()?,
            time_curve: stored.time_curve.decode(MAX_POINT_COUNT)?,
            authors: stored.authors.into_iter().map(decode_author).collect::<Option<_>>()?,
        })
    }

    pub(super) fn find_author(&self, author: &Author) -> Option<usize> {
        self.authors.binary_search_by(|(other, _)| other.cmp(author)).ok()
    }

    pub(super) fn get_sequence_curve(&self, author: &Author) -> &[Point] {
        self.find_author(author).map_or(&[], |index| &self.authors[index].1)
    }
}

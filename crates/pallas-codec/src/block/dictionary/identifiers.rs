//! The random identifiers that occur in more than one record.
//!
//! They form groups, such as the ids of one collection, and each has the position at which it first occurs. A reference
//! is a rank by that position, which is cheap because references are mostly to recent identifiers.

use std::hash::BuildHasher;
use std::sync::OnceLock;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};

use super::packed_integers::PackedIntegers;
use crate::block::entropy::{Coder, IntegerModel, RangeDecoder, RangeEncoder};
use crate::block::text::identifier::{PART_COUNT, join_parts, split_parts};

pub const MAX_SHARED_IDENTIFIER_COUNT: usize = 1 << 22;
const RANKS_PER_CHUNK: usize = 64;

#[derive(Default)]
pub struct IdentifierTable {
    groups: Vec<Group>,
    /// The indexes of the group and within it, by the identifier's hash. Only encoders need them.
    locations: OnceLock<HashMap<u64, (u32, u32)>>,
}

pub struct Group {
    /// In ascending order.
    identifiers: Vec<u128>,
    /// The low 32 bits of each identifier's position. Format version 1 has none, and its ranks are indexes.
    positions: Vec<u32>,
    /// The positions in ascending order, each with its index.
    ranking: Vec<(u32, u32)>,
    /// The last position of each chunk of `ranking`. It stays in the processor's cache.
    chunk_ends: Vec<u32>,
    /// By rank. The copy saves a cache miss for each reference.
    ranked_identifiers: Vec<u128>,
}

impl IdentifierTable {
    pub fn decode(stored_groups: &[StoredGroup]) -> Option<Self> {
        let mut counts = stored_groups.iter().map(|group| group.identifiers.count.max(1));
        counts.try_fold(MAX_SHARED_IDENTIFIER_COUNT, usize::checked_sub)?;
        let groups = stored_groups.iter().map(StoredGroup::decode).collect::<Option<_>>()?;
        Some(Self { groups, locations: OnceLock::new() })
    }

    /// Returns the cell of the group of `identifier`, and its index in the group.
    pub fn find_identifier(&self, identifier: u128) -> Option<(i64, usize)> {
        let hash_identifier = |identifier: u128| FixedState::default().hash_one(identifier);
        let build_locations = || {
            let locations = self.groups.iter().zip(0..).flat_map(|(group, group_index)| {
                group
                    .identifiers
                    .iter()
                    .zip(0..)
                    .map(move |(&item, index)| (hash_identifier(item), (group_index, index)))
            });
            locations.collect()
        };
        let &(group_index, index) = self.locations.get_or_init(build_locations).get(&hash_identifier(identifier))?;
        (self.groups[group_index as usize].identifiers[index as usize] == identifier)
            .then_some((i64::from(group_index) + 1, index as usize))
    }

    #[inline]
    pub fn get_group(&self, group_cell: i64) -> Option<&Group> {
        self.groups.get(usize::try_from(group_cell).ok()?.checked_sub(1)?)
    }
}

impl Group {
    /// Returns the number of identifiers that occur up to `position`, if the group has positions.
    #[inline]
    pub fn count_created(&self, position: i64) -> Option<usize> {
        self.ranking.first()?;
        let start = RANKS_PER_CHUNK * self.chunk_ends.partition_point(|&end| end <= position as u32);
        Some(start + self.ranking[start..].iter().take_while(|&&(other, _)| other <= position as u32).count())
    }

    pub fn get_rank(&self, index: usize) -> usize {
        let find_rank = |&position| self.ranking.partition_point(|&other| other < (position, index as u32));
        self.positions.get(index).map_or(index, find_rank)
    }

    #[inline]
    pub fn get_by_rank(&self, rank: usize) -> Option<u128> {
        self.ranked_identifiers.get(rank).or_else(|| self.identifiers.get(rank)).copied()
    }

    /// Returns the identifier at `index` and its position.
    #[inline]
    pub fn get_by_index(&self, index: usize) -> Option<(u128, i64)> {
        Some((*self.identifiers.get(index)?, self.positions.get(index).map_or(0, |&position| position.into())))
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredGroup {
    identifiers: StoredIdentifiers,
    min_position: u32,
    /// Whether the positions are differences. Identifiers that begin with a time are nearly in order of position.
    has_deltas: bool,
    positions: PackedIntegers,
}

impl StoredGroup {
    /// `members` are identifiers in ascending order, each with its position.
    pub fn encode(members: &[(u128, u32)]) -> Self {
        let min_position = members.iter().map(|&(_, position)| position).min().unwrap_or(0);
        let offsets = members.iter().map(|&(_, position)| i64::from(position - min_position));
        let (values, deltas) = (PackedIntegers::pack(offsets.clone()), PackedIntegers::pack_deltas(offsets));
        let has_deltas = deltas.get_size() < values.get_size();
        let identifiers = StoredIdentifiers::encode(members.iter().map(|&(identifier, _)| identifier));
        Self { identifiers, min_position, has_deltas, positions: if has_deltas { deltas } else { values } }
    }

    /// The one group of format version 1.
    pub fn without_positions(identifiers: StoredIdentifiers) -> Self {
        Self { identifiers, ..Self::encode(&[]) }
    }

    fn decode(&self) -> Option<Group> {
        let identifiers = self.identifiers.decode()?;
        let add_minimum = |offset: i64| self.min_position.wrapping_add(offset as u32);
        let positions: Vec<u32> = match self.has_deltas {
            true => self.positions.unpack_deltas(identifiers.len())?.map(add_minimum).collect(),
            false => self.positions.unpack(identifiers.len())?.map(add_minimum).collect(),
        };
        let mut ranking: Vec<_> = positions.iter().copied().zip(0..).collect();
        ranking.sort_unstable();
        let ranked_identifiers = ranking.iter().map(|&(_, index)| identifiers[index as usize]).collect();
        let chunk_ends = ranking.chunks_exact(RANKS_PER_CHUNK).map(|chunk| chunk[RANKS_PER_CHUNK - 1].0).collect();
        [0, identifiers.len()].contains(&positions.len()).then_some(Group {
            identifiers,
            positions,
            ranking,
            chunk_ends,
            ranked_identifiers,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredIdentifiers {
    count: usize,
    encoded: bytes::Bytes,
}

impl StoredIdentifiers {
    /// `identifiers` are in ascending order.
    pub fn encode(identifiers: impl ExactSizeIterator<Item = u128>) -> Self {
        let (count, mut encoder, mut model) = (identifiers.len(), RangeEncoder::default(), TableModel::default());
        identifiers.for_each(|identifier| _ = model.code_identifier(&mut encoder, identifier));
        Self { count, encoded: encoder.finish().into() }
    }

    pub fn decode(&self) -> Option<Vec<u128>> {
        let (mut decoder, mut model) = (RangeDecoder::new(&self.encoded), TableModel::default());
        let identifiers = (0..self.count).map(|_| model.code_identifier(&mut decoder, 0));
        (self.count <= MAX_SHARED_IDENTIFIER_COUNT).then(|| identifiers.collect())
    }
}

/// Codes the head as a difference. The other parts are XORed with their predecessors, which makes fixed bits free.
#[derive(Default)]
struct TableModel {
    previous_parts: [i64; PART_COUNT],
    models: [IntegerModel; PART_COUNT],
}

impl TableModel {
    fn code_identifier(&mut self, coder: &mut impl Coder, identifier: u128) -> u128 {
        let parts = self.previous_parts.iter_mut().zip(&mut self.models).zip(split_parts(identifier));
        for (index, ((previous, model), part)) in parts.enumerate() {
            *previous = match index {
                0 => model.code(coder, part.wrapping_sub(*previous)).wrapping_add(*previous),
                _ => model.code(coder, part ^ *previous) ^ *previous,
            };
        }
        join_parts(self.previous_parts)
    }
}

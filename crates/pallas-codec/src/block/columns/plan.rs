//! How one column is predicted and coded. The planner chooses it, and the stream stores it.

use std::num::{NonZeroU8, NonZeroU32, NonZeroU64};

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::ColumnId;

pub const MAX_CONTEXTS: usize = 3;
pub const FRACTION_BITS: u32 = 40;
/// The precision at which every residual is its own symbol.
pub const EXACT_PRECISION: u8 = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    /// Every cell equals `offset` plus the value that `origin` has at the first cell.
    Constant {
        origin: Option<ColumnId>,
        offset: i64,
    },
    Modeled(ModelPlan),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelPlan {
    /// A likely value. One adaptive bit says whether the cell equals it; only other cells are coded further.
    pub guess: Option<Prediction>,
    /// The residual is the cell minus this prediction, each divided by `divisor`.
    pub prediction: Prediction,
    /// A common divisor of all cells.
    pub divisor: Option<NonZeroU32>,
    /// The number of bits after a residual's leading bit that are modeled. Lower bits are uniform.
    pub precision: u8,
    /// The context of order n consists of the first n of these.
    pub contexts: ArrayVec<Context, MAX_CONTEXTS>,
    pub initial_weight: NonZeroU8,
    /// For indexes into a dictionary: the column that holds its size, which is the index of the next new item.
    pub dictionary_size: Option<ColumnId>,
}

impl Default for ModelPlan {
    fn default() -> Self {
        Self {
            guess: None,
            prediction: Prediction::default(),
            divisor: None,
            precision: EXACT_PRECISION,
            contexts: ArrayVec::new(),
            initial_weight: const { NonZeroU8::new(3).unwrap() },
            dictionary_size: None,
        }
    }
}

impl ModelPlan {
    pub fn iterate_sources(&self) -> impl Iterator<Item = Source> {
        let predictions = self.guess.iter().chain([&self.prediction]).flat_map(Prediction::iterate_sources);
        let contexts = self.contexts.iter().map(|context| context.source);
        predictions.chain(contexts).chain(self.dictionary_size.map(Source::Column))
    }

    /// Yields the other columns in the guess, the prediction and the contexts.
    pub fn iterate_columns_mut(&mut self) -> impl Iterator<Item = &mut ColumnId> {
        let predictions = self.guess.iter_mut().chain([&mut self.prediction]);
        let sources = predictions
            .flat_map(|Prediction { terms, key, .. }| terms.iter_mut().map(|term| &mut term.source).chain(key));
        sources.chain(self.contexts.iter_mut().map(|context| &mut context.source)).filter_map(|source| match source {
            Source::Column(column) => Some(column),
            Source::Previous | Source::SecondPrevious => None,
        })
    }
}

/// A value that the reader knows before it reads a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The latest value of the cell's own column.
    Previous,
    /// The value before that.
    SecondPrevious,
    /// The latest value of another column.
    Column(ColumnId),
}

impl Source {
    /// Returns the column of the value, and the number of later values in that column.
    #[inline(always)]
    pub fn locate(self, own_column: ColumnId) -> (ColumnId, usize) {
        (if let Self::Column(other) = self { other } else { own_column }, usize::from(self == Self::SecondPrevious))
    }
}

/// The sum of `offset` and `terms`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prediction {
    pub terms: ArrayVec<Summand, 2>,
    /// If set, the error of the terms at the last cell with the same key, or else at the last cell, is added.
    pub key: Option<Source>,
    pub offset: i64,
}

impl Prediction {
    pub fn iterate_sources(&self) -> impl Iterator<Item = Source> {
        self.terms.iter().map(|term| term.source).chain(self.key)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summand {
    pub source: Source,
    pub scale: Scale,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scale {
    Multiply(i64),
    Divide(NonZeroU64),
    /// A factor with [`FRACTION_BITS`] fractional bits, such as the rate of a serial number per position.
    Fraction(i64),
}

impl Scale {
    #[inline]
    pub fn apply(self, value: i64) -> i64 {
        match self {
            Self::Multiply(factor) => value.wrapping_mul(factor),
            Self::Divide(divisor) => value.wrapping_div(divisor.get() as i64),
            Self::Fraction(factor) => ((i128::from(value) * i128::from(factor)) >> FRACTION_BITS) as i64,
        }
    }
}

/// A source without its low `shift` bits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Context {
    pub source: Source,
    pub shift: u8,
}

impl Context {
    /// Combines `value`, which is that of the source, with the hash of the less specific contexts.
    #[inline]
    pub fn extend_hash(self, hash: u64, value: i64) -> u64 {
        combine_hash(hash, value.wrapping_shr(self.shift.into()))
    }
}

/// Fibonacci hashing. It is part of the format, because colliding contexts share their statistics.
#[inline]
pub fn combine_hash(hash: u64, value: i64) -> u64 {
    (hash.rotate_left(29) ^ value as u64).wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

//! Models with fixed probabilities, which a dictionary stores for all sections of its segment.

mod fitting;
mod mapper;
mod stored;

use foldhash::HashMap;

pub use self::fitting::{Occurrence, fit_tables};
use self::mapper::FIRST_BUCKET;
pub use self::mapper::SymbolMapper;
pub use self::stored::StoredModels;
use super::ColumnId;
use super::model::Quantizer;
use super::plan::{EXACT_PRECISION, MAX_CONTEXTS, ModelPlan, combine_hash};
use crate::block::entropy::{Coder, StaticTable};

/// The shifted source of each context of a plan, followed by zeros.
pub type ContextValues = [i64; MAX_CONTEXTS];

/// By column index.
#[derive(Default)]
pub struct StaticModels(Vec<Option<Box<StaticModel>>>);

impl StaticModels {
    pub fn get_column_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_model(&self, column: ColumnId) -> Option<&StaticModel> {
        self.0.get(column.to_index())?.as_deref()
    }
}

/// A symbol is coded in the most specific context that lists it, after an escape from each more specific one.
pub struct StaticModel {
    pub plan: ModelPlan,
    /// By the hash of the context's values.
    context_tables: HashMap<u64, StaticTable>,
    base_table: StaticTable,
    /// The magnitudes of the symbols that no table lists.
    magnitude_table: StaticTable,
}

impl StaticModel {
    /// Returns the most probable cell and the end of its share, if neither depends on another cell.
    pub fn get_mode(&self) -> Option<(i64, u32)> {
        let ModelPlan { guess: None, prediction, divisor: None, precision: EXACT_PRECISION, contexts, .. } = &self.plan
        else {
            return None;
        };
        let (symbol, end) = self.base_table.get_mode()?;
        (symbol >= FIRST_BUCKET && contexts.is_empty() && prediction.iterate_sources().next().is_none())
            .then_some((symbol.wrapping_add(prediction.offset), end))
    }

    #[inline(always)]
    pub fn code_symbol(&self, coder: &mut impl Coder, contexts: ContextValues, symbol: i64) -> i64 {
        for order in (1..=self.plan.contexts.len()).rev() {
            if let Some(table) = self.context_tables.get(&hash_context(&contexts[..order]))
                && let Some(symbol) = table.code(coder, symbol)
            {
                return symbol;
            }
        }
        self.base_table.code(coder, symbol).unwrap_or_else(|| self.code_unlisted_symbol(coder, symbol))
    }

    fn code_unlisted_symbol(&self, coder: &mut impl Coder, symbol: i64) -> i64 {
        let magnitude = Quantizer::MAGNITUDE.quantize(symbol);
        let magnitude = (self.magnitude_table.code(coder, magnitude))
            .unwrap_or_else(|| (coder.code_uniform(i8::BITS, magnitude as u64) as i8).into());
        Quantizer::MAGNITUDE.code_within_bucket(coder, magnitude, symbol)
    }
}

#[inline(always)]
fn hash_context(values: &[i64]) -> u64 {
    values.iter().copied().fold(0, combine_hash)
}

//! Applies a plan: turns a cell into one symbol and uniform bits, and back.

use arrayvec::ArrayVec;

use super::ContextValues;
use crate::block::columns::ColumnId;
use crate::block::columns::model::{CompactPredictor, Quantizer};
use crate::block::columns::plan::{Context, MAX_CONTEXTS, ModelPlan, Source};
use crate::block::entropy::{Coder, IntegerModel, SlotBudget};

/// The cell equals the plan's guess.
const GUESSED: i64 = i64::MIN;
/// The cell is the index of a new item.
const NEW_ITEM: i64 = GUESSED + 1;
/// The cell follows in full, because it is no multiple of the divisor or its bucket is one of these symbols.
const LITERAL: i64 = NEW_ITEM + 1;
/// From here on, a symbol is the bucket of the residual.
pub(super) const FIRST_BUCKET: i64 = LITERAL + 1;

/// The state of one column's plan within one section.
pub struct SymbolMapper {
    guess: Option<CompactPredictor>,
    dictionary_size: Option<ColumnId>,
    predictor: CompactPredictor,
    quantizer: Quantizer,
    contexts: ArrayVec<Context, MAX_CONTEXTS>,
}

impl SymbolMapper {
    pub fn new(plan: &ModelPlan) -> Self {
        Self {
            guess: plan.guess.as_ref().map(CompactPredictor::new),
            dictionary_size: plan.dictionary_size,
            predictor: CompactPredictor::new(&plan.prediction),
            quantizer: Quantizer::new(plan),
            contexts: plan.contexts.clone(),
        }
    }

    /// Codes `value`, and calls `code_symbol` once for its symbol.
    #[inline(always)]
    pub fn code_cell<C: Coder>(
        &mut self,
        coder: &mut C,
        budget: &mut SlotBudget,
        get_source: &impl Fn(Source) -> i64,
        value: i64,
        code_symbol: impl FnOnce(&mut C, ContextValues, i64) -> i64,
    ) -> i64 {
        let mut contexts = ContextValues::default();
        for (context, context_value) in self.contexts.iter().zip(&mut contexts) {
            *context_value = get_source(context.source).wrapping_shr(context.shift.into());
        }
        let get_guess = || self.guess.as_ref().map(|guess| guess.predict(get_source));
        let get_new_index = || self.dictionary_size.map(|column| get_source(Source::Column(column)));
        let quantizer = self.quantizer;
        let predicted = quantizer.divide(self.predictor.predict(get_source));
        let quotient = if C::IS_DECODER { 0 } else { quantizer.divide(value) };
        let residual = quotient.wrapping_sub(predicted);
        let symbol = match quantizer.quantize(residual) {
            _ if C::IS_DECODER => 0,
            _ if get_new_index() == Some(value) => NEW_ITEM,
            _ if get_guess() == Some(value) => GUESSED,
            bucket if bucket >= FIRST_BUCKET && quantizer.multiply(quotient) == value => bucket,
            _ => LITERAL,
        };
        let value = match code_symbol(coder, contexts, symbol) {
            GUESSED => get_guess().unwrap_or_default(),
            NEW_ITEM => get_new_index().unwrap_or_default(),
            LITERAL => code_literal(coder, value),
            bucket => quantizer.multiply(quantizer.code_within_bucket(coder, bucket, residual).wrapping_add(predicted)),
        };
        self.predictor.record_value(get_source, budget, value);
        if let Some(guess) = &mut self.guess {
            guess.record_value(get_source, budget, value);
        }
        value
    }
}

#[cold]
fn code_literal(coder: &mut impl Coder, value: i64) -> i64 {
    IntegerModel::default().code(coder, value)
}

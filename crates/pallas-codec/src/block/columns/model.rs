//! The adaptive model that codes one column according to its plan.

use std::num::NonZeroU32;

use arrayvec::ArrayVec;
use foldhash::HashMap;

use super::ColumnId;
use super::plan::{Context, EXACT_PRECISION, MAX_CONTEXTS, ModelPlan, Prediction, Source};
use crate::block::entropy::{BitModel, Coder, SlotBudget, SymbolModel};

/// The number of recent guess results on which the next one is conditioned.
const GUESS_HISTORY_BITS: usize = 3;

/// A prediction with the errors that it remembers by key.
#[derive(Clone)]
pub struct Predictor {
    prediction: Prediction,
    last_error: i64,
    errors_by_key: HashMap<i64, i64>,
}

impl Predictor {
    pub fn new(prediction: Prediction) -> Self {
        Self { prediction, last_error: 0, errors_by_key: HashMap::default() }
    }

    #[inline(always)]
    pub fn predict(&self, get_source: &impl Fn(Source) -> i64) -> i64 {
        let get_error = |key| self.errors_by_key.get(&get_source(key)).copied().unwrap_or(self.last_error);
        let correction = self.prediction.key.map_or(0, get_error);
        self.sum_terms(get_source).wrapping_add(correction).wrapping_add(self.prediction.offset)
    }

    #[inline(always)]
    pub fn record_value(&mut self, get_source: &impl Fn(Source) -> i64, budget: &mut SlotBudget, value: i64) {
        let Some(key) = self.prediction.key.map(get_source) else { return };
        self.last_error = value.wrapping_sub(self.sum_terms(get_source));
        if let Some(error) = self.errors_by_key.get_mut(&key) {
            *error = self.last_error;
        } else if budget.take_slot() {
            self.errors_by_key.insert(key, self.last_error);
        }
    }

    #[inline(always)]
    fn sum_terms(&self, get_source: &impl Fn(Source) -> i64) -> i64 {
        self.prediction.terms.iter().fold(0, |sum, term| sum.wrapping_add(term.scale.apply(get_source(term.source))))
    }
}

/// A predictor whose commonest case, a constant, takes no time and little space in the processor's cache.
#[derive(Clone)]
pub(super) enum CompactPredictor {
    Constant(i64),
    Variable(Box<Predictor>),
}

impl CompactPredictor {
    pub(super) fn new(prediction: &Prediction) -> Self {
        match prediction.iterate_sources().next() {
            None => Self::Constant(prediction.offset),
            Some(_) => Self::Variable(Box::new(Predictor::new(prediction.clone()))),
        }
    }

    #[inline(always)]
    pub(super) fn predict(&self, get_source: &impl Fn(Source) -> i64) -> i64 {
        match self {
            Self::Constant(value) => *value,
            Self::Variable(predictor) => predictor.predict(get_source),
        }
    }

    #[inline(always)]
    pub(super) fn record_value(&mut self, get_source: &impl Fn(Source) -> i64, budget: &mut SlotBudget, value: i64) {
        if let Self::Variable(predictor) = self {
            predictor.record_value(get_source, budget, value);
        }
    }
}

#[derive(Clone)]
struct Guess {
    predictor: CompactPredictor,
    history: usize,
    models: [BitModel; 1 << GUESS_HISTORY_BITS],
}

/// The fields are in order of use, so that a cell touches few cache lines.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct ColumnModel {
    guess: Option<Guess>,
    dictionary_size: Option<ColumnId>,
    predictor: CompactPredictor,
    quantizer: Quantizer,
    contexts: ArrayVec<Context, MAX_CONTEXTS>,
    symbols: SymbolModel,
}

impl ColumnModel {
    pub fn new(plan: &ModelPlan) -> Self {
        let create_guess =
            |guess| Guess { predictor: CompactPredictor::new(guess), history: 0, models: Default::default() };
        Self {
            guess: plan.guess.as_ref().map(create_guess),
            dictionary_size: plan.dictionary_size,
            predictor: CompactPredictor::new(&plan.prediction),
            quantizer: Quantizer::new(plan),
            contexts: plan.contexts.clone(),
            symbols: SymbolModel::new(plan.contexts.len(), plan.initial_weight),
        }
    }

    #[inline(always)]
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        budget: &mut SlotBudget,
        get_source: &impl Fn(Source) -> i64,
        value: i64,
    ) -> i64 {
        let guessed = self.guess.as_mut().and_then(|guess| {
            let expected = guess.predictor.predict(get_source);
            let is_correct = guess.models[guess.history % guess.models.len()].code(coder, value == expected);
            guess.history = guess.history << 1 | usize::from(is_correct);
            is_correct.then_some(expected)
        });
        let value = guessed.unwrap_or_else(|| self.code_residual(coder, budget, get_source, value));
        if let Some(guess) = &mut self.guess {
            guess.predictor.record_value(get_source, budget, value);
        }
        value
    }

    #[inline(never)]
    fn code_residual<C: Coder>(
        &mut self,
        coder: &mut C,
        budget: &mut SlotBudget,
        get_source: &impl Fn(Source) -> i64,
        value: i64,
    ) -> i64 {
        let (mut contexts, mut hash) = ([0; MAX_CONTEXTS], 0);
        for (context, order_hash) in self.contexts.iter().zip(&mut contexts) {
            hash = context.extend_hash(hash, get_source(context.source));
            *order_hash = hash;
        }
        let literal_origin = self.dictionary_size.map_or(0, |column| get_source(Source::Column(column)));
        let quantizer = self.quantizer;
        let predicted = quantizer.divide(self.predictor.predict(get_source));
        let residual = if C::IS_DECODER { 0 } else { quantizer.divide(value).wrapping_sub(predicted) };

        let bucket = self.symbols.code(coder, budget, &contexts, literal_origin, quantizer.quantize(residual));
        let quotient = quantizer.code_within_bucket(coder, bucket, residual).wrapping_add(predicted);
        let value = quantizer.multiply(quotient);
        self.predictor.record_value(get_source, budget, value);
        value
    }
}

/// The parts of a plan that turn a residual into a symbol and uniform bits.
#[derive(Clone, Copy)]
pub struct Quantizer {
    divisor: Option<NonZeroU32>,
    precision: u8,
}

impl Quantizer {
    /// Its buckets are the sign and the bit length.
    pub const MAGNITUDE: Self = Self { divisor: None, precision: 0 };

    pub fn new(plan: &ModelPlan) -> Self {
        Self { divisor: plan.divisor, precision: plan.precision }
    }

    #[inline]
    pub fn divide(&self, value: i64) -> i64 {
        self.divisor.map_or(value, |divisor| value / i64::from(divisor.get()))
    }

    #[inline]
    pub fn multiply(&self, quotient: i64) -> i64 {
        quotient.wrapping_mul(self.divisor.map_or(1, |divisor| divisor.get().into()))
    }

    /// Returns the bucket of `residual`: like a floating-point number, its sign, exponent and leading bits.
    #[inline]
    pub fn quantize(&self, residual: i64) -> i64 {
        if self.precision >= EXACT_PRECISION {
            return residual;
        }
        let magnitude = residual.unsigned_abs();
        let shift = magnitude.max(1).ilog2().saturating_sub(self.precision.into());
        ((u64::from(shift) << self.precision) + (magnitude >> shift)) as i64 * residual.signum()
    }

    /// Codes the bits of `residual` that its `bucket` omits, and returns the residual.
    #[inline]
    pub fn code_within_bucket(&self, coder: &mut impl Coder, bucket: i64, residual: i64) -> i64 {
        let exponent = bucket.unsigned_abs().unbounded_shr(self.precision.into());
        if exponent <= 1 {
            return bucket;
        }
        let shift = (exponent - 1).min(63);
        let leading_bits = bucket.unsigned_abs() - (shift << self.precision);
        let magnitude = leading_bits << shift | coder.code_uniform(shift as u32, residual.unsigned_abs());
        (magnitude as i64).wrapping_mul(bucket.signum())
    }
}

//! The adaptive model that codes one column according to its plan.

use foldhash::HashMap;

use super::plan::{EXACT_PRECISION, MAX_CONTEXTS, ModelPlan, Prediction, Source};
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
    pub fn update(&mut self, get_source: &impl Fn(Source) -> i64, budget: &mut SlotBudget, value: i64) {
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

#[derive(Clone)]
struct Guess {
    predictor: Predictor,
    history: usize,
    models: [BitModel; 1 << GUESS_HISTORY_BITS],
}

#[derive(Clone)]
pub struct ColumnModel {
    guess: Option<Guess>,
    residuals: ResidualModel,
}

impl ColumnModel {
    pub fn new(plan: &ModelPlan) -> Self {
        let create_guess = |guess| Guess { predictor: Predictor::new(guess), history: 0, models: Default::default() };
        let residuals = ResidualModel {
            plan: plan.clone(),
            predictor: Predictor::new(plan.prediction.clone()),
            symbols: SymbolModel::new(plan.contexts.len(), plan.initial_weight),
        };
        Self { guess: plan.guess.clone().map(create_guess), residuals }
    }

    #[inline]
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
        let value = guessed.unwrap_or_else(|| self.residuals.code(coder, budget, get_source, value));
        if let Some(guess) = &mut self.guess {
            guess.predictor.update(get_source, budget, value);
        }
        value
    }
}

#[derive(Clone)]
struct ResidualModel {
    plan: ModelPlan,
    predictor: Predictor,
    symbols: SymbolModel,
}

impl ResidualModel {
    #[inline(never)]
    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        budget: &mut SlotBudget,
        get_source: &impl Fn(Source) -> i64,
        value: i64,
    ) -> i64 {
        let plan = &self.plan;
        let (mut contexts, mut hash) = ([0; MAX_CONTEXTS], 0);
        for (context, order_hash) in plan.contexts.iter().zip(&mut contexts) {
            hash = context.extend_hash(hash, get_source(context.source));
            *order_hash = hash;
        }
        let literal_origin = plan.dictionary_size.map_or(0, |column| get_source(Source::Column(column)));
        let predicted = plan.divide(self.predictor.predict(get_source));
        let residual = if C::IS_DECODER { 0 } else { plan.divide(value).wrapping_sub(predicted) };

        let bucket = self.symbols.code(coder, budget, &contexts, literal_origin, plan.quantize(residual));
        let quotient = plan.code_within_bucket(coder, bucket, residual).wrapping_add(predicted);
        let value = quotient.wrapping_mul(plan.divisor.map_or(1, |divisor| divisor.get().into()));
        self.predictor.update(get_source, budget, value);
        value
    }
}

impl ModelPlan {
    #[inline]
    pub fn divide(&self, value: i64) -> i64 {
        self.divisor.map_or(value, |divisor| value / i64::from(divisor.get()))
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
    fn code_within_bucket(&self, coder: &mut impl Coder, bucket: i64, residual: i64) -> i64 {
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

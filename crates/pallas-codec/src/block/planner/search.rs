//! A greedy search over plans: each step keeps a change if coding a sample with it costs less.

use std::num::NonZeroU8;

use super::contexts::{ContextRanker, estimate_probabilities};
use super::predictions::{
    center_prediction, compute_residuals, find_keyed_guess, find_keyed_prediction, rank_guesses, rank_terms,
};
use super::sample::Sample;
use super::trial::{Candidate, run_trial};
use crate::block::columns::model::Quantizer;
use crate::block::columns::plan::{EXACT_PRECISION, MAX_CONTEXTS, ModelPlan, Prediction, Scale, Source, Summand};

/// The precision at which predictions are compared.
const COARSE_PRECISION: u8 = 2;
/// The bits that a frequency table must save per cell, against a guess, to be worth its decoding time.
const TABLE_PENALTY_BITS: f64 = 0.01;
/// The search ends once a column costs fewer bits.
const NEGLIGIBLE_BITS: f64 = 96.0;
/// The number of best contexts that get a trial, and the number that remain candidates for the next order.
const CONTEXT_TRIAL_COUNT: usize = 2;
const CONTEXT_SHORTLIST_SIZE: usize = 10;

pub struct Search<'a> {
    ranking_sample: &'a Sample<'a>,
    trial_sample: &'a Sample<'a>,
    sources: &'a [Source],
    cell_count: usize,
    initial: ModelPlan,
}

impl<'a> Search<'a> {
    pub fn new(
        ranking_sample: &'a Sample<'a>,
        trial_sample: &'a Sample<'a>,
        sources: &'a [Source],
        cell_count: usize,
        initial: ModelPlan,
    ) -> Self {
        Self { ranking_sample, trial_sample, sources, cell_count, initial }
    }

    /// Treats the cells as categories and as quantities, and refines the better of the two.
    pub fn find_best_plan(&self) -> Candidate {
        let mut best = self.run_trial(self.initial.clone());
        if best.bits < NEGLIGIBLE_BITS {
            self.guess_majority(&mut best);
            return best;
        }
        let probabilities = estimate_probabilities(&self.ranking_sample.values);
        let repeated_count = probabilities.iter().filter(|&&share| share * probabilities.len() as f32 > 1.0).count();
        if repeated_count > probabilities.len() / 16 {
            self.add_contexts(&mut best);
        }
        if self.initial.dictionary_size.is_none() {
            let mut numeric = self.find_prediction();
            if numeric.plan.prediction.iterate_sources().next().is_some() || numeric.bits < 1.1 * best.bits {
                self.add_contexts(&mut numeric);
            }
            if numeric.bits < best.bits {
                best = numeric;
            }
        }
        self.add_guess(&mut best, &probabilities);
        self.tune_initial_weight(&mut best);
        self.guess_majority(&mut best);
        best
    }

    /// A guessed cell decodes several times faster than one from a frequency table, at about the same size.
    fn guess_majority(&self, best: &mut Candidate) {
        let sample = self.ranking_sample;
        let median = *sample.values.clone().select_nth_unstable(sample.values.len() / 2).1;
        let new_item = self
            .initial
            .dictionary_size
            .map(|size| Summand { source: Source::Column(size), scale: Scale::Multiply(1) });
        let guesses = [
            Prediction { offset: median, ..Prediction::default() },
            Prediction { terms: new_item.into_iter().collect(), ..Prediction::default() },
        ];
        let is_majority = |guess: &Prediction| {
            2 * compute_residuals(sample, guess).into_iter().filter(|&residual| residual == 0).count()
                > sample.values.len()
        };
        if best.plan.guess.is_none()
            && sample.sampling.is_none()
            && let guess @ Some(_) = guesses.into_iter().find(is_majority)
        {
            let candidate = self.run_trial(ModelPlan { guess, ..best.plan.clone() });
            if candidate.bits < best.bits + TABLE_PENALTY_BITS * self.cell_count as f64 {
                *best = candidate;
            }
        }
    }

    fn find_prediction(&self) -> Candidate {
        let (sample, sources) = (self.ranking_sample, self.sources);
        let constant = center_prediction(sample, Prediction::default());
        let plan = ModelPlan { prediction: constant.clone(), precision: COARSE_PRECISION, ..self.initial.clone() };
        let mut best = self.run_trial(plan);
        let set_prediction = |plan: &mut ModelPlan, prediction| plan.prediction = prediction;
        if self.try_options(&mut best, rank_terms(sample, sources, &constant, 2), set_prediction) {
            let mut extended = rank_terms(sample, sources, &best.plan.prediction, 1);
            extended.extend(find_keyed_prediction(sample, sources, &best.plan.prediction));
            self.try_options(&mut best, extended, set_prediction);
        }
        self.try_options(&mut best, find_keyed_prediction(sample, sources, &constant), set_prediction);

        let set_precision = |plan: &mut ModelPlan, precision| plan.precision = precision;
        if self.try_options(&mut best, [COARSE_PRECISION + 2], set_precision) {
            self.try_options(&mut best, [COARSE_PRECISION + 4, COARSE_PRECISION + 7, EXACT_PRECISION], set_precision);
        } else {
            self.try_options(&mut best, [0], set_precision);
        }
        best
    }

    fn add_contexts(&self, best: &mut Candidate) {
        let residuals = compute_residuals(self.ranking_sample, &best.plan.prediction);
        let quantizer = Quantizer::new(&best.plan);
        let symbols = residuals.iter().map(|&residual| quantizer.quantize(quantizer.divide(residual))).collect();
        let mut ranker = ContextRanker::new(self.ranking_sample, symbols);
        let mut sources = self.sources.to_vec();
        for order in 0..MAX_CONTEXTS {
            if best.bits < NEGLIGIBLE_BITS {
                return;
            }
            let ranked = ranker.rank_contexts(&sources, CONTEXT_SHORTLIST_SIZE);
            let options = ranked.iter().copied().take(CONTEXT_TRIAL_COUNT);
            if !self.try_options(best, options, |plan, context| plan.contexts.push(context)) {
                return;
            }
            ranker.add_context(best.plan.contexts[order]);
            sources.retain(|&source| {
                !matches!(source, Source::Column(_)) || ranked.iter().any(|context| context.source == source)
            });
        }
    }

    fn add_guess(&self, best: &mut Candidate, probabilities: &[f32]) {
        let mut guesses = rank_guesses(self.ranking_sample, self.sources, probabilities, 2);
        // An adaptive context learns the same by itself.
        if self.ranking_sample.sampling.is_some() {
            guesses.extend(find_keyed_guess(self.ranking_sample, self.sources, probabilities));
        }
        if self.try_options(best, guesses, |plan, guess| plan.guess = Some(guess)) {
            // The guess may explain what a context did.
            for index in (0..best.plan.contexts.len()).rev() {
                self.try_options(best, [index], |plan, index| _ = plan.contexts.remove(index));
            }
        }
    }

    fn tune_initial_weight(&self, best: &mut Candidate) {
        /// Below this entropy, a column has too few symbols for their initial weight to matter.
        const MIN_BITS_PER_CELL: f64 = 3.0;
        if self.trial_sample.sampling.is_none() && best.bits > MIN_BITS_PER_CELL * self.cell_count as f64 {
            let set_weight = |plan: &mut ModelPlan, weight| plan.initial_weight = weight;
            let _ = self.try_options(best, NonZeroU8::new(1), set_weight)
                || self.try_options(best, NonZeroU8::new(12), set_weight)
                    && self.try_options(best, NonZeroU8::new(100), set_weight);
        }
    }

    /// Applies each option to the plan of `best`, and keeps the cheapest result. Returns whether `best` changed.
    fn try_options<T>(
        &self,
        best: &mut Candidate,
        options: impl IntoIterator<Item = T>,
        apply_option: impl Fn(&mut ModelPlan, T),
    ) -> bool {
        let original = best.clone();
        for option in options {
            let mut plan = original.plan.clone();
            apply_option(&mut plan, option);
            let candidate = self.run_trial(plan);
            if candidate.bits < best.bits {
                *best = candidate;
            }
        }
        best.bits < original.bits
    }

    fn run_trial(&self, plan: ModelPlan) -> Candidate {
        run_trial(self.trial_sample, self.cell_count, plan)
    }
}

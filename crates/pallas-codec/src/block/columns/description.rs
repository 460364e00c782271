//! Readable summaries of plans, for size reports.

use super::ColumnId;
use super::plan::{EXACT_PRECISION, Plan, Prediction, Scale, Source};

impl Plan {
    pub fn describe(&self, get_label: &impl Fn(ColumnId) -> String) -> String {
        let Self::Modeled(plan) = self else { return "constant".to_owned() };
        let label_source = |source| match source {
            Source::Column(column) => get_label(column),
            own => format!("{own:?}"),
        };
        let describe_prediction = |role: &str, prediction: &Prediction| {
            let terms = prediction.terms.iter().map(|term| match term.scale {
                Scale::Multiply(1) => format!("{role} {}", label_source(term.source)),
                scale => format!("{role} {} {scale:?}", label_source(term.source)),
            });
            terms.chain(prediction.key.map(|key| format!("{role} by key {}", label_source(key)))).collect::<Vec<_>>()
        };
        let mut parts: Vec<String> = plan.guess.iter().flat_map(|guess| describe_prediction("guess", guess)).collect();
        parts.extend(describe_prediction("subtract", &plan.prediction));
        parts.extend((plan.precision != EXACT_PRECISION).then(|| format!("precision {}", plan.precision)));
        parts.extend(
            plan.contexts.iter().map(|context| format!("context {}>>{}", label_source(context.source), context.shift)),
        );
        parts.push(format!("weight {}", plan.initial_weight));
        parts.join(", ")
    }
}

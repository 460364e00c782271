//! Trains the static models of a segment's columns.

use super::{Sample, TrainingLimits};
use crate::block::Dictionary;
use crate::block::columns::CellWriter;
use crate::block::columns::static_model::StoredModels;
use crate::block::columns::symbol_counter::SymbolCounter;
use crate::block::encoder::Encoder;
use crate::block::planner::Sampling;

/// Chooses plans on a part of `sample`, then counts their symbols in all of it.
pub fn train_models(dictionary: &Dictionary, sample: &Sample, limits: TrainingLimits) -> StoredModels {
    let (mut encoder, mut cells, mut raw_size) = (Encoder::new(dictionary), CellWriter::default(), 0);
    for run in &sample.runs {
        if cells.get_event_count() >= limits.planning_event_count {
            break;
        }
        encoder.for_each_section(&run.decode_entries(), |encoder, _| cells.append_section(&encoder.cells));
        raw_size += run.raw_size;
    }
    let sampling = Sampling { share: raw_size as f64 / sample.segment_raw_size, is_fit_complete: sample.share >= 1.0 };
    let plans = encoder.create_planner(&{ cells }, Some(sampling)).choose_model_plans();
    let counter = SymbolCounter::new(plans);
    sample.visit_sections(|| Encoder::new(dictionary), |encoder| counter.add_section(&encoder.cells));
    counter.finish(sample.share)
}

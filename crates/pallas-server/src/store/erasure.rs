//! Runs the plans and surveys of erasures on the current view.

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_server_core::erasure::{
    AgeContext, ErasurePlan, ErasurePlanner, ErasureSurvey, read_markers, survey_erasures,
};
use pallas_wire::erasure::{ErasureMarker, ErasureTarget};
use pallas_wire::identity::Access;

use super::error::Result;
use super::external_value::ExternalValue;
use super::segment::Segment;
use super::{RecordStore, SegmentListing, View};

/// The current state of one marker.
pub struct LoggedErasure {
    pub key: RecordKey,
    pub version: WritePosition,
    pub marker: ErasureMarker,
}

fn read_erasures(view: &View) -> Result<Vec<LoggedErasure>> {
    let mut erasures = Vec::new();
    for entry in read_markers(view)? {
        if let Some(state) = view.read_state(&entry.key)?
            && let Ok(marker) = serde_json::from_slice(&state.value)
        {
            erasures.push(LoggedErasure { key: entry.key, version: state.version, marker });
        }
    }
    Ok(erasures)
}

impl RecordStore {
    pub fn get_erasures(&self) -> ErasureIndex {
        self.shared.get_view().erasures.clone()
    }

    pub fn list_erasures(&self) -> Result<Vec<LoggedErasure>> {
        self.shared.run_with_repair(|| read_erasures(&self.shared.get_view()))
    }

    /// Lists the erasures in the segments of `listings`, whose stripes must be ingested, without installing them.
    pub fn list_sealed_erasures(&self, listings: &[SegmentListing]) -> Result<Vec<LoggedErasure>> {
        read_erasures(&View::new(self.resolve_segments(listings, &self.shared.get_view())?, Default::default())?)
    }

    pub fn plan_erasure(&self, target: &ErasureTarget, access: &Access, context: AgeContext) -> Result<ErasurePlan> {
        self.read_view(|view| ErasurePlanner::new(view).plan_order(target, access, context))
    }

    pub fn plan_abandoned_uploads(&self, context: AgeContext) -> Result<ErasurePlan> {
        self.read_view(|view| ErasurePlanner::new(view).plan_abandoned_uploads(context))
    }

    pub fn survey_erasures(&self, after: WritePosition, seed: [u8; 32]) -> Result<ErasureSurvey> {
        let survey = self.read_view(|view| {
            let mut survey = survey_erasures(view, after, seed)?;
            // In a segment with gaps, an unlisted stripe counts as lost instead of erased.
            for segment in view.segments.iter().filter(|segment| !segment.has_gaps) {
                let values =
                    survey.stored_values.iter().filter_map(|&(_, position)| segment.get_external_value(position));
                let get_hash = |value: &ExternalValue| value.reference.stripe_hash;
                let mut erased_counts = values.filter(|value| value.reference.is_attachment).map(get_hash).counts();
                // A pack with other chunks is rewritten instead.
                if !erased_counts.is_empty() {
                    let counts = segment.list_external_values().map(get_hash).counts();
                    erased_counts.retain(|hash, erased_count| counts[hash] == *erased_count);
                }
                survey.attachment_stripes.extend(erased_counts.into_keys());
            }
            Ok(survey)
        })?;
        // Those writes include the completion of an erasure, whose values a cached state may still hold.
        if !survey.writes.is_empty() {
            self.clear_checkpoints();
        }
        Ok(survey)
    }

    fn clear_checkpoints(&self) {
        let (_install, _writer) = (self.shared.install_lock.lock(), self.shared.writer_lock.lock());
        self.shared.publish_view(View { checkpoints: Default::default(), ..View::clone(&self.shared.get_view()) });
    }

    /// An erasure needs only the size of a chunk, so it does not wait for deferred attachments.
    fn read_view<T>(&self, read: impl Fn(&View) -> Result<T>) -> Result<T> {
        self.shared.run_with_repair(|| {
            let view = self.shared.get_view();
            let segments = view.segments.iter().map(Segment::replace_pending_chunks).collect();
            // No other reader may find a placeholder in the checkpoints.
            read(&View { segments, checkpoints: Default::default(), ..View::clone(&view) })
        })
    }
}

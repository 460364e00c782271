//! Compares the markers with what the log stores now. This alone decides whether an erasure is complete (rule E3).

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::execution::QuerySource;
use pallas_wire::collection::{CHUNK_COLLECTION, PLACEHOLDER_COLLECTION, is_reserved_collection};
use pallas_wire::erasure::ErasureMarker;
use pallas_wire::query::ChangeFilter;
use pallas_wire::write::{AdmittedWrite, Change};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::log_scans::{read_headers, read_markers};
use super::plan::{ErasurePlanner, SERVER_AUTHOR, create_server_write};

const COMPLETING_PATCH: &str = r#"{"is_complete":true}"#;
/// Release 0.2 erases one key for each digest of an incomplete marker, taken from the entries before its last version.
const REOPENING_PATCH: &str = r#"{"is_complete":false,"key_digests":[]}"#;

/// The keys and positions of entries.
pub type ErasedValues = BTreeSet<(RecordKey, WritePosition)>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErasureSurvey {
    /// The markers up to this position need no further survey in this epoch.
    pub settled_position: WritePosition,
    /// The erased entries that still have their values.
    pub stored_values: ErasedValues,
    /// The stripes that each hold nothing but some of those values, chunks of attachments.
    pub attachment_stripes: BTreeSet<Hash>,
    /// Markers for the attachments of erased records that have none, and corrections of `is_complete`.
    pub writes: Vec<AdmittedWrite>,
}

/// Surveys the markers after position `after`. The ids of the writes derive from `seed`.
pub fn survey_erasures<S: QuerySource + ?Sized>(
    log: &S,
    after: WritePosition,
    seed: [u8; 32],
) -> Result<ErasureSurvey, S::Error> {
    let mut survey = ErasureSurvey { settled_position: log.get_last_position(), ..ErasureSurvey::default() };
    let (mut rng, mut records, mut markers) = (ChaCha8Rng::from_seed(seed), BTreeMap::new(), Vec::new());
    for entry in read_markers(log)?.into_iter().filter(|entry| entry.position > after) {
        let state = log.read_key_state(&entry.key, log.get_last_position())?.to_record();
        let parse_marker = |value: &[u8]| ErasureMarker::parse(&entry.key, entry.operation, value);
        let Some((original, current)) =
            parse_marker(&entry.value).zip(state.and_then(|state| parse_marker(&state.value)))
        else {
            continue;
        };
        let marker = ErasureMarker { is_complete: current.is_complete, ..original };
        let mut has_values = false;
        for key in list_erased_keys(log, &entry, marker.key_digests.len() as u64)? {
            for stored in log.scan_history(&key, WritePosition(0)) {
                let stored = stored?;
                if stored.position < entry.position && !stored.value.is_empty() {
                    survey.stored_values.insert((stored.key, stored.position));
                    has_values = true;
                }
            }
            records.extend((!is_reserved_collection(&key.collection)).then_some((key, entry.position)));
        }
        for &position in &marker.erased_positions {
            let (filter, after) = (ChangeFilter::default(), WritePosition(position.0.saturating_sub(1)));
            let stored = log.scan_changes(&filter, after).next().transpose()?;
            if let Some(stored) = stored.filter(|stored| stored.position == position && !stored.value.is_empty()) {
                survey.stored_values.insert((stored.key, position));
                has_values = true;
            }
        }
        markers.push((entry, marker, has_values));
    }
    let Some((newest, ErasureMarker { reason, .. }, _)) = markers.last() else { return Ok(survey) };
    let plan = ErasurePlanner::new(log).plan_attachments(*reason, &records)?;
    survey.writes = plan.create_writes(&mut rng, SERVER_AUTHOR, newest.time_ms);
    if !survey.writes.is_empty() {
        // The values that name those attachments must stay until the new markers are saved.
        return Ok(ErasureSurvey { settled_position: after, stored_values: ErasedValues::new(), ..survey });
    }
    for (entry, marker, has_values) in markers {
        if has_values || !marker.is_complete {
            survey.settled_position = survey.settled_position.min(WritePosition(entry.position.0 - 1));
        }
        if marker.is_complete == has_values {
            let correction =
                Change::new(entry.key, Operation::Patch, if has_values { REOPENING_PATCH } else { COMPLETING_PATCH });
            survey.writes.push(create_server_write(&mut rng, SERVER_AUTHOR, entry.time_ms, vec![correction]));
        }
    }
    Ok(survey)
}

/// Returns the keys of the `key_count` deletions that precede the `marker` in its write.
fn list_erased_keys<S: QuerySource + ?Sized>(
    log: &S,
    marker: &LogEntry,
    key_count: u64,
) -> Result<Vec<RecordKey>, S::Error> {
    let (after, mut keys) = (WritePosition(marker.position.0.saturating_sub(key_count + 1)), Vec::new());
    for collection in [None, Some(CHUNK_COLLECTION.to_owned()), Some(PLACEHOLDER_COLLECTION.to_owned())] {
        if keys.len() as u64 != key_count {
            let entries = read_headers(log, &ChangeFilter { collection, id_prefix: String::new() }, after, key_count)?;
            keys.extend(entries.into_iter().filter(|entry| entry.write_id == marker.write_id).map(|entry| entry.key));
        }
    }
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use pallas_model::erasure::remove_value;
    use pallas_model::record::append_writes;
    use pallas_wire::erasure::ErasureReason;

    use super::*;

    #[test]
    fn a_marker_is_complete_only_while_no_value_is_stored() {
        let key = RecordKey { collection: "patients".into(), id: "1".into() };
        let erasure = ErasureMarker::create_changes("marker".into(), ErasureReason::Record, std::slice::from_ref(&key));
        let false_completion = Change::new(erasure[1].key.clone(), Operation::Patch, COMPLETING_PATCH);
        let (mut log, mut rng) = (Vec::new(), ChaCha8Rng::seed_from_u64(0));
        let changes = [vec![Change::new(key.clone(), Operation::Put, "{}")], erasure, vec![false_completion]];
        append_writes(&mut log, &changes.map(|changes| create_server_write(&mut rng, SERVER_AUTHOR, 0, changes)));
        let run_survey = |log: &mut Vec<LogEntry>| {
            let Ok(survey) = survey_erasures(&log[..], WritePosition(0), [log.len() as u8; 32]);
            append_writes(log, &survey.writes);
            (survey.stored_values.len(), survey.writes.first().map(|admitted| admitted.write.changes[0].value.clone()))
        };

        assert_eq!(run_survey(&mut log), (1, Some(REOPENING_PATCH.into())));
        assert_eq!(run_survey(&mut log), (1, None));
        log[0] = remove_value(log[0].clone());
        assert_eq!(run_survey(&mut log), (0, Some(COMPLETING_PATCH.into())));
        assert_eq!(run_survey(&mut log), (0, None));
    }
}

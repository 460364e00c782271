//! Applies the markers to the writes that enter the log (rule E4).
//!
//! A write to an erased record takes effect only if its author knew of the erasure. The envelope says that.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Outcome, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::{Erasure, ErasureIndex, WriteFilter};
use pallas_wire::attachment::is_progress_key;
use pallas_wire::client_message::{ClientReply, NEXT_WRITE_PRODUCER};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, PLACEHOLDER_COLLECTION};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, is_marker_write};
use pallas_wire::ids::ConnectionId;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Receipt, Rules, UNMATCHED_VERSION, Write};

use super::Service;
use crate::annotation::is_generated_by_salvage;
use crate::effect::Source;

/// The position of a marker between its admission and its receipt. No author knows of it yet.
const UNAPPLIED_POSITION: WritePosition = WritePosition(u64::MAX);

/// The newest marker that an author knew of, and the position up to which that marker's branch equals this log.
pub type Knowledge = (BranchPosition, WritePosition);

#[derive(Debug, Default)]
struct Confirmation {
    /// The newest marker that the device has confirmed for all its later writes.
    position: WritePosition,
    is_requested: bool,
}

/// Returns whether an author with `knowledge` knew of `erasure` when it made `change` at `time_ms`.
fn knows_erasure(
    index: &ErasureIndex,
    knowledge: Option<Knowledge>,
    time_ms: i64,
    change: &Change,
    erasure: &Erasure,
) -> bool {
    let erasure = index.resolve_erasure(erasure, change.read_version.or(change.if_version));
    match knowledge {
        Some((known, shared_position)) => erasure.is_known(known, shared_position, time_ms),
        None => follows_erasure(time_ms, change, &erasure),
    }
}

/// Decides for a write whose device has no record of what it knew. The write must have read a version from after the
/// erasure, or none at all and have a later date.
fn follows_erasure(time_ms: i64, change: &Change, erasure: &Erasure) -> bool {
    let version = change.if_version.max(change.read_version).unwrap_or_default();
    erasure.position != UNAPPLIED_POSITION
        && (version >= erasure.position || version.0 == 0 && time_ms >= erasure.time_ms)
}

#[derive(Debug, Default)]
pub struct ErasureGate {
    filter: WriteFilter,
    /// The position of the newest marker that is applied.
    pub erased_position: WritePosition,
    /// The value of `erased_position` when salvage began its current plan, which applies those markers itself.
    pub planned_position: WritePosition,
    /// The admitted writes to the collection of markers that have no receipt yet, in order.
    unapplied_writes: Vec<Write>,
    /// The descriptors and placeholders that have been put for a record after its erasure.
    reused_keys: BTreeSet<RecordKey>,
    confirmations: BTreeMap<ConnectionId, Confirmation>,
    pub pending_questions: Vec<(ConnectionId, ClientReply)>,
}

impl ErasureGate {
    pub fn new(index: ErasureIndex) -> Self {
        Self { erased_position: index.find_last_position(), filter: WriteFilter::new(index), ..Self::default() }
    }

    /// Records the device's answer to the question of [`Self::poll_confirmation`].
    pub fn record_confirmation(&mut self, connection: ConnectionId, knowledge: Option<Knowledge>) {
        if let Some(confirmation) = self.confirmations.get_mut(&connection) {
            let position = knowledge.map(|(known, shared)| known.position.min(shared)).unwrap_or_default();
            *confirmation = Confirmation { position, is_requested: false };
        }
    }

    /// Returns whether the device has confirmed that it knows of the marker at `position`, and asks it otherwise.
    fn poll_confirmation(&mut self, connection: ConnectionId, position: WritePosition) -> bool {
        let confirmation = self.confirmations.entry(connection).or_default();
        let is_confirmed = confirmation.position >= position;
        if !is_confirmed && position <= self.erased_position && !confirmation.is_requested {
            confirmation.is_requested = true;
            let next_write = WriteId { producer: NEXT_WRITE_PRODUCER, sequence: position.0 };
            self.pending_questions.push((connection, ClientReply::AskKnownErasures(next_write)));
        }
        is_confirmed
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.confirmations.remove(&connection);
    }

    /// Returns whether `knowledge` proves that the author of `write` knew of every erasure of its records.
    pub fn knows_all_erasures(&self, write: &Write, knowledge: Option<Knowledge>) -> bool {
        write.changes.iter().all(|change| {
            self.filter.find_erasure(change).is_none_or(|erasure| {
                knowledge.is_some() && knows_erasure(&self.filter.index, knowledge, write.time_ms, change, erasure)
            })
        })
    }

    pub fn has_salvaged_marker(&self, origin: BranchPosition) -> bool {
        self.filter.index.contains_origin(origin)
    }

    /// Returns whether [`Self::filter_write`] may alter `write`. A bundle is encoded before that, so it cannot carry it.
    pub fn may_alter_write(&self, write: &Write) -> bool {
        write.changes.iter().any(|change| is_progress_key(&change.key) || self.filter.may_filter_change(change))
    }

    /// Gives `admitted`, the next write of the log, its final form, and returns whether that differs.
    pub fn filter_write(&mut self, source: Source, admitted: &mut AdmittedWrite, knowledge: Option<Knowledge>) -> bool {
        let (id, time_ms) = (admitted.write.id, admitted.write.time_ms);
        if is_marker_write(&admitted.write) && !admitted.is_refused() {
            let is_rejected = source == Source::Erasure && self.reject_outdated_survey(&mut admitted.write);
            insert_marker(&mut self.filter.index, &admitted.write, None);
            self.unapplied_writes.push(admitted.write.clone());
            return is_rejected;
        }
        let index = self.filter.index.clone();
        let is_filtered = self.filter.filter_write(admitted, |change, erasure| match source {
            _ if Mutation::NoErasureFilter.is_enabled() => true,
            Source::Device(_) => knows_erasure(&index, knowledge, time_ms, change, erasure),
            _ => erasure.position <= self.planned_position,
        });
        let changes = &admitted.write.changes;
        let reused = changes.iter().filter(|change| {
            [ATTACHMENT_COLLECTION, PLACEHOLDER_COLLECTION].contains(&&*change.key.collection)
                && !change.value.is_empty()
                && self.filter.find_erasure(change).is_some()
        });
        self.reused_keys.extend(reused.map(|change| change.key.clone()));
        let is_unchecked = admitted.authorization == Authorization::default();
        match admitted.authorization.rejection {
            Some(Outcome::Erased) => RareState::ErasedWriteLogged.record(),
            // A correction sets the progress that the branch had reached.
            _ if is_generated_by_salvage(id) => return is_filtered,
            _ if is_unchecked && changes.iter().any(|change| is_progress_key(&change.key)) => {
                admitted.authorization.rules = Rules::V0_3;
            }
            _ => return is_filtered,
        }
        true
    }

    /// A precondition cannot tell that a missing key was put and deleted again. So the marker of a survey fails once if
    /// it erases a key that may have been used since. The next survey sees that value.
    fn reject_outdated_survey(&mut self, marker: &mut Write) -> bool {
        let mut is_rejected = false;
        for change in marker.changes.iter_mut().filter(|change| change.if_version == Some(WritePosition(0))) {
            if self.reused_keys.remove(&change.key) {
                (change.if_version, is_rejected) = (Some(UNMATCHED_VERSION), true);
            }
        }
        is_rejected
    }

    /// Makes a conflict of a write that is dated before an erasure of its record, if its device cannot tell which came
    /// first. It then neither restores the record nor loses its value to a slow clock.
    pub fn reject_doubtful_write(&self, admitted: &mut AdmittedWrite) {
        let AdmittedWrite { write, context, authorization, .. } = admitted;
        let may_precede_erasure = |change: &Change| {
            let version = change.if_version.max(change.read_version).unwrap_or_default();
            let erasure = self.filter.find_erasure(change);
            erasure.is_some_and(|erasure| write.time_ms < erasure.time_ms && version < erasure.position)
        };
        if context.as_ref().is_some_and(|context| context.is_marker_inferred)
            && write.changes.iter().any(may_precede_erasure)
        {
            authorization.rejection.get_or_insert(Outcome::Conflict);
        }
    }

    /// Returns whether one of `receipts` is that of a write to the collection of markers.
    pub fn record_receipts(&mut self, receipts: &[Receipt]) -> bool {
        let unapplied_count = self.unapplied_writes.len();
        self.unapplied_writes.retain(|write| {
            let receipt = receipts.iter().find(|receipt| receipt.write_id == write.id);
            if insert_marker(&mut self.filter.index, write, receipt) {
                self.erased_position = receipt.map_or(self.erased_position, |receipt| receipt.position);
            }
            receipt.is_none()
        });
        self.unapplied_writes.len() < unapplied_count
    }
}

impl Service {
    pub fn poll_erasure_confirmation(&mut self, connection: ConnectionId, position: WritePosition) -> bool {
        self.admission.erasures.poll_confirmation(connection, position)
    }
}

/// Returns whether `write` creates a marker and has taken effect, or is certain to.
fn insert_marker(index: &mut ErasureIndex, write: &Write, receipt: Option<&Receipt>) -> bool {
    let (position, is_effective) = match receipt {
        Some(receipt) => (receipt.position, receipt.outcome.is_effective()),
        None => (UNAPPLIED_POSITION, write.changes.iter().all(|change| change.if_version.is_none())),
    };
    let marker = ErasureMarker::from_write(write).filter(|_| is_effective);
    marker.inspect(|marker| index.insert_marker(marker, position, write.id, write.time_ms)).is_some()
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, Outcome, ProducerId};
    use pallas_model::record::append_writes;
    use pallas_wire::erasure::{ErasureReason, compute_key_digest};

    use super::*;

    fn create_write(producer: u8, time_ms: i64, changes: Vec<Change>) -> AdmittedWrite {
        let id = WriteId { producer: ProducerId([producer; 12]), sequence: 1 };
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, "ana".into())
    }

    #[test]
    fn a_survey_does_not_erase_a_descriptor_that_was_put_and_deleted_after_its_plan() {
        let photo = crate::erasure::test_log::create_photo("1");
        let (record_key, key) = (photo.key.create_record_key(), photo.key.create_descriptor_key());
        let create_marker = |producer: u8, key: &RecordKey| {
            let keys = std::slice::from_ref(key);
            create_write(producer, 0, ErasureMarker::create_changes(producer.to_string(), ErasureReason::Record, keys))
        };
        let mut log = Vec::new();
        append_writes(&mut log, &[create_marker(0, &record_key)]);
        let mut gate = ErasureGate::new(log.iter().collect());
        let knowledge = Some((BranchPosition { branch: 0, position: WritePosition(2) }, WritePosition(u64::MAX)));
        for (producer, change) in
            [(1, photo.create_change(key.clone())), (2, Change::new(key.clone(), Operation::Delete, ""))]
        {
            let mut admitted = create_write(producer, 0, vec![change]);
            gate.filter_write(Source::Device(ConnectionId(1)), &mut admitted, knowledge);
            append_writes(&mut log, &[admitted]);
        }

        // A later survey may have a second erasure of the record as its reason.
        for (producer, expected) in [(3, Outcome::Conflict), (4, Outcome::Applied)] {
            let mut marker = create_marker(producer, &key);
            marker.write.changes[0].if_version = Some(WritePosition(0));
            gate.filter_write(Source::Erasure, &mut marker, None);
            append_writes(&mut log, &[marker]);

            assert_eq!(log.last().unwrap().outcome, expected);
        }
    }

    #[test]
    fn a_device_is_asked_until_it_confirms_the_marker() {
        let (connection, position) = (ConnectionId(1), WritePosition(5));
        let create_knowledge =
            |position| Some((BranchPosition { branch: 0, position: WritePosition(position) }, WritePosition(u64::MAX)));
        let mut gate = ErasureGate::default();
        assert!(!gate.poll_confirmation(connection, position));
        assert_eq!(gate.pending_questions, [], "a question must follow the notice");
        gate.erased_position = position;

        for answer in [None, create_knowledge(2), create_knowledge(5)] {
            assert!(!gate.poll_confirmation(connection, position) && !gate.poll_confirmation(connection, position));
            assert_eq!(std::mem::take(&mut gate.pending_questions).len(), 1);
            gate.record_confirmation(connection, answer);
        }

        assert!(gate.poll_confirmation(connection, position));
    }

    #[test]
    fn a_write_to_a_retained_record_loses_its_value_if_its_author_knew_only_an_erased_version() {
        let (key, connection) = (RecordKey { collection: "patients".into(), id: "1".into() }, ConnectionId(1));
        let (retained_digests, erased_positions) = (vec![compute_key_digest(&key)], vec![WritePosition(1)]);
        let marker = ErasureMarker { retained_digests, erased_positions, ..ErasureMarker::new(ErasureReason::Record) };
        let mut index = ErasureIndex::default();
        index.insert_marker(&marker, WritePosition(5), create_write(0, 0, Vec::new()).write.id, 0);
        for (read_version, known_position, is_erased) in [(1, 0, true), (1, 5, false), (2, 0, false)] {
            let change = Change {
                read_version: Some(WritePosition(read_version)),
                ..Change::new(key.clone(), Operation::Put, "{}")
            };
            let (mut gate, mut admitted) = (ErasureGate::new(index.clone()), create_write(1, 0, vec![change]));
            let known = BranchPosition { branch: 1, position: WritePosition(known_position) };

            gate.filter_write(Source::Device(connection), &mut admitted, Some((known, WritePosition(u64::MAX))));

            assert_eq!(admitted.write.changes[0].value.is_empty(), is_erased);
        }
    }

    #[test]
    fn a_write_without_a_recorded_marker_is_judged_by_its_read_version_and_its_date() {
        let key = RecordKey { collection: "patients".into(), id: "1".into() };
        let marker_changes =
            ErasureMarker::create_changes("marker".into(), ErasureReason::Record, std::slice::from_ref(&key));
        for (read_version, time_ms, expected) in
            [(1, 200, Outcome::Erased), (0, 50, Outcome::Erased), (0, 200, Outcome::Applied), (3, 50, Outcome::Applied)]
        {
            let mut log = Vec::new();
            append_writes(&mut log, &[create_write(0, 100, marker_changes.clone())]);
            let mut gate = ErasureGate::new(log.iter().collect());
            let change = Change {
                read_version: Some(WritePosition(read_version)),
                ..Change::new(key.clone(), Operation::Put, "{}")
            };
            let mut admitted = create_write(1, time_ms, vec![change]);

            gate.filter_write(Source::Device(ConnectionId(1)), &mut admitted, None);

            append_writes(&mut log, &[admitted]);
            assert_eq!((log[2].outcome, log[2].value.is_empty()), (expected, expected == Outcome::Erased));
        }
    }
}

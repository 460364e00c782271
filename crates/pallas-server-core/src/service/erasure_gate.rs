//! Applies the markers to the writes that enter the log (rule E4).
//!
//! A write to an erased record takes effect only if its author knew of the erasure. Such writes are rare, so an offer
//! does not say what the author knew: the write waits while the server asks.

use std::collections::BTreeMap;

use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_model::erasure::{Erasure, ErasureIndex, WriteFilter};
use pallas_wire::attachment::is_progress_key;
use pallas_wire::client_message::NEXT_WRITE_PRODUCER;
use pallas_wire::compatibility::{Feature, FormatLevel};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, is_marker_write};
use pallas_wire::identity::Peer;
use pallas_wire::ids::ConnectionId;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Receipt, Rules, Write};

use super::Service;
use super::first_backlogs::FirstBacklogs;
use crate::archive::{UNMATCHED_VERSION, is_generated_by_salvage};
use crate::effect::Source;

/// The position of a marker between its admission and its receipt. No author knows of it yet.
const UNAPPLIED_POSITION: WritePosition = WritePosition(u64::MAX);

/// The newest marker that an author knew of, and the position up to which that marker's branch equals this log.
pub type Knowledge = (BranchPosition, WritePosition);

#[derive(Debug, Default)]
struct Author {
    /// Whether the device lacks [`Feature::ErasedWrites`].
    is_legacy: bool,
    asked_write: Option<WriteId>,
    answer: Option<(WriteId, Option<Knowledge>)>,
    /// The newest marker that the device has confirmed for all its later writes.
    confirmed_position: WritePosition,
    is_confirmation_requested: bool,
}

/// What the decision about a write still needs.
enum MissingInput {
    Answer,
    BacklogEvidence,
}

impl Author {
    /// Returns whether the author knew of `erasure` when it made `change`. `is_in_old_backlog` is the result of
    /// [`FirstBacklogs::precedes_marker`].
    fn knows_erasure(
        &self,
        (write_id, time_ms): (WriteId, i64),
        change: &Change,
        erasure: &Erasure,
        is_in_old_backlog: Option<bool>,
    ) -> Result<bool, MissingInput> {
        let includes_marker = |(known, shared_position)| erasure.is_known(known, shared_position, time_ms);
        match self.answer {
            Some((id, Some(knowledge))) if id == write_id => Ok(includes_marker(knowledge)),
            Some((id, Some(knowledge))) if id.producer == write_id.producer && id < write_id => {
                includes_marker(knowledge).then_some(true).ok_or(MissingInput::Answer)
            }
            answer if self.is_legacy || answer == Some((write_id, None)) => {
                let [if_new, if_old] = [false, true].map(|assumed| {
                    infer_is_erasure_known(time_ms, change, erasure, is_in_old_backlog.unwrap_or(assumed))
                });
                (if_new == if_old).then_some(if_new).ok_or(MissingInput::BacklogEvidence)
            }
            _ => Err(MissingInput::Answer),
        }
    }
}

/// Decides for a write of release 0.2. No one of the three indications is reliable, so it takes two.
fn infer_is_erasure_known(time_ms: i64, change: &Change, erasure: &Erasure, is_in_old_backlog: bool) -> bool {
    let version = change.if_version.max(change.read_version).unwrap_or_default();
    let indications = [version.0 > 0, is_in_old_backlog, time_ms < erasure.time_ms];
    erasure.position != UNAPPLIED_POSITION
        && (version >= erasure.position || indications.into_iter().filter(|&is_met| is_met).count() < 2)
}

#[derive(Debug, Default)]
pub struct ErasureGate {
    filter: WriteFilter,
    pub format_level: FormatLevel,
    /// The position of the newest marker that is applied.
    pub erased_position: WritePosition,
    /// The value of `erased_position` when salvage began its current plan, which applies those markers itself.
    pub planned_position: WritePosition,
    /// The admitted writes to the collection of markers that have no receipt yet, in order.
    unapplied_writes: Vec<Write>,
    authors: BTreeMap<ConnectionId, Author>,
    pub backlogs: FirstBacklogs,
    /// The writes whose authors have to be asked.
    pub pending_queries: Vec<(ConnectionId, WriteId)>,
}

impl ErasureGate {
    pub fn new(index: ErasureIndex) -> Self {
        Self { erased_position: index.find_last_position(), filter: WriteFilter::new(index), ..Self::default() }
    }

    pub fn record_offer(&mut self, connection: ConnectionId, peer: &Peer, writes: &[Write], has_backlog: bool) {
        self.authors.entry(connection).or_default().is_legacy = !peer.supports(Feature::ErasedWrites);
        self.backlogs.record_offer(connection, writes, has_backlog);
    }

    /// Records that `write_id` has left the queue of `source`, as a new write or as a duplicate.
    pub fn record_dequeued(&mut self, source: Source, write_id: WriteId) {
        if let Source::Device(connection) = source {
            self.backlogs.record_dequeued(connection, write_id);
        }
    }

    pub fn record_answer(&mut self, connection: ConnectionId, write_id: WriteId, knowledge: Option<Knowledge>) {
        if knowledge.is_none() {
            self.backlogs.record_legacy_outbox(connection);
        }
        let Some(author) = self.authors.get_mut(&connection) else { return };
        if write_id.producer == NEXT_WRITE_PRODUCER {
            // Release 0.3 answers with `None`. Its answer shows that the link has carried what followed the notice.
            let position = knowledge.map(|(known, shared_position)| known.position.min(shared_position));
            author.confirmed_position = position.unwrap_or(WritePosition(write_id.sequence));
            author.is_confirmation_requested = false;
        } else if author.asked_write.take_if(|asked| *asked == write_id).is_some() {
            author.answer = Some((write_id, knowledge));
        }
    }

    /// Returns whether the device has confirmed that it knows of the marker at `position`, and asks it otherwise.
    fn poll_confirmation(&mut self, connection: ConnectionId, position: WritePosition) -> bool {
        let author = self.authors.entry(connection).or_default();
        let is_confirmed = author.confirmed_position >= position;
        if !is_confirmed && position <= self.erased_position && !author.is_confirmation_requested {
            author.is_confirmation_requested = true;
            self.pending_queries.push((connection, WriteId { producer: NEXT_WRITE_PRODUCER, sequence: position.0 }));
        }
        is_confirmed
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.authors.remove(&connection);
        self.backlogs.remove_connection(connection);
    }

    /// Returns whether `write` has to wait for an answer of its author, which it asks once, or for its request of markers.
    pub fn await_answer(&mut self, source: Source, write: &Write) -> bool {
        let Source::Device(connection) = source else { return false };
        let mut erasures = write.changes.iter().filter_map(|change| Some((change, self.filter.find_erasure(change)?)));
        erasures.any(|(change, erasure)| {
            let erasure = &self.filter.index.resolve_erasure(erasure, change.read_version.or(change.if_version));
            let author = self.authors.entry(connection).or_default();
            let is_in_old_backlog = self.backlogs.precedes_marker(connection, (write.id, write.time_ms), erasure);
            match author.knows_erasure((write.id, write.time_ms), change, erasure, is_in_old_backlog) {
                Ok(_) => return false,
                Err(MissingInput::BacklogEvidence) => self.backlogs.await_evidence(connection),
                Err(MissingInput::Answer) if author.asked_write.is_some() => {}
                Err(MissingInput::Answer) => {
                    self.pending_queries.push((connection, *author.asked_write.insert(write.id)))
                }
            }
            true
        })
    }

    /// Returns whether [`Self::filter_write`] may alter `write`. A bundle is encoded before that, so it cannot carry it.
    pub fn may_alter_write(&self, write: &Write) -> bool {
        write.changes.iter().any(|change| is_progress_key(&change.key) || self.filter.may_filter_change(change))
    }

    /// Gives `admitted`, the next write of the log, its final form, and returns whether that differs.
    pub fn filter_write(&mut self, source: Source, admitted: &mut AdmittedWrite) -> bool {
        let (id, time_ms) = (admitted.write.id, admitted.write.time_ms);
        if is_marker_write(&admitted.write) && !admitted.is_refused() {
            insert_marker(&mut self.filter.index, &admitted.write, None);
            self.unapplied_writes.push(admitted.write.clone());
            return false;
        }
        let index = self.filter.index.clone();
        let is_filtered = self.filter.filter_write(admitted, |change, erasure| match source {
            _ if Mutation::NoErasureFilter.is_enabled() => true,
            Source::Device(connection) => self.authors.get(&connection).is_some_and(|author| {
                let erasure = &index.resolve_erasure(erasure, change.read_version.or(change.if_version));
                let is_in_old_backlog = self.backlogs.precedes_marker(connection, (id, time_ms), erasure);
                author.knows_erasure((id, time_ms), change, erasure, is_in_old_backlog).unwrap_or(false)
            }),
            _ => erasure.position <= self.planned_position,
        });
        let has_new_rules = self.format_level >= FormatLevel::V0_3;
        let changes = &mut admitted.write.changes;
        let is_unchecked = admitted.authorization == Authorization::default();
        match admitted.authorization.rejection {
            Some(Outcome::Erased) if has_new_rules => RareState::ErasedWriteLogged.record(),
            Some(Outcome::Erased) => {
                changes.iter_mut().for_each(|change| change.if_version = Some(UNMATCHED_VERSION));
                admitted.authorization = Authorization::default();
            }
            // A correction sets the progress that the branch had reached.
            _ if is_generated_by_salvage(id) => return is_filtered,
            _ if is_unchecked && has_new_rules && changes.iter().any(|change| is_progress_key(&change.key)) => {
                admitted.authorization.rules = Rules::V0_3;
            }
            _ => return is_filtered,
        }
        true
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
    use pallas_codec::entry::{Operation, Outcome, ProducerId, RecordKey};
    use pallas_codec::signing::PublicKey;
    use pallas_model::record::append_writes;
    use pallas_wire::client_message::{ClientRequest, ReadRequest};
    use pallas_wire::collection::ERASURE_COLLECTION;
    use pallas_wire::erasure::{ErasureReason, compute_key_digest};
    use pallas_wire::identity::Role;
    use pallas_wire::query::{ChangeFilter, Query};
    use pallas_wire::time::Instant;

    use super::*;
    use crate::context::Session;

    fn create_write(producer: u8, time_ms: i64, changes: Vec<Change>) -> AdmittedWrite {
        let id = WriteId { producer: ProducerId([producer; 12]), sequence: 1 };
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, "ana".into())
    }

    #[test]
    fn a_device_is_asked_until_it_confirms_the_marker() {
        let (connection, position) = (ConnectionId(1), WritePosition(5));
        let create_knowledge =
            |position| Some((BranchPosition { branch: 0, position: WritePosition(position) }, WritePosition(u64::MAX)));
        for last_answer in [create_knowledge(5), None] {
            let mut gate = ErasureGate::default();
            assert!(!gate.poll_confirmation(connection, position));
            assert_eq!(gate.pending_queries, [], "a question must follow the notice");
            gate.erased_position = position;

            for answer in [create_knowledge(2), last_answer] {
                assert!(!gate.poll_confirmation(connection, position) && !gate.poll_confirmation(connection, position));
                let [(_, write_id)] = std::mem::take(&mut gate.pending_queries).try_into().unwrap();
                gate.record_answer(connection, write_id, answer);
            }

            assert!(gate.poll_confirmation(connection, position));
        }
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
            let answer = Some((admitted.write.id, Some((known, WritePosition(u64::MAX)))));
            gate.authors.insert(connection, Author { answer, ..Author::default() });

            gate.filter_write(Source::Device(connection), &mut admitted);

            assert_eq!(admitted.write.changes[0].value.is_empty(), is_erased);
        }
    }

    #[test]
    fn a_write_of_release_0_2_loses_its_value_only_if_two_indications_agree() {
        let key = RecordKey { collection: "patients".into(), id: "1".into() };
        let marker_changes =
            ErasureMarker::create_changes("marker".into(), ErasureReason::Record, std::slice::from_ref(&key));
        for (read_version, is_backlog_admitted, time_ms, expected) in [
            (1, false, 200, Outcome::Conflict),
            (0, false, 50, Outcome::Conflict),
            (1, true, 50, Outcome::Conflict),
            (1, true, 200, Outcome::Applied),
            (0, false, 200, Outcome::Applied),
            (0, true, 50, Outcome::Applied),
            (3, false, 50, Outcome::Applied),
        ] {
            let mut log = Vec::new();
            append_writes(&mut log, &[create_write(0, 100, marker_changes.clone())]);
            let mut gate = ErasureGate { format_level: FormatLevel::V0_2, ..ErasureGate::new(log.iter().collect()) };
            gate.authors.insert(ConnectionId(1), Author { is_legacy: true, ..Author::default() });
            let earlier_write = create_write(2, 0, Vec::new()).write;
            let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), ..ChangeFilter::default() };
            let query = Query::Changes { filter, after: WritePosition(0), limit: 8 };
            let request = ReadRequest { read_id: 1, query, producers: Vec::new(), allow_stale: false };
            let (now, peer) = (Instant::default(), Peer::new(PublicKey([1; 32]), "ana", Role::Device));
            gate.backlogs.record_request(now, ConnectionId(1), &Session::new(peer), &ClientRequest::Read(request));
            gate.backlogs.record_offer(ConnectionId(1), std::slice::from_ref(&earlier_write), !is_backlog_admitted);
            gate.record_dequeued(Source::Device(ConnectionId(1)), earlier_write.id);
            let change = Change {
                read_version: Some(WritePosition(read_version)),
                ..Change::new(key.clone(), Operation::Put, "{}")
            };
            let mut admitted = create_write(1, time_ms, vec![change]);

            assert!(!gate.await_answer(Source::Device(ConnectionId(1)), &admitted.write));
            gate.filter_write(Source::Device(ConnectionId(1)), &mut admitted);

            append_writes(&mut log, &[admitted]);
            assert_eq!((log[2].outcome, log[2].value.is_empty()), (expected, expected == Outcome::Conflict));
        }
    }
}

//! A log in memory with one patient, whose photo each test replaces, deletes or erases.

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::execution::{QuerySource, answer_from_log};
use pallas_model::record::{LogReader, append_writes};
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::erasure::ErasureTarget;
use pallas_wire::identity::Access;
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{AgeContext, ErasurePlanner, SERVER_AUTHOR, survey_erasures};

const DAY_MS: i64 = 86_400_000;

#[derive(Clone, Debug, Default)]
pub struct TestLog {
    pub entries: Vec<LogEntry>,
    /// The clock of the server and of the next author.
    pub day: i64,
}

pub fn create_key(id: &str) -> RecordKey {
    RecordKey { collection: "patients".into(), id: id.into() }
}

pub fn create_photo(upload_id: &str) -> Attachment {
    let key = AttachmentKey::new("patients", "1", "photo");
    Attachment { key, content_type: "image/jpeg".into(), size: 1, upload_id: upload_id.into() }
}

/// Returns the chunk, the progress record and the descriptor.
pub fn create_photo_changes(upload_id: &str) -> [Change; 3] {
    let photo = create_photo(upload_id);
    [
        Change::new(photo.create_chunk_key(0), Operation::Put, format!("bytes of {upload_id}")),
        photo.create_change(photo.create_progress_key()),
        photo.create_change(photo.key.create_descriptor_key()),
    ]
}

/// Each call on a thread returns another seed, so that two clones of a log share no write id.
fn generate_seed() -> [u8; 32] {
    thread_local!(static SEED: std::cell::Cell<[u8; 32]> = const { std::cell::Cell::new([0; 32]) });
    SEED.replace(Hash::compute(&SEED.get()).0)
}

impl TestLog {
    pub fn get_position(&self) -> WritePosition {
        self.entries.get_last_position()
    }

    pub fn get_age_context(&self) -> AgeContext {
        AgeContext { now_ms: self.day * DAY_MS, ..AgeContext::default() }
    }

    pub fn append_writes(&mut self, writes: &[AdmittedWrite]) {
        append_writes(&mut self.entries, writes);
    }

    pub fn save_write(&mut self, device: &str, id: WriteId, changes: Vec<Change>) {
        let write = Write { id, previous_producer_write: None, time_ms: self.day * DAY_MS, changes };
        self.append_writes(&[AdmittedWrite::new(write, device.into())]);
    }

    /// Saves the only write of a new producer.
    pub fn save_changes_as(&mut self, device: &str, changes: Vec<Change>) -> WriteId {
        let id = WriteId { producer: ProducerId(ChaCha8Rng::from_seed(generate_seed()).random()), sequence: 1 };
        self.save_write(device, id, changes);
        id
    }

    pub fn save_changes(&mut self, changes: Vec<Change>) -> WriteId {
        self.save_changes_as("ana", changes)
    }

    pub fn save_change(&mut self, id: &str, operation: Operation, value: &str) {
        self.save_changes(vec![Change::new(create_key(id), operation, value.to_owned())]);
    }

    pub fn save_photo(&mut self, upload_id: &str) {
        self.save_changes(create_photo_changes(upload_id).into());
    }

    pub fn import_photo(&mut self, upload_id: &str) {
        let [chunk, _, descriptor] = create_photo_changes(upload_id);
        self.save_changes(vec![chunk]);
        self.save_changes(vec![descriptor]);
    }

    pub fn save_patient(&mut self, note: &str) {
        self.save_change("1", Operation::Put, &format!(r#"{{"note":"{note}"}}"#));
        self.save_photo(note);
    }

    pub fn erase_target(&mut self, target: &ErasureTarget) {
        let Ok(plan) =
            ErasurePlanner::new(&self.entries[..]).plan_order(target, &Access::default(), self.get_age_context());
        let mut rng = ChaCha8Rng::from_seed(generate_seed());
        self.append_writes(&plan.create_writes(&mut rng, SERVER_AUTHOR, self.day * DAY_MS));
    }

    pub fn erase_patient(&mut self) {
        self.erase_target(&ErasureTarget::Record(create_key("1")));
    }

    pub fn run_survey(&mut self) {
        let Ok(survey) = survey_erasures(&self.entries[..], WritePosition(0), generate_seed());
        self.append_writes(&survey.writes);
    }

    pub fn run_query(&self, query: Query) -> QueryResult {
        answer_from_log(&self.entries, &query, &[], &Access::default()).result.unwrap()
    }

    pub fn read_value(&self, key: RecordKey) -> Option<Bytes> {
        let QueryResult::Record(record) = self.run_query(Query::Get { key }) else { unreachable!() };
        record.map(|record| record.value)
    }

    /// Returns whether a value that is not erased contains `text`.
    pub fn has_text(&self, text: &str) -> bool {
        let erasures = self.entries.get_erasures();
        let mut entries = self.entries.iter().map(|entry| erasures.mask_entry(entry.clone()));
        entries.any(|entry| String::from_utf8_lossy(&entry.value).contains(text))
    }

    pub fn has_photo(&self, upload_id: &str) -> bool {
        let [chunk, _, descriptor] = create_photo_changes(upload_id);
        [chunk, descriptor].into_iter().all(|change| self.read_value(change.key) == Some(change.value))
    }

    pub fn has_patient(&self, note: &str) -> bool {
        self.read_value(create_key("1")) == Some(format!(r#"{{"note":"{note}"}}"#).into()) && self.has_photo(note)
    }
}

//! Generates the history of a branch, and the sources from which it can be salvaged.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_server_core::erasure::{AgeContext, SERVER_AUTHOR};
use pallas_server_core::salvage::SalvagedWrite;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::erasure::ErasureTarget;
use pallas_wire::identity::Access;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Rules, Write};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use super::log::{Log, create_key, get_next_position};

pub const RECORD_IDS: [&str; 5] = ["a", "b", "c", "d", "e"];
pub const ATTACHMENT_NAMES: [&str; 2] = ["face", "scan"];
pub const COLLECTION: &str = "patients";
pub const DEVICE_NAMES: [&str; 3] = ["ana", "ben", "eva"];

/// An unsealed write, and the position of its first entry.
pub type LoggedWrite = (AdmittedWrite, WritePosition);

/// What a backup, a disk or some devices hold of the branch above the fork position.
#[derive(Clone, Default)]
pub struct State {
    pub sealed_writes: Vec<SalvagedWrite>,
    pub unsealed_writes: Vec<LoggedWrite>,
}

pub struct Branch {
    pub log: Log,
    pub fork_position: WritePosition,
    pub shared_writes: Vec<AdmittedWrite>,
    /// Oldest first. The last has every write.
    pub states: Vec<State>,
    /// Each value has a text `<NUMBER>` of its own. This has the id of its record.
    pub record_ids: BTreeMap<String, &'static str>,
}

struct Generator {
    rng: ChaCha8Rng,
    log: Log,
    unsealed_writes: Vec<LoggedWrite>,
    sequences: [u64; 3],
    /// The version of each record that each device has last read.
    read_versions: [BTreeMap<RecordKey, WritePosition>; 3],
    record_ids: BTreeMap<String, &'static str>,
    has_erasures: bool,
}

pub fn generate_branch(seed: u64) -> Branch {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (unsealed_writes, sequences, read_versions, record_ids) = Default::default();
    let (log, has_erasures) = (Log::new(seed), rng.random_bool(0.5));
    let mut generator = Generator { rng, log, unsealed_writes, sequences, read_versions, record_ids, has_erasures };
    (0..generator.rng.random_range(1..30)).for_each(|_| generator.run_step());
    let shared_writes = generator.unsealed_writes.drain(..).map(|(admitted, _)| admitted).collect();
    let fork_position = generator.log.get_position();
    let (mut states, mut sealed_writes) = (Vec::new(), Vec::new());
    for remaining_count in (0..generator.rng.random_range(5..50)).rev() {
        generator.run_step();
        if generator.rng.random_bool(0.05) {
            sealed_writes = generator.log.read_sealed_writes(fork_position);
            generator.unsealed_writes.clear();
        }
        if remaining_count == 0 || generator.rng.random_bool(0.03) {
            states.push(State {
                sealed_writes: sealed_writes.clone(),
                unsealed_writes: generator.unsealed_writes.clone(),
            });
        }
    }
    let Generator { log, record_ids, .. } = generator;
    Branch { log, fork_position, shared_writes, states, record_ids }
}

impl Generator {
    fn run_step(&mut self) {
        let (device, id) = (self.rng.random_range(0..DEVICE_NAMES.len()), *RECORD_IDS.choose(&mut self.rng).unwrap());
        let attachment_key = AttachmentKey::new(COLLECTION, id, ATTACHMENT_NAMES.choose(&mut self.rng).unwrap());
        match self.rng.random_range(0..100) {
            ..5 if self.has_erasures => self.erase_target(&ErasureTarget::Record(create_key(COLLECTION, id))),
            5..8 if self.has_erasures => {
                self.erase_target(&ErasureTarget::DeletedAttachments { min_age: Duration::ZERO })
            }
            8..20 => self.upload_attachment(device, id, attachment_key),
            20..23 => {
                let change = Change::new(attachment_key.create_descriptor_key(), Operation::Delete, "");
                self.save_changes(device, vec![change]);
            }
            23..33 => self.resolve_conflict(device),
            choice => {
                let change_count = if choice < 55 { self.rng.random_range(2..4) } else { 1 };
                let changes = (0..change_count).map(|_| self.generate_change(device)).collect();
                self.save_changes(device, changes);
            }
        }
    }

    fn create_text(&mut self, record_id: &'static str) -> String {
        let text = format!("<{}>", self.record_ids.len());
        self.record_ids.insert(text.clone(), record_id);
        text
    }

    fn generate_change(&mut self, device: usize) -> Change {
        let id = *RECORD_IDS.choose(&mut self.rng).unwrap();
        let (key, text, count) = (create_key(COLLECTION, id), self.create_text(id), self.rng.random_range(1..1000));
        let (operation, value) = match self.rng.random_range(0..100) {
            ..35 => (Operation::Put, json!({"note": text, "count": count}).to_string()),
            35..45 => (Operation::Patch, json!({"note": text, "count": count}).to_string()),
            45..55 => (Operation::Patch, json!({"ward": text}).to_string()),
            // Once the text is erased, nothing shows that an unsealed increment has failed on it.
            55..60 if self.has_erasures => (Operation::Patch, json!({"ward": null}).to_string()),
            55..60 => (Operation::Patch, json!({"ward": null, "count": text}).to_string()),
            60..88 => (Operation::Increment, json!({"count": count}).to_string()),
            _ => (Operation::Delete, String::new()),
        };
        let version = self.read_version(device, &key);
        let (if_version, read_version) = match self.rng.random_range(0..100) {
            ..15 => (Some(version), None),
            15..25 => (Some(version), Some(version)),
            _ => (None, Some(version)),
        };
        Change { if_version, read_version, ..Change::new(key, operation, value) }
    }

    /// Returns the current version of `key`, or one that `device` has read earlier.
    fn read_version(&mut self, device: usize, key: &RecordKey) -> WritePosition {
        let version = self.read_versions[device].entry(key.clone()).or_default();
        if self.rng.random_bool(0.7) {
            *version = self.log.find_record(key).map(|record| record.version).unwrap_or_default();
        }
        *version
    }

    /// Saves one write for each chunk.
    fn upload_attachment(&mut self, device: usize, id: &'static str, key: AttachmentKey) {
        let upload_id = format!("upload-{}", self.record_ids.len());
        let mut attachment = Attachment { key, content_type: self.create_text(id), size: 0, upload_id };
        let chunk_count = self.rng.random_range(1..3);
        for index in 0..chunk_count {
            let (progress_key, text) = (attachment.create_progress_key(), self.create_text(id));
            attachment.size += text.len();
            let chunk = Change::new(
                create_key(CHUNK_COLLECTION, &format!("{}/{index}", progress_key.id)),
                Operation::Put,
                text,
            );
            let mut changes = vec![chunk, attachment.create_change(progress_key)];
            if index + 1 == chunk_count {
                let descriptor = attachment.create_change(attachment.key.create_descriptor_key());
                changes.push(Change { read_version: Some(self.read_version(device, &descriptor.key)), ..descriptor });
            }
            self.save_changes(device, changes);
        }
    }

    fn resolve_conflict(&mut self, device: usize) {
        let Some(position) = self.log.list_conflicts().choose(&mut self.rng).map(|conflict| conflict.entry.position)
        else {
            return;
        };
        let key = create_key(RESOLVED_CONFLICT_COLLECTION, &position.0.to_string());
        let mut changes = vec![Change::new(key, Operation::Put, "{}")];
        changes.extend(self.rng.random_bool(0.4).then(|| self.generate_change(device)));
        self.save_changes(device, changes);
    }

    fn erase_target(&mut self, target: &ErasureTarget) {
        let context = AgeContext { now_ms: self.get_time_ms(), ..AgeContext::default() };
        let plan = self.log.store.plan_erasure(target, &Access::default(), context).unwrap();
        let writes = plan.create_writes(&mut self.rng, SERVER_AUTHOR, context.now_ms);
        writes.into_iter().for_each(|admitted| self.save_write(admitted));
        self.log.plan_survey().into_iter().for_each(|admitted| self.save_write(admitted));
    }

    fn get_time_ms(&self) -> i64 {
        self.log.get_position().0 as i64
    }

    fn save_changes(&mut self, device: usize, changes: Vec<Change>) {
        self.sequences[device] += 1;
        let producer = ProducerId([device as u8; 12]).with_store_tag([device as u8; 3]);
        let id = WriteId { producer, sequence: self.sequences[device] };
        let write = Write { id, previous_producer_write: None, time_ms: self.get_time_ms(), changes };
        let authorization = Authorization::with_rules(Rules::V0_4);
        self.save_write(AdmittedWrite {
            write,
            device: DEVICE_NAMES[device].into(),
            authorization,
            context: None,
            content: None,
        });
    }

    fn save_write(&mut self, admitted: AdmittedWrite) {
        let position = get_next_position(self.log.get_position());
        self.log.append_write(&admitted);
        self.unsealed_writes.push((admitted, position));
    }
}

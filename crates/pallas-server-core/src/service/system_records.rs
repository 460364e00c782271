//! The writes that log system records.
//!
//! A write's id is a hash of its record's key, so that every server and every branch logs a record once. Servers of 0.4
//! derive the same ids.

use pallas_codec::entry::{ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::system_record::{Enrolment, SystemRecord};
use pallas_wire::write::{AdmittedWrite, Write};

use crate::annotation::generate_write_id;
use crate::erasure::SERVER_AUTHOR;

pub fn create_system_write(record: &SystemRecord) -> AdmittedWrite {
    let change = record.create_change();
    let (id, author) = match record {
        SystemRecord::Enrolment(enrolment) => {
            (derive_enrolment_id(enrolment, &[enrolment.invitation, enrolment.device_key]), enrolment.name.clone())
        }
        SystemRecord::UsedInvitation(enrolment) => {
            (derive_enrolment_id(enrolment, &[enrolment.invitation]), enrolment.name.clone())
        }
        SystemRecord::UntaggedProducers { .. } => (derive_record_id(&change.key), SERVER_AUTHOR.into()),
    };
    // The state machine has no wall clock.
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes: vec![change] }, author)
}

pub fn derive_record_id(key: &RecordKey) -> WriteId {
    generate_write_id(0, key.id.as_bytes())
}

fn derive_enrolment_id(enrolment: &Enrolment, keys: &[PublicKey]) -> WriteId {
    let content = enrolment.get_id_prefix().bytes().chain(keys.iter().flat_map(|key| key.0));
    let hash = Hash::compute(&Vec::from_iter(content));
    WriteId { producer: ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id")), sequence: 1 }
}

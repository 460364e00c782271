//! The requests of the admin socket, and their framing.

use std::io::{Read, Write};

use anyhow::{Result, ensure};
use pallas_codec::entry::RecordKey;
use pallas_codec::versioned::Format;
use pallas_wire::forced_recovery::RecoveryOrder;
use pallas_wire::identity::Revocation;
use pallas_wire::query::Query;
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use pallas_wire::write::AdmittedWrite;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::SegmentLayout;

const FORMAT: Format = Format::new("an admin message", 1);

/// The response to each request is a `Result<T, String>`, with the `T` that the client's method for it returns.
#[derive(Serialize, Deserialize)]
pub(super) enum AdminRequest {
    FindDevices { name: String },
    RevokeKey(Box<Revocation>),
    StageWrites(Vec<AdmittedWrite>),
    CheckReadiness,
    RunDrill,
    CommitStagedWrites(SegmentLayout),
    RunQuery(Query),
    HashRecords(Vec<RecordKey>),
    GetStatus,
    CreateRecoveryRequest,
    ForceRecovery(Box<RecoveryOrder>),
}

/// Writes the length of the encoded `message` as 4 little-endian bytes, then the encoding.
pub(super) fn write_message(mut stream: impl Write, message: &impl Serialize) -> Result<()> {
    let encoded = FORMAT.encode(message);
    stream.write_all(&u32::try_from(encoded.len())?.to_le_bytes())?;
    Ok(stream.write_all(&encoded)?)
}

pub(super) fn read_message<T: DeserializeOwned>(mut stream: impl Read) -> Result<T> {
    let mut header = [0; 4];
    stream.read_exact(&mut header)?;
    let length = u32::from_le_bytes(header) as usize;
    ensure!(length <= MAX_MESSAGE_BYTES, "an admin message of {length} bytes exceeds {MAX_MESSAGE_BYTES} bytes");
    let mut encoded = vec![0; length];
    stream.read_exact(&mut encoded)?;
    Ok(FORMAT.decode(&encoded)?)
}

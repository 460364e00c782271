//! The requests of the admin socket, and their framing.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_wire::erasure::ErasureOrder;
use pallas_wire::forced_recovery::OrderWithRevocations;
use pallas_wire::identity::Revocation;
use pallas_wire::query::{ChangeFilter, Query};
use pallas_wire::write::{AdmittedWrite, Change};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::SegmentLayout;

const FORMAT: Format = Format::new("an admin message", 5);

/// The response to each request is a `Result<T, AdminError>`, with the `T` that the client's method for it returns.
#[derive(Serialize, Deserialize)]
pub(super) enum AdminRequest {
    FindDevices { name: String },
    RevokeKey(Box<Revocation>),
    StageWrites(Vec<AdmittedWrite>),
    CheckReadiness,
    RunDrill,
    RaiseFormatLevel,
    CommitStagedWrites(SegmentLayout),
    RunQuery(Query),
    SummarizeRecords(Vec<RecordKey>),
    GetStatus,
    CreateRecoveryRequest,
    ForceRecovery(Box<OrderWithRevocations>),
    BeginErasure { order: Box<ErasureOrder>, is_dry_run: bool },
    CompleteErasures,
    BeginExport,
    StartHistoryScan { filter: ChangeFilter, after: WritePosition, last_position: WritePosition },
    ReadHistoryPage,
    ListFingerprints(Vec<RecordKey>),
    CompareChanges(Vec<Change>),
    ReadValues(Vec<RecordKey>),
    TakeCopySnapshot { damaged_stripes: BTreeSet<Hash> },
    CheckLoggedValues(Vec<Change>),
    AdoptBranches(super::AdoptionOptions),
    CloseBranches,
    RequireClosedBranches,
    CreateOffsiteUpdate { damaged_stripes: BTreeSet<Hash> },
    SetRestorePolicy(pallas_wire::status::archive::RestorePolicy),
    ApplyRekeyOrder(pallas_codec::rekey::RekeyOrder),
    SelectWrites(super::corrections::WriteSelection),
    ReadHistories(Vec<RecordKey>),
    ListDescriptorKeys(RecordKey),
    StageInformedWrites(Vec<AdmittedWrite>),
    ResolveConflicts { epoch: u64, positions: Vec<WritePosition> },
    GetIdentity,
    SignTransferMessage(Vec<u8>),
    DecryptFileKey { key: super::transfer_keys::EncryptedFileKey, sender: pallas_wire::identity::SiteId },
}

/// Writes the length of the encoded `message` as 4 little-endian bytes, then the encoding.
pub(super) fn write_message(mut stream: impl Write, message: &impl Serialize) -> io::Result<()> {
    let encoded = FORMAT.encode(message);
    stream.write_all(&u32::try_from(encoded.len()).map_err(io::Error::other)?.to_le_bytes())?;
    stream.write_all(&encoded)
}

pub(super) fn read_message<T: DeserializeOwned>(mut stream: impl Read) -> io::Result<T> {
    let mut header = [0; 4];
    stream.read_exact(&mut header)?;
    // The buffer grows with the bytes that arrive, so a wrong length allocates nothing.
    let mut encoded = Vec::new();
    let mut body = stream.take(u32::from_le_bytes(header).into());
    body.read_to_end(&mut encoded)?;
    if body.limit() > 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    FORMAT.decode(&encoded).map_err(io::Error::other)
}

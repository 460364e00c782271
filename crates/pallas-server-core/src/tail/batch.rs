//! The format of a batch, and the chaining of batches into the log (rule T1).

use bytes::Bytes;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::{DecodeError, Format, migrate};
use pallas_wire::ids::{BatchPosition, Epoch, LogPoint};
use pallas_wire::simulation::RareState;
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use pallas_wire::write::AdmittedWrite;
use serde::{Deserialize, Serialize};

use super::outcomes::StatedOutcomes;
use crate::bundle::{decode_bundle, is_bundle};

const FORMAT: Format = Format::new("a batch", 2);
/// A batch of version 2, followed by [`Batch::outcomes`]. It needs format level 5.
const OUTCOME_FORMAT: Format = Format::new("a batch", 3);
/// A server that wrote version 1 never had more unsaved batches.
const V1_MAX_UNSAVED_BATCHES: u64 = 64;
pub(super) const ENCRYPTION_DOMAIN: &str = "pallas batch";

/// A piece of one large write, or of one bundle.
///
/// Batches are saved in order, so a large write in one batch would delay every later write by its whole transfer.
/// It is spread over consecutive batches instead, and enters the log with its last chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub offset: usize,
    pub data: Bytes,
    pub is_last: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The epoch that created the batch. An epoch creates at most one batch for each position.
    pub epoch: Epoch,
    pub position: BatchPosition,
    pub previous_hash: Hash,
    /// The writes that this chunk completes precede `writes`.
    pub chunk: Option<Chunk>,
    pub writes: Vec<AdmittedWrite>,
    /// The last batch that was saved when this one was created (rule S6).
    pub saved_position: BatchPosition,
    #[serde(skip)]
    pub outcomes: Option<StatedOutcomes>,
}

#[derive(Deserialize)]
struct BatchV1(Epoch, BatchPosition, Hash, Option<Chunk>, Vec<AdmittedWrite>);

impl From<BatchV1> for Batch {
    fn from(BatchV1(epoch, position, previous_hash, chunk, writes): BatchV1) -> Self {
        Self {
            epoch,
            position,
            previous_hash,
            chunk,
            writes,
            saved_position: BatchPosition(position.0.saturating_sub(V1_MAX_UNSAVED_BATCHES)),
            outcomes: None,
        }
    }
}

/// A batch with its stored form.
#[derive(Clone, Debug)]
pub struct EncryptedBatch {
    pub batch: Batch,
    /// The hash of `ciphertext`.
    pub hash: Hash,
    pub ciphertext: Bytes,
}

impl Batch {
    /// Iterates over the stripes with the content of this batch's writes. A copy of the batch needs them (rule A2).
    pub fn iter_content_stripes(&self) -> impl Iterator<Item = Hash> {
        self.writes.iter().filter_map(AdmittedWrite::get_content_stripe)
    }

    pub fn encrypt(self, keyring: &Keyring) -> EncryptedBatch {
        let encoded = match &self.outcomes {
            Some(outcomes) => OUTCOME_FORMAT.encode(&(&self, outcomes)),
            None => FORMAT.encode(&self),
        };
        let ciphertext = Bytes::from(keyring.encrypt(ENCRYPTION_DOMAIN, &compress(&encoded)));
        EncryptedBatch { batch: self, hash: Hash::compute(&ciphertext), ciphertext }
    }

    fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        if OUTCOME_FORMAT.split_version(encoded)?.0 < OUTCOME_FORMAT.version {
            return FORMAT.decode_migrating(encoded, &[migrate::<BatchV1, Self>]);
        }
        OUTCOME_FORMAT.decode(encoded).map(|(batch, outcomes)| Self { outcomes: Some(outcomes), ..batch })
    }
}

impl EncryptedBatch {
    pub fn decrypt(keyring: &Keyring, ciphertext: Bytes) -> Result<Self, DecodeError> {
        let compressed =
            keyring.decrypt(ENCRYPTION_DOMAIN, &ciphertext).map_err(|error| FORMAT.report_keyring_error(error))?;
        Ok(Self {
            batch: Batch::decode(&decompress_encoding(&compressed)?)?,
            hash: Hash::compute(&ciphertext),
            ciphertext,
        })
    }
}

/// Returns the bytes that the chunks of `write` carry.
pub fn encode_large_write(write: &AdmittedWrite) -> Bytes {
    compress(&FORMAT.encode(write)).into()
}

fn decompress_encoding(compressed: &[u8]) -> Result<Vec<u8>, DecodeError> {
    decompress(compressed, MAX_MESSAGE_BYTES).map_err(|error| FORMAT.report_corruption(error))
}

/// Returns the writes that enter the log with the last chunk of `chunk_data`.
pub fn decode_chunked_writes(chunk_data: &[u8]) -> Vec<AdmittedWrite> {
    let decode_large_write =
        |encoded: Vec<u8>| FORMAT.decode_migrating(&encoded, &[migrate::<AdmittedWrite, AdmittedWrite>]);
    let writes = match is_bundle(chunk_data) {
        true => decode_bundle(chunk_data),
        false => decompress_encoding(chunk_data).and_then(decode_large_write).map(|write| vec![write]),
    };
    writes.unwrap_or_default()
}

/// A batch with its position in the log.
#[derive(Clone, Debug)]
pub struct LoggedBatch {
    pub end: LogPoint,
    pub ciphertext: Bytes,
    /// The writes that enter the log with this batch.
    pub writes: Vec<AdmittedWrite>,
    /// False in the middle of a large write: a seal there would delete its first chunks.
    pub is_sealable: bool,
    pub outcomes: Option<StatedOutcomes>,
}

/// Assigns write positions to consecutive batches and reassembles large writes, when serving and recovering alike.
#[derive(Debug, Default)]
pub struct LogBuilder {
    end: LogPoint,
    /// The chunks so far of an unfinished large write.
    chunk_data: Vec<u8>,
}

impl LogBuilder {
    pub fn new(end: LogPoint) -> Self {
        Self { end, chunk_data: Vec::new() }
    }

    pub fn end(&self) -> LogPoint {
        self.end
    }

    pub fn append_batch(&mut self, encrypted: EncryptedBatch) -> LoggedBatch {
        self.append_batch_with(encrypted, decode_chunked_writes)
    }

    /// `get_chunked_writes` gets the data of all chunks if `encrypted` has the last, and returns their writes.
    pub fn append_batch_with(
        &mut self,
        encrypted: EncryptedBatch,
        get_chunked_writes: impl FnOnce(&[u8]) -> Vec<AdmittedWrite>,
    ) -> LoggedBatch {
        let EncryptedBatch { batch, hash, ciphertext } = encrypted;
        let mut writes = self.append_chunk(batch.chunk).as_deref().map(get_chunked_writes).unwrap_or_default();
        writes.extend(batch.writes);
        self.end.batch = batch.position;
        self.end.batch_hash = hash;
        self.end.write.0 += writes.iter().map(|admitted| admitted.write.position_count()).sum::<u64>();
        LoggedBatch {
            end: self.end,
            ciphertext,
            writes,
            is_sealable: self.chunk_data.is_empty(),
            outcomes: batch.outcomes,
        }
    }

    /// A write whose chunks were interrupted by a succession is dropped. Its author offers it again.
    fn append_chunk(&mut self, chunk: Option<Chunk>) -> Option<Vec<u8>> {
        if !self.chunk_data.is_empty() && chunk.as_ref().is_none_or(|chunk| chunk.offset != self.chunk_data.len()) {
            RareState::LargeWriteAbandoned.record();
            self.chunk_data = Vec::new();
        }
        let chunk = chunk.filter(|chunk| chunk.offset == self.chunk_data.len())?;
        self.chunk_data.extend_from_slice(&chunk.data);
        chunk.is_last.then(|| std::mem::take(&mut self.chunk_data))
    }
}

//! Which batches of a server's own disk belong to a log (rules S7 and C3).

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::keyring::Keyring;
use pallas_wire::ids::LogPoint;
use pallas_wire::register::{EpochStart, RegisterValue};
use pallas_wire::simulation::RareState;
use pallas_wire::write::AdmittedWrite;

use super::batch::{EncryptedBatch, LogBuilder, LoggedBatch};
use super::extent_reader::ExtentReader;

/// Gives `readers` those of `batches` that a hash chain connects to their extents.
///
/// A chain starts at the recorded end of a closed extent, or at any batch of an open extent's epoch. The server of that
/// epoch created one batch for each position, so keeping it is as safe as decoding it from k fragments.
pub fn insert_local_batches(readers: &mut [ExtentReader], batches: &[EncryptedBatch]) {
    let mut unused = BTreeMap::from_iter(batches.iter().map(|local| (local.hash, local)));
    let extents = || readers.iter().map(ExtentReader::extent);
    let is_open = |epoch| extents().any(|extent| extent.end.is_none() && extent.id.epoch == epoch);
    let open_hashes = unused.values().filter(|local| is_open(local.batch.epoch)).map(|local| local.hash);
    let end_hashes = extents().filter_map(|extent| Some(extent.end?.batch_hash));
    let mut trusted_hashes = Vec::from_iter(open_hashes.chain(end_hashes));
    while let Some(hash) = trusted_hashes.pop() {
        if let Some(local) = unused.remove(&hash)
            && let Some(reader) = readers.iter_mut().find(|reader| reader.extent().contains(local.batch.position))
        {
            RareState::LocalBatchReused.record();
            trusted_hashes.push(local.batch.previous_hash);
            reader.insert_batch(local.clone());
        }
    }
}

/// Returns the hash chain of `batches` that continues the log after `start`. Of several, the latest epoch's counts.
pub fn select_chain(batches: &[EncryptedBatch], start: LogPoint) -> Vec<EncryptedBatch> {
    let mut candidates = Vec::from_iter(batches.iter().filter(|local| local.batch.position > start.batch));
    candidates.sort_by_key(|local| local.batch.position);
    let mut connected = BTreeMap::new();
    for local in candidates {
        if local.batch.previous_hash == start.batch_hash || connected.contains_key(&local.batch.previous_hash) {
            connected.insert(local.hash, local);
        }
    }
    let last = connected.values().max_by_key(|local| (local.batch.epoch, local.batch.position));
    let chain = Vec::from_iter(std::iter::successors(last, |local| connected.get(&local.batch.previous_hash)));
    chain.into_iter().rev().map(|&local| local.clone()).collect()
}

/// Appends `chain` to `log`, up to the restore point at which a later epoch of `epoch_history` has cut it.
pub fn append_chain(
    log: &mut LogBuilder,
    chain: Vec<EncryptedBatch>,
    epoch_history: &[EpochStart],
) -> Vec<LoggedBatch> {
    let chain_epoch = chain.last().map(|last| last.batch.epoch);
    let later_starts = epoch_history.iter().filter(|start| Some(start.epoch) > chain_epoch);
    let cut = later_starts.map(|start| start.restore_point).min();
    let append_batch = |local| cut.is_none_or(|cut| log.end().write < cut).then(|| log.append_batch(local));
    chain.into_iter().map_while(append_batch).collect()
}

/// The unsealed writes of a disk. The last ones may have been in flight, and not yet saved.
pub struct LocalTail {
    pub writes: Vec<AdmittedWrite>,
    pub end: LogPoint,
    /// Whether a batch after `end` is damaged or missing.
    pub is_truncated: bool,
}

impl LocalTail {
    /// Reads the writes after the sealed position of `value`. `ciphertexts` may be in any order, stale or damaged.
    pub fn read(keyring: &Keyring, value: &RegisterValue, ciphertexts: impl IntoIterator<Item = Bytes>) -> Self {
        let (batches, has_damage) = decrypt_batches(keyring, ciphertexts);
        Self::assemble(&batches, has_damage, value.archive.sealed, &value.epoch_history)
    }

    /// Reads the writes from the oldest batch on, some of which may be sealed. `end` counts only these writes.
    pub fn read_without_value(keyring: &Keyring, ciphertexts: impl IntoIterator<Item = Bytes>) -> Self {
        let (batches, has_damage) = decrypt_batches(keyring, ciphertexts);
        let oldest = batches.iter().min_by_key(|local| local.batch.position);
        let batch_hash = oldest.map(|local| local.batch.previous_hash).unwrap_or_default();
        Self::assemble(&batches, has_damage, LogPoint { batch_hash, ..LogPoint::default() }, &[])
    }

    fn assemble(batches: &[EncryptedBatch], has_damage: bool, start: LogPoint, epoch_history: &[EpochStart]) -> Self {
        let chain = select_chain(batches, start);
        let chain_epoch = chain.last().map(|last| last.batch.epoch);
        let mut log = LogBuilder::new(start);
        let writes = append_chain(&mut log, chain, epoch_history).into_iter().flat_map(|batch| batch.writes).collect();
        let (end, epoch) = (log.end(), chain_epoch.max(epoch_history.last().map(|last| last.epoch)));
        let has_gap = batches.iter().any(|local| Some(local.batch.epoch) >= epoch && local.batch.position > end.batch);
        Self { writes, end, is_truncated: has_damage || has_gap }
    }
}

/// Returns the intact batches, and whether there are others.
pub fn decrypt_batches(keyring: &Keyring, ciphertexts: impl IntoIterator<Item = Bytes>) -> (Vec<EncryptedBatch>, bool) {
    let mut has_damage = false;
    let decrypt = |ciphertext| EncryptedBatch::decrypt(keyring, ciphertext).inspect_err(|_| has_damage = true).ok();
    (ciphertexts.into_iter().filter_map(decrypt).collect(), has_damage)
}

#[cfg(test)]
mod tests {
    use pallas_codec::cipher::DataKey;

    use pallas_codec::hash::Hash;
    use pallas_wire::ids::{BatchPosition, Epoch};

    use super::super::Batch;
    use super::*;

    fn create_batch(epoch_number: u32, previous: Option<&EncryptedBatch>) -> EncryptedBatch {
        let batch = Batch {
            outcomes: None,
            epoch: Epoch { generation: 0, number: epoch_number },
            position: previous.map_or(BatchPosition(1), |previous| previous.batch.position.next()),
            previous_hash: previous.map_or(Hash::default(), |previous| previous.hash),
            saved_position: BatchPosition::default(),
            chunk: None,
            writes: Vec::new(),
        };
        batch.encrypt(&Keyring::new(DataKey([1; 32])))
    }

    #[test]
    fn the_chain_of_the_latest_epoch_wins_and_ends_at_a_missing_batch() {
        let first = create_batch(1, None);
        let [cut, second] = [1, 2].map(|epoch_number| create_batch(epoch_number, Some(&first)));
        let after_gap = create_batch(2, Some(&create_batch(2, Some(&second))));
        let expected = [first.hash, second.hash];
        let batches = [after_gap, create_batch(1, Some(&cut)), second, cut, first];
        let chain = select_chain(&batches, LogPoint::default());
        assert_eq!(Vec::from_iter(chain.iter().map(|local| local.hash)), expected);
    }
}

//! The states that a server keeps from before a forced recovery (rule C2).

use pallas_codec::entry::WriteId;
use pallas_codec::keyring::Keyring;
use pallas_server_core::LocalTail;
use pallas_server_core::local_copy::ValueSummary;

use super::value_file::ValueFile;

pub(crate) struct EarlierState {
    pub summary: ValueSummary,
    /// The writes of its batches. `None` unless the newest state provably has all its other writes.
    pub unsealed_writes: Option<Vec<WriteId>>,
}

/// Describes those of `files` whose branch differs from that of the last.
pub(super) fn list_earlier_states(files: &[ValueFile], keyring: &Keyring) -> Vec<EarlierState> {
    let Some((newest, earlier)) = files.split_last() else { return Vec::new() };
    let list_unsealed_writes = |file: &ValueFile| {
        let (current, value) = (newest.decrypt(keyring)?.value, file.decrypt(keyring)?.value);
        let has_sealed_writes = newest.summary.is_complete
            && newest.summary.genesis == file.summary.genesis
            && current.covers_version(value.version())
            && current.branches.iter().all(|branch| branch.missing_ranges.is_empty());
        // Until its writes are counted, the state's batches are in the batch log instead of its file.
        file.summary.last_write.filter(|_| has_sealed_writes)?;
        let tail = LocalTail::read(keyring, &value, file.batches.iter().map(|batch| batch.ciphertext.clone()));
        (!tail.is_truncated).then(|| tail.writes.iter().map(|admitted| admitted.write.id).collect())
    };
    let of_other_branches = earlier.iter().filter(|file| !file.summary.has_same_branch(&newest.summary));
    of_other_branches
        .map(|file| EarlierState { summary: file.summary.clone(), unsealed_writes: list_unsealed_writes(file) })
        .collect()
}

//! The unencrypted link of each row of the batch log, by which a backup follows the hash chain without the key.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::versioned::{Format, migrate};
use pallas_server_core::EncryptedBatch;
use pallas_wire::ids::{BatchPosition, Epoch};
use serde::{Deserialize, Serialize};

use super::batch_log::StoredBatch;
use super::checked_file::{append_checksum, strip_checksum};
use super::high_water_mark::HighWaterMark;

const FORMAT: Format = Format::new("the link of a batch", 1);
/// Written only for a batch that names content.
const CONTENT_FORMAT: Format = Format::new(FORMAT.name, 2);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogRow {
    pub batch: StoredBatch,
    /// `None` in a row that release 0.3.0 or an earlier one wrote.
    pub link: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct BatchLink {
    pub epoch: Epoch,
    pub position: BatchPosition,
    hash: Hash,
    previous_hash: Option<Hash>,
    /// The number of write positions. `None` if it depends on the chunks of other batches.
    pub position_count: Option<u64>,
}

/// A link, and the stripes that its batch names.
#[derive(Serialize, Deserialize)]
struct LinkWithContent(BatchLink, BTreeSet<Hash>);

impl From<BatchLink> for LinkWithContent {
    fn from(link: BatchLink) -> Self {
        Self(link, BTreeSet::new())
    }
}

impl LogRow {
    pub fn new(batch: StoredBatch, keyring: &Keyring) -> Self {
        let encode_link = |EncryptedBatch { batch, hash, .. }| {
            let content = BTreeSet::from_iter(batch.iter_content_stripes());
            let position_counts = batch.writes.iter().map(|admitted| admitted.write.position_count());
            let link = BatchLink {
                epoch: batch.epoch,
                position: batch.position,
                hash,
                previous_hash: Some(batch.previous_hash),
                position_count: batch.chunk.is_none_or(|chunk| !chunk.is_last).then(|| position_counts.sum()),
            };
            append_checksum(match content.is_empty() {
                true => FORMAT.encode(&link),
                false => CONTENT_FORMAT.encode(&LinkWithContent(link, content)),
            })
        };
        Self { link: EncryptedBatch::decrypt(keyring, batch.ciphertext.clone()).ok().map(encode_link), batch }
    }

    pub fn is_intact(&self, keyring: Option<&Keyring>) -> bool {
        (self.link.is_some() || keyring.is_none()) && self.verify_link().is_some()
            || keyring.is_some_and(|keyring| EncryptedBatch::decrypt(keyring, self.batch.ciphertext.clone()).is_ok())
    }

    /// Returns whether the batch is of another branch than the log that ends at `mark`, and is no part of that log.
    pub fn is_source_of_salvage(&self, mark: HighWaterMark) -> bool {
        self.batch.position > mark.last_batch
            && self.link.is_some()
            && self
                .verify_link()
                .is_some_and(|link| link.epoch < mark.batch_epoch && link.epoch.branch() != mark.batch_epoch.branch())
    }

    /// Returns the stripes with the content of the batch (rule A2).
    pub fn list_content_stripes(&self) -> BTreeSet<Hash> {
        self.decode_link().map(|LinkWithContent(_, content)| content).unwrap_or_default()
    }

    /// Returns `None` if the row is damaged. Of a row without a link, only the position is known.
    fn verify_link(&self) -> Option<BatchLink> {
        let hash = Hash::compute(&self.batch.ciphertext);
        if self.link.is_none() {
            return Some(BatchLink { position: self.batch.position, hash, ..BatchLink::default() });
        }
        self.decode_link().map(|LinkWithContent(link, _)| link).filter(|link| link.hash == hash)
    }

    fn decode_link(&self) -> Option<LinkWithContent> {
        CONTENT_FORMAT.decode_migrating(strip_checksum(self.link.as_ref()?)?, &[migrate::<BatchLink, _>]).ok()
    }
}

/// Returns the last link of the latest epoch's chain of intact `rows` after `sealed`, with the `position_count` of the
/// whole chain.
pub(super) fn find_chain_end(rows: &[&LogRow], sealed: BatchPosition) -> Option<BatchLink> {
    let mut links =
        Vec::from_iter(rows.iter().filter_map(|row| row.verify_link()).filter(|link| link.position > sealed));
    links.sort_by_key(|link| link.position);
    let mut chain_ends = BTreeMap::<BatchPosition, Vec<BatchLink>>::new();
    for mut link in links {
        if link.position != sealed.next() {
            let mut candidates = chain_ends.get(&BatchPosition(link.position.0 - 1)).into_iter().flatten();
            let is_predecessor = |end: &&BatchLink| link.previous_hash.is_none_or(|hash| hash == end.hash);
            let Some(previous) = candidates.find(is_predecessor) else { continue };
            link.position_count = [previous.position_count, link.position_count].into_iter().sum();
        }
        chain_ends.entry(link.position).or_default().push(link);
    }
    chain_ends.into_values().flatten().max_by_key(|link| (link.epoch, link.position))
}

/// Returns the stripes with the content of those of `rows` whose chain leads to `end`, from the batch after `sealed`.
pub(super) fn list_chain_content(rows: &[&LogRow], sealed: BatchPosition, end: BatchLink) -> BTreeSet<Hash> {
    let links = rows.iter().filter_map(|row| row.decode_link()).filter(|link| link.0.position > sealed);
    let links = BTreeMap::from_iter(links.map(|link| (link.0.hash, link)));
    let chain = std::iter::successors(links.get(&end.hash), |link| links.get(&link.0.previous_hash?));
    chain.flat_map(|LinkWithContent(_, content)| content).copied().collect()
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::WritePosition;

    use super::super::value_file::ValueFile;
    use super::*;

    #[test]
    fn a_summary_without_the_key_does_not_count_the_batches_of_another_branch() {
        let create_row = |number: u64| {
            let (epoch, position) = (Epoch { generation: 0, number: 1 }, BatchPosition(number));
            let [previous_hash, hash] = [number - 1, number].map(|number| Hash::compute(&number.to_le_bytes()));
            let link = BatchLink { epoch, position, hash, previous_hash: Some(previous_hash), position_count: Some(1) };
            let batch = StoredBatch { position, ciphertext: number.to_le_bytes().to_vec().into() };
            LogRow { batch, link: Some(append_checksum(FORMAT.encode(&link))) }
        };
        let rows = BTreeSet::from_iter((4..=9).map(create_row));
        let mut mark = HighWaterMark::default();
        mark.batch_epoch = Epoch { generation: 1, number: 2 };
        // In the second case, the forced recovery has kept one batch that is not sealed yet.
        for (marked_batch, expected_write) in [(3, Some(WritePosition(0))), (4, None)] {
            let mut file = ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new());
            (file.summary.version.epoch, file.summary.last_batch) = (mark.batch_epoch, BatchPosition(3));
            mark.last_batch = BatchPosition(marked_batch);

            let is_damaged = file.attach_batches(&rows, None, Some(mark));

            assert!(!is_damaged);
            assert_eq!((file.summary.last_batch, file.summary.last_write), (mark.last_batch, expected_write));
        }
    }
}

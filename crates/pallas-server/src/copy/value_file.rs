//! The files in `values/`. Each holds one register value.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::rekey::RekeyOrders;
use pallas_codec::versioned::{Corruption, DecodeError, Format};
use pallas_server_core::LocalTail;
use pallas_server_core::local_copy::{LocalValue, ValueSummary};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::ids::{BranchId, Epoch};
use pallas_wire::register::RegisterValue;
use pallas_wire::write::AdmittedWrite;
use serde::{Deserialize, Serialize};

use super::batch_link::{LogRow, find_chain_end, list_chain_content};
use super::batch_log::StoredBatch;
use super::checked_file::{ReadError, append_checksum, decode_checked_file_with, strip_checksum};
use super::high_water_mark::HighWaterMark;

const FORMAT: Format = Format::new("a value file", 1);
/// Appends the rekey orders. Its version makes release 0.4 refuse a value of format level 5, and not take it for damage.
const LEVEL_5_FORMAT: Format = Format::new(FORMAT.name, 2);
const ENCRYPTION_DOMAIN: &str = "pallas value file";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ValueFile {
    pub summary: ValueSummary,
    encrypted_value: Bytes,
    /// Empty while the batch log holds the value's unsealed batches.
    pub batches: BTreeSet<StoredBatch>,
    /// Not encrypted. They yield the keys of the value, of its stripes and of the batches (rule K2).
    pub rekey_orders: RekeyOrders,
    /// On disk, this is the file's format version.
    is_level_5: bool,
}

impl ValueFile {
    pub fn encrypt(keyring: &Keyring, local: &LocalValue) -> Self {
        let is_level_5 = local.value.membership.format_level >= FormatLevel::V0_5;
        // The orders are read last, so that they cover the key even if another thread opens one in between.
        let (key_id, rekey_orders) = if is_level_5 {
            (keyring.get_newest_id(), keyring.get_orders())
        } else {
            (KeyId::INITIAL, Default::default())
        };
        let encrypted_value = keyring.encrypt_with(key_id, ENCRYPTION_DOMAIN, &FORMAT.encode(&local.value)).into();
        Self { summary: local.summary.clone(), encrypted_value, batches: BTreeSet::new(), rekey_orders, is_level_5 }
    }

    /// Returns a file without a value, which nothing supersedes. It retains data whose value is unknown.
    pub fn create_quarantine(stripes: BTreeSet<Hash>, batches: BTreeSet<StoredBatch>) -> Self {
        let mut summary = ValueSummary::default();
        summary.stripes.optional = stripes;
        Self {
            summary,
            encrypted_value: Bytes::new(),
            batches,
            rekey_orders: RekeyOrders::default(),
            is_level_5: false,
        }
    }

    pub fn is_quarantine(&self) -> bool {
        self.encrypted_value.is_empty()
    }

    pub fn is_foreign_to(&self, genesis: Hash) -> bool {
        !self.is_quarantine() && self.summary.genesis != genesis
    }

    /// Adds the keys of the file's orders to `keyring`.
    pub fn decrypt(&self, keyring: &Keyring) -> Option<LocalValue> {
        keyring.open_orders(&self.rekey_orders);
        let encoded = keyring.decrypt(ENCRYPTION_DOMAIN, &self.encrypted_value).ok()?;
        Some(LocalValue { summary: self.summary.clone(), value: FORMAT.decode(&encoded).ok()? })
    }

    /// Adds the intact ones of `rows`, and extends the summary to the end of their hash chain, and by their content. Returns whether a batch
    /// after that end is damaged or missing. Without `keyring`, only `mark` shows where a chain of another branch ends.
    pub fn attach_batches(
        &mut self,
        rows: &BTreeSet<LogRow>,
        keyring: Option<&Keyring>,
        mark: Option<HighWaterMark>,
    ) -> bool {
        keyring.inspect(|keyring| keyring.open_orders(&self.rekey_orders));
        let (mut intact, damaged): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row.is_intact(keyring));
        let had_batches = !self.batches.is_empty();
        self.batches.extend(intact.iter().map(|row| row.batch.clone()));
        self.summary.stripes.optional.extend(intact.iter().flat_map(|row| row.list_content_stripes()));
        intact.retain(|row| mark.is_none_or(|mark| !row.is_source_of_salvage(mark)));
        let tail = keyring.and_then(|keyring| self.read_tail(keyring));
        let summary = &mut self.summary;
        let last_write = summary.last_write.unwrap_or(summary.sealed_position);
        if let Some(LocalTail { end, writes, .. }) = &tail {
            summary.stripes.required.extend(writes.iter().filter_map(AdmittedWrite::get_content_stripe));
            (summary.last_batch, summary.last_write) = (end.batch, Some(end.write));
        } else if let Some(end) = find_chain_end(&intact, summary.last_batch) {
            // Only the encrypted value shows which batches of an earlier epoch count.
            let position_count = end.position_count.filter(|_| end.epoch >= summary.version.epoch);
            if end.epoch >= summary.version.epoch {
                summary.stripes.required.extend(list_chain_content(&intact, summary.last_batch, end));
            }
            summary.last_batch = end.position;
            summary.last_write = position_count.map(|count| WritePosition(last_write.0 + count));
        } else if !had_batches && intact.is_empty() {
            summary.last_write = Some(last_write);
        }
        tail.is_some_and(|tail| tail.is_truncated) || damaged.iter().any(|row| row.batch.position > summary.last_batch)
    }

    pub fn read_tail(&self, keyring: &Keyring) -> Option<LocalTail> {
        let ciphertexts = self.batches.iter().map(|batch| batch.ciphertext.clone());
        Some(LocalTail::read(keyring, &self.decrypt(keyring)?.value, ciphertexts))
    }

    pub fn get_name(&self) -> ValueName {
        let ValueSummary { genesis, version, last_batch, is_complete, .. } = self.summary;
        let genesis_prefix = get_prefix(genesis.0);
        let (epoch, counter, last_batch) = (version.epoch.into(), version.counter, last_batch.0);
        ValueName { epoch, counter, is_complete, last_batch, genesis_prefix }
    }

    /// A value that needs one of `lost_stripes` supersedes nothing.
    pub fn is_superseded_by(&self, later_files: &[Self], lost_stripes: &BTreeSet<Hash>) -> bool {
        later_files
            .iter()
            .any(|later| later.supersedes(self) && later.summary.stripes.required.is_disjoint(lost_stripes))
    }

    /// Returns whether this file has every saved write of `older`. Batches whose writes are not counted may be ones that
    /// the value's epoch has discarded, so their positions prove nothing.
    pub fn supersedes(&self, older: &Self) -> bool {
        let position = older.summary.last_batch;
        let is_position_reliable = self.summary.last_write.is_some()
            || !self.summary.has_same_branch(&older.summary)
            || self.batches.first().is_none_or(|first| first.position > position)
            || older.summary.last_write.is_some_and(|last_write| last_write <= self.summary.sealed_position);
        let mut last_batches = older.batches.iter().filter(|batch| batch.position == position);
        self.summary.supersedes(&older.summary)
            && (is_position_reliable || last_batches.all(|batch| self.batches.contains(batch)))
    }

    /// Returns whether a directory with `present_stripes` can restore this value.
    pub fn has_all_stripes(&self, present_stripes: &BTreeSet<Hash>) -> bool {
        self.summary.is_complete && self.summary.stripes.required.is_subset(present_stripes)
    }

    pub fn encode(&self) -> Vec<u8> {
        let fields = (&self.summary, &self.encrypted_value, &self.batches);
        append_checksum(match self.is_level_5 || !self.rekey_orders.is_empty() {
            true => LEVEL_5_FORMAT.encode(&(fields, &self.rekey_orders)),
            false => FORMAT.encode(&fields),
        })
    }

    fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        type Fields = (ValueSummary, Bytes, BTreeSet<StoredBatch>);
        let ((summary, encrypted_value, batches), rekey_orders) = LEVEL_5_FORMAT.decode_migrating(
            encoded,
            &[|body| {
                postcard::take_from_bytes::<Fields>(body).map(|(fields, rest)| ((fields, RekeyOrders::default()), rest))
            }],
        )?;
        Ok(Self { summary, encrypted_value, batches, rekey_orders, is_level_5: encoded[0] == LEVEL_5_FORMAT.version })
    }

    /// The inverse of [`Self::encode`].
    pub fn decode_contents(contents: &[u8]) -> Result<Self, DecodeError> {
        Self::decode(strip_checksum(contents).ok_or_else(|| FORMAT.report_corruption("the checksum is wrong"))?)
    }

    pub fn read(path: &Path) -> Result<Self, ReadError> {
        decode_checked_file_with(path, Self::decode)
    }

    /// Returns whether the file at `path` ends before the end of its checksum.
    pub fn is_truncated(path: &Path) -> bool {
        std::fs::read(path).is_ok_and(|contents| match Self::decode(&contents) {
            Err(DecodeError::Corrupt { reason, .. }) => match reason {
                Corruption::TrailingBytes(count) => count < size_of::<Hash>(),
                Corruption::Empty | Corruption::Deserialization(postcard::Error::DeserializeUnexpectedEnd) => true,
                _ => false,
            },
            result => result.is_ok(),
        })
    }
}

/// The name of a value's files, without extension. Names sort from oldest to newest, also as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ValueName {
    epoch: u64,
    counter: u64,
    is_complete: bool,
    last_batch: u64,
    pub genesis_prefix: u32,
}

impl ValueName {
    pub fn parse(text: &str) -> Option<Self> {
        let [epoch, counter, is_complete, last_batch, genesis_prefix] = text.split('-').collect_array()?;
        let name = Self {
            epoch: epoch.parse().ok()?,
            counter: counter.parse().ok()?,
            is_complete: is_complete == "1",
            last_batch: last_batch.parse().ok()?,
            genesis_prefix: u32::from_str_radix(genesis_prefix, 16).ok()?,
        };
        (name.to_string() == text).then_some(name)
    }

    pub(super) fn is_other_branch_of(self, current: &RegisterValue) -> bool {
        self.genesis_prefix == get_prefix(current.membership.genesis.0)
            && self.get_branch() != current.version().epoch.branch()
    }

    fn get_branch(self) -> BranchId {
        Epoch::from(self.epoch).branch()
    }

    /// The part of [`ValueFile::is_superseded_by`] that needs only the name: a complete successor on the same branch.
    pub(super) fn is_superseded_by(self, files: &[ValueFile]) -> bool {
        let get_branch = |name: Self| (name.genesis_prefix, name.get_branch());
        // Epoch 0 is that of a quarantine.
        self.epoch > 0
            && files.iter().map(ValueFile::get_name).any(|later| {
                let has_all_writes = later > self && later.is_complete && later.last_batch >= self.last_batch;
                has_all_writes && get_branch(later) == get_branch(self)
            })
    }
}

/// Returns the first bytes of a hash or key, which stand for it in names.
pub(super) fn get_prefix(bytes: [u8; 32]) -> u32 {
    u32::from_be_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}

impl fmt::Display for ValueName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, counter, is_complete, last_batch, genesis_prefix } = *self;
        write!(formatter, "{epoch:015}-{counter:012}-{}-{last_batch:012}-{genesis_prefix:08x}", u8::from(is_complete))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_keeps_its_format_version_through_the_admin_socket() {
        for (is_level_5, expected_version) in [(false, 1), (true, 2)] {
            let file = ValueFile { is_level_5, ..ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new()) };
            let received: ValueFile = postcard::from_bytes(&postcard::to_stdvec(&file).unwrap()).unwrap();
            assert_eq!(received.encode()[0], expected_version);
        }
    }
}

//! The files in `values/`. Each holds one register value.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_net::files::{self, FileError};
use pallas_server_core::LocalTail;
use pallas_server_core::local_copy::{LocalValue, ValueSummary, list_retained_stripes};
use serde::{Deserialize, Serialize};

use super::batch_log::StoredBatch;

const FORMAT: Format = Format::new("a value file", 1);
const ENCRYPTION_DOMAIN: &str = "pallas value file";
const DIRECTORY_NAME: &str = "values";
const EXTENSION: &str = "value";
const MIRROR_EXTENSION: &str = "mirror";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ValueFile {
    pub summary: ValueSummary,
    encrypted_value: Bytes,
    /// Empty while the batch log holds the value's unsealed batches.
    pub batches: BTreeSet<StoredBatch>,
}

impl ValueFile {
    pub fn encrypt(data_key: &DataKey, local: &LocalValue) -> Self {
        let encrypted_value = data_key.encrypt(ENCRYPTION_DOMAIN, &FORMAT.encode(&local.value)).into();
        Self { summary: local.summary.clone(), encrypted_value, batches: BTreeSet::new() }
    }

    /// Returns a file without a value, which nothing supersedes. It retains data whose value is unknown.
    pub fn create_quarantine(stripes: BTreeSet<Hash>, batches: BTreeSet<StoredBatch>) -> Self {
        let mut summary = ValueSummary::default();
        summary.stripes.optional = stripes;
        Self { summary, encrypted_value: Bytes::new(), batches }
    }

    pub fn is_quarantine(&self) -> bool {
        self.encrypted_value.is_empty()
    }

    pub fn decrypt(&self, data_key: &DataKey) -> Option<LocalValue> {
        let encoded = data_key.decrypt(ENCRYPTION_DOMAIN, &self.encrypted_value).ok()?;
        Some(LocalValue { summary: self.summary.clone(), value: FORMAT.decode(&encoded).ok()? })
    }

    /// Adds `batches`. Their writes can be counted only with `data_key`.
    pub fn attach_batches(&mut self, batches: &BTreeSet<StoredBatch>, data_key: Option<&DataKey>) {
        self.batches.extend(batches.iter().cloned());
        if let Some(last) = batches.last() {
            (self.summary.last_batch, self.summary.last_write) = (self.summary.last_batch.max(last.position), None);
        }
        if let Some(data_key) = data_key
            && let Some(local) = self.decrypt(data_key)
        {
            let ciphertexts = self.batches.iter().map(|batch| batch.ciphertext.clone());
            let end = LocalTail::read(data_key, &local.value, ciphertexts).end;
            (self.summary.last_batch, self.summary.last_write) = (end.batch, Some(end.write));
        }
    }

    /// Names sort from oldest to newest.
    fn format_name(&self) -> String {
        let ValueSummary { genesis, version, last_batch, is_complete, .. } = self.summary;
        let (epoch, genesis) = (u64::from(version.epoch), hex::encode(&genesis.0[..4]));
        format!(
            "{epoch:015}-{:012}-{}-{:012}-{genesis}.{EXTENSION}",
            version.counter,
            u8::from(is_complete),
            last_batch.0
        )
    }

    fn read(path: &Path) -> Option<Self> {
        let contents = std::fs::read(path).ok()?;
        let (encoded, checksum) = contents.split_last_chunk()?;
        (Hash::compute(encoded).0 == *checksum).then(|| FORMAT.decode(encoded).ok())?
    }
}

pub(super) struct ValueDirectory {
    path: PathBuf,
    /// Oldest first.
    pub values: Vec<ValueFile>,
    /// The files that are damaged and have no intact mirror.
    pub damaged_paths: Vec<PathBuf>,
}

impl ValueDirectory {
    /// A missing or unreadable directory has no values.
    pub fn read(parent: &Path) -> Self {
        let mut directory = Self { path: parent.join(DIRECTORY_NAME), values: Vec::new(), damaged_paths: Vec::new() };
        for path in BTreeSet::from_iter(directory.list_paths().map(|path| path.with_extension(EXTENSION))) {
            match ValueFile::read(&path).or_else(|| ValueFile::read(&path.with_extension(MIRROR_EXTENSION))) {
                Some(file) => directory.values.push(file),
                None => directory.damaged_paths.push(path),
            }
        }
        directory
    }

    /// Durably adds `file` and returns its size, or 0 if the directory already has it.
    pub fn write_value(&mut self, file: ValueFile, is_mirrored: bool) -> Result<u64, FileError> {
        if self.values.contains(&file) {
            return Ok(0);
        }
        let (name, mut contents) = (file.format_name(), FORMAT.encode(&file));
        contents.extend(Hash::compute(&contents).0);
        files::create_private_directory(&self.path)?;
        files::replace_file(&self.path.join(&name), &contents)?;
        if is_mirrored {
            // The mirror covers later damage, not a power loss, so it needs no fsync.
            let path = self.path.join(&name).with_extension(MIRROR_EXTENSION);
            std::fs::write(&path, &contents).map_err(FileError::wrap("write", &path))?;
        }
        self.values.retain(|other| other.format_name() != name);
        self.values.push(file);
        self.values.sort_by_cached_key(ValueFile::format_name);
        Ok(contents.len() as u64)
    }

    /// Deletes the files that are damaged, unfinished, or superseded by a later one (rule C2).
    pub fn remove_superseded_values(&mut self) -> Result<(), FileError> {
        for file in std::mem::take(&mut self.values) {
            self.values.retain(|older| !file.summary.supersedes(&older.summary));
            self.values.push(file);
        }
        let retained = BTreeSet::from_iter(self.values.iter().map(|file| self.path.join(file.format_name())));
        for path in self.list_paths().filter(|path| !retained.contains(&path.with_extension(EXTENSION))) {
            files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))?;
        }
        self.damaged_paths.clear();
        files::remove_temporary_files(&self.path)
    }

    pub fn list_retained_stripes(&self) -> BTreeSet<Hash> {
        list_retained_stripes(self.values.iter().map(|file| &file.summary))
    }

    fn list_paths(&self) -> impl Iterator<Item = PathBuf> + use<> {
        let paths = files::list_directory(&self.path).unwrap_or_default().into_iter();
        paths.filter(|path| path.extension().is_some_and(|name| name == EXTENSION || name == MIRROR_EXTENSION))
    }
}

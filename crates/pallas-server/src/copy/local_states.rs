//! Reads the states that a running server's disk and its seed directory hold together.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use pallas_server_core::local_copy::{LocalManifest, LocalValue};
use pallas_server_core::local_state::LocalState;
use pallas_wire::register::RegisterValue;

use super::CopyWriter;
use super::seed::{read_seed_bases, read_seed_states};
use super::value_directory::ValueDirectory;
use super::value_file::{ValueFile, ValueName};
use crate::archive::StripeFiles;

impl CopyWriter {
    /// The directory is read at each call, because its disk may be plugged in later.
    pub fn list_seed_values(&self) -> Vec<LocalValue> {
        let files = self.seed_directory.iter().flat_map(|directory| read_seed_bases(directory, &self.keyring));
        files.filter_map(|file| file.decrypt(&self.keyring)).collect()
    }

    /// Lists the value files of the history of `current` that belong to another branch. It reads no file.
    pub fn list_other_branch_names(&self, current: &RegisterValue) -> BTreeSet<ValueName> {
        let names = self.iter_directories().flat_map(|directory| ValueDirectory::list_names(directory)).flatten();
        names.filter(|name| name.is_other_branch_of(current)).collect()
    }

    /// Hashes the stripes of the complete values whose name `is_selected`. The newest state is first.
    pub fn verify_states(&self, is_selected: impl Fn(ValueName) -> bool) -> Vec<LocalState> {
        let directories = Vec::from_iter(self.iter_directories().map(|directory| StripeFiles::open_seed(directory)));
        let read_stripe = |hash| directories.iter().find_map(|stripes| stripes.read_verified_stripe(hash));
        let mut results = BTreeMap::new();
        let mut is_readable = |hash| *results.entry(hash).or_insert_with(|| read_stripe(hash).is_some());
        let verify_state = |file: ValueFile| {
            let (value, end) = (file.decrypt(&self.keyring)?.value, file.read_tail(&self.keyring)?.end);
            let manifest = value.archive.manifest.as_ref().map_or(Some(LocalManifest::default()), |root| {
                LocalManifest::read_with(&self.keyring, root.hash(), read_stripe, &mut is_readable)
            });
            Some(LocalState { value, manifest, end })
        };
        let files = self
            .list_value_files()
            .into_iter()
            .chain(self.seed_directory.as_deref().map(read_seed_states).unwrap_or_default());
        let selected = files.filter(|file| file.summary.is_complete && is_selected(file.get_name()));
        let mut states = Vec::from_iter(selected.filter_map(verify_state));
        states.sort_by_key(|state| Reverse((state.value.version(), state.end.batch)));
        states.dedup_by_key(|state| state.value.version());
        states
    }

    fn iter_directories(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.data_directory].into_iter().chain(&self.seed_directory)
    }
}

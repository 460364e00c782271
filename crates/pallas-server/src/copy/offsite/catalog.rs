//! The states and packs that a bucket holds, and the log that they form. It needs no key.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::signing::PublicKey;
use pallas_wire::identity::Site;
use pallas_wire::ids::{BranchId, Epoch};

use super::objects::{
    Envelope, LOG_PREFIX, LogOffset, PackBody, PackName, State, StateName, VALUE_PREFIX, follow_packs, get_prefix,
};
use super::{Bucket, OffsiteError, Result};
use crate::copy::value_directory::parse_path;
use crate::copy::value_file::ValueFile;

pub struct Catalog {
    pub bucket: Bucket,
    /// If the caller has no credential, it is that of the first state.
    site: Option<Site>,
    /// Each with its signer. `None` if the object is damaged.
    stored_states: BTreeMap<StateName, Option<(State, PublicKey)>>,
    stored_packs: BTreeSet<PackName>,
    /// For the prefix of each revoked key, the epoch from which its objects are ignored (rule O2).
    revocation_epochs: BTreeMap<u32, Epoch>,
}

impl Catalog {
    /// Returns an empty catalog, which [`Self::refresh`] fills.
    pub fn new(bucket: Bucket, site: Option<Site>) -> Self {
        let (stored_states, stored_packs, revocation_epochs) = Default::default();
        Self { bucket, site, stored_states, stored_packs, revocation_epochs }
    }

    /// Reads what has been added since the last call, and returns whether the states have changed.
    pub fn refresh(&mut self) -> Result<bool> {
        // A writer deletes packs only after it has added the state that replaces them, so this order misses no write.
        let offset = self.iter_packs().next_back().map(PackName::to_string);
        let objects = self.bucket.list_objects(LOG_PREFIX, offset)?;
        self.stored_packs.extend(objects.iter().filter_map(|(name, _)| PackName::parse(name)));
        let previous_names = Vec::from_iter(self.stored_states.keys().copied());
        while !self.read_states()? {}
        Ok(!self.stored_states.keys().eq(&previous_names))
    }

    /// As [`Self::refresh`], but it also notices deleted packs, and late ones of earlier epochs.
    pub fn reload(&mut self) -> Result<bool> {
        self.forget_packs();
        self.refresh()
    }

    pub(super) fn forget_packs(&mut self) {
        self.stored_packs.clear();
    }

    /// Returns false if a state was deleted between the listing and its download.
    fn read_states(&mut self) -> Result<bool> {
        let objects = self.bucket.list_objects(VALUE_PREFIX, None)?;
        if objects.iter().any(|(name, _)| parse_path(name.as_ref()).is_some()) {
            return Err(self.report_other_history());
        }
        let names = BTreeSet::from_iter(objects.iter().filter_map(|(name, _)| StateName::parse(name)));
        self.stored_states.retain(|name, state| names.contains(name) && state.is_some());
        for name in names {
            if !self.stored_states.contains_key(&name) {
                let object_name = name.format_object_name();
                let Some(Some(contents)) = self.bucket.read_objects([object_name.clone()])?.pop() else {
                    return Ok(false);
                };
                self.insert_state(name, &contents)?;
            }
        }
        Ok(true)
    }

    /// Adds the state with these `contents`, which the bucket holds.
    pub(super) fn insert_state(&mut self, name: StateName, contents: &[u8]) -> Result<()> {
        let mut stored = None;
        if let Some((body, signer)) = self.open_envelope(&name.format_object_name(), contents)? {
            let state = State::decode(name, &body)?;
            self.add_revocations(&state, signer);
            stored = Some((state, signer));
        }
        self.stored_states.insert(name, stored);
        Ok(())
    }

    /// Makes the catalog ignore what the keys that `state` revokes have signed for its epoch or a later one. A server that
    /// has stored its own revocation held that epoch.
    pub(super) fn add_revocations(&mut self, state: &State, signer: PublicKey) {
        for revocation in state.revocations.iter_revocations().filter(|revocation| revocation.key != signer) {
            let prefix = get_prefix(revocation.key.0);
            if self.is_trusted(prefix, state.get_epoch())
                && self.site.iter().any(|site| revocation.verify(site).is_ok())
            {
                self.revocation_epochs.insert(prefix, state.get_epoch());
            }
        }
    }

    /// Returns `None` if the object is damaged.
    fn open_envelope(&mut self, name: &str, contents: &[u8]) -> Result<Option<(Bytes, PublicKey)>> {
        let Some((envelope, signer)) = Envelope::verify(name, contents)? else { return Ok(None) };
        if *self.site.get_or_insert_with(|| envelope.site.clone()) != envelope.site {
            return Err(self.report_other_history());
        }
        Ok(Some((envelope.body, signer)))
    }

    fn is_trusted(&self, signer_prefix: u32, epoch: Epoch) -> bool {
        self.revocation_epochs.get(&signer_prefix).is_none_or(|&revocation_epoch| epoch < revocation_epoch)
    }

    /// Iterates over the intact states, oldest first.
    pub fn iter_states(&self) -> impl DoubleEndedIterator<Item = &State> {
        let states = self.stored_states.values().flatten();
        states
            .filter(|(state, signer)| self.is_trusted(get_prefix(signer.0), state.get_epoch()))
            .map(|(state, _)| state)
    }

    pub(super) fn iter_packs(&self) -> impl DoubleEndedIterator<Item = &PackName> {
        self.stored_packs.iter().filter(|name| self.is_trusted(name.signer_prefix, name.epoch))
    }

    /// Fails if there is none, or if a newer one is damaged.
    pub fn get_newest_state(&self) -> Result<&State> {
        let newest = self.iter_states().next_back();
        match self.iter_damaged_states().next_back().filter(|&name| Some(name) > newest.map(State::get_name)) {
            Some(name) => Err(self.bucket.report_damage(name.format_object_name())),
            None => newest.ok_or_else(|| OffsiteError::NoState(self.bucket.url.clone())),
        }
    }

    pub(super) fn iter_damaged_states(&self) -> impl DoubleEndedIterator<Item = StateName> {
        self.stored_states.iter().filter(|(_, state)| state.is_none()).map(|(&name, _)| name)
    }

    /// Returns the packs that continue the log of `branch` from `offset` without a gap, and the end of that log.
    pub fn follow_log(&self, branch: BranchId, offset: LogOffset) -> (Vec<PackName>, LogOffset) {
        follow_packs(self.iter_packs(), branch, offset)
    }

    pub(super) fn find_log_end(&self, state: &State) -> LogOffset {
        self.follow_log(state.get_epoch().branch(), state.sealed).1
    }

    /// Returns the last offset of `branch` that a server has reported as saved, whether or not the log reaches it.
    pub fn find_saved_offset(&self, branch: BranchId) -> LogOffset {
        self.iter_packs().filter(|name| name.epoch.branch() == branch).map(|name| name.end).max().unwrap_or_default()
    }

    /// Returns the last time, in seconds since 1970, at which the saved log of `branch` ended at or before `offset`.
    pub fn find_report_time(&self, branch: BranchId, offset: LogOffset) -> Option<u64> {
        let mut reports = self.iter_packs().filter(|name| name.epoch.branch() == branch && name.unix_time > 0);
        reports.rfind(|name| name.end <= offset).map(|name| name.unix_time)
    }

    /// Returns each pack of `names`, or `None` if it is missing or damaged.
    pub fn read_packs(&mut self, names: &[PackName]) -> Result<Vec<Option<PackBody>>> {
        let objects = self.bucket.read_objects(names.iter().map(PackName::format_object_name))?;
        let decode_pack = |(&name, contents): (&PackName, Option<Bytes>)| {
            let opened =
                contents.map(|contents| self.open_envelope(&name.format_object_name(), &contents)).transpose()?;
            let opened = opened.flatten().filter(|(_, signer)| get_prefix(signer.0) == name.signer_prefix);
            Ok(opened.map(|(body, _)| PackBody::decode(&body)).transpose()?)
        };
        names.iter().zip(objects).map(decode_pack).collect()
    }

    /// Returns the value of `state` with a summary that counts the packs after it.
    pub(super) fn extend_value(&self, state: &State) -> ValueFile {
        let (mut file, end) = (state.file.clone(), self.find_log_end(state));
        if end.batch >= file.summary.last_batch {
            (file.summary.last_batch, file.summary.last_write) = (end.batch, Some(end.write));
        }
        file
    }

    /// Lists the states and packs that `newest` makes obsolete (rule O3), and forgets them.
    pub(super) fn take_obsolete_objects(&mut self, newest: &State) -> (Vec<String>, Vec<State>) {
        let (newest_name, newest_file) = (newest.get_name(), self.extend_value(newest));
        let is_kept = |state: &&State| {
            let is_replaceable = state.get_name() < newest_name && (newest.is_whole || !state.is_whole);
            !is_replaceable || !newest_file.supersedes(&self.extend_value(state))
        };
        let kept_states = Vec::from_iter(self.iter_states().filter(is_kept).cloned());
        let last_report = self.iter_packs().rfind(|name| name.is_empty());
        let is_needed = |name: &&PackName| {
            let mut states = kept_states.iter().filter(|state| state.get_epoch().branch() == name.epoch.branch());
            Some(*name) == last_report || !name.is_empty() && states.any(|state| state.sealed.batch < name.end.batch)
        };
        let kept_packs = BTreeSet::from_iter(self.iter_packs().filter(is_needed).copied());
        let is_obsolete = |name: &StateName, _: &mut _| kept_states.iter().all(|state| state.get_name() != *name);
        let (state_names, states): (Vec<_>, Vec<_>) = self.stored_states.extract_if(.., is_obsolete).unzip();
        let pack_names = self.stored_packs.extract_if(.., |name| !kept_packs.contains(name));
        let names = state_names.iter().map(StateName::format_object_name);
        let names = names.chain(pack_names.map(|name| name.format_object_name())).collect();
        (names, states.into_iter().flatten().map(|(state, _)| state).collect())
    }

    pub(super) fn report_other_history(&self) -> OffsiteError {
        OffsiteError::OtherHistory(self.bucket.url.clone())
    }
}

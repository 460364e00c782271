//! Adds stripes and states to a bucket in one epoch, and deletes what they supersede (rules O2 and O3).

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_server_core::local_copy::list_retained_stripes;
use pallas_wire::identity::Site;
use pallas_wire::ids::Epoch;

use super::objects::{PackName, State, format_stripe_name, get_prefix};
use super::{Bucket, BucketUrl, Catalog, OffsiteError, Result};
use crate::archive::StripeFiles;
use crate::copy::backup::{Destination, Trigger, record_old_states};

pub(super) struct BucketWriter {
    pub catalog: Catalog,
    data_directory: PathBuf,
    trigger: Trigger,
    pub epoch: Epoch,
    genesis_prefix: u32,
    /// The size of each stripe that the bucket is known to hold.
    stored_stripes: BTreeMap<Hash, u64>,
    /// The content that each pack after another state than the newest names.
    pack_contents: BTreeMap<PackName, Vec<Hash>>,
    pub written_bytes: u64,
}

impl BucketWriter {
    /// `state` is that of the server in `data_directory`. Fails unless its epoch may write to `bucket`.
    pub fn open(
        bucket: Bucket,
        (site, signer): (&Site, PublicKey),
        state: &State,
        data_directory: &Path,
        trigger: Trigger,
    ) -> Result<Self> {
        let (mut catalog, epoch) = (Catalog::new(bucket, Some(site.clone())), state.get_epoch());
        catalog.add_revocations(state, signer);
        let mut writer = Self {
            catalog,
            data_directory: data_directory.to_owned(),
            trigger,
            epoch,
            genesis_prefix: get_prefix(state.file.summary.genesis.0),
            stored_stripes: BTreeMap::new(),
            pack_contents: BTreeMap::new(),
            written_bytes: 0,
        };
        writer.refresh()?;
        Ok(writer)
    }

    /// Fails if the bucket belongs to another history or a later epoch, or if its disk is not mounted.
    pub fn refresh(&mut self) -> Result<()> {
        self.identify_destination()?;
        let get_newest_name = |catalog: &Catalog| catalog.iter_states().next_back().map(State::get_name);
        let previous_name = get_newest_name(&self.catalog);
        self.catalog.refresh()?;
        if get_newest_name(&self.catalog) < previous_name {
            return Err(OffsiteError::LostState(self.catalog.bucket.url.clone()));
        }
        let packs = self.catalog.iter_packs().map(|name| (name.epoch, name.genesis_prefix));
        let states = self.catalog.iter_states().map(|state| (state.get_epoch(), state.get_name().value.genesis_prefix));
        let writers = BTreeSet::from_iter(packs.chain(states));
        if writers.iter().any(|&(_, genesis_prefix)| genesis_prefix != self.genesis_prefix) {
            return Err(self.catalog.report_other_history());
        }
        match writers.last().filter(|(epoch, _)| *epoch > self.epoch) {
            Some(&(epoch, _)) => {
                Err(OffsiteError::LaterEpoch { url: self.catalog.bucket.url.clone(), epoch: epoch.into() })
            }
            None => Ok(()),
        }
    }

    fn identify_destination(&self) -> Result<Option<Destination>> {
        identify_destination(&self.catalog.bucket, &self.data_directory, self.trigger)
    }

    /// Must follow the claim of the epoch, which stops earlier ones from deleting the stripes that it finds.
    pub fn list_stripes(&mut self) -> Result<()> {
        self.stored_stripes = self.catalog.bucket.list_stripes()?;
        Ok(())
    }

    pub fn list_stored_stripes(&self) -> BTreeSet<Hash> {
        self.stored_stripes.keys().copied().collect()
    }

    pub fn count_stripes(&self) -> usize {
        self.stored_stripes.len()
    }

    pub fn has_all_stripes(&self, state: &State) -> bool {
        state.file.summary.stripes.required.iter().all(|hash| self.stored_stripes.contains_key(hash))
    }

    /// Forgets the stripes whose size in the bucket differs from that in `source`, so that they are uploaded again.
    pub fn forget_truncated_stripes(&mut self, source: &StripeFiles) {
        self.stored_stripes.retain(|&hash, size| !source.read_metadata(hash).is_ok_and(|local| local.len() > *size));
    }

    /// Returns the hash and size of each stripe of `state` that the bucket lacks, except optional ones that `source` lacks.
    pub fn list_missing_stripes(&self, state: &State, source: &StripeFiles) -> Vec<(Hash, u64)> {
        let find_size = |hash| {
            let size = source.read_metadata(hash).ok().map(|metadata| metadata.len());
            Some((hash, size.or(state.file.summary.stripes.required.contains(&hash).then_some(0))?))
        };
        let hashes = list_retained_stripes([&state.file.summary]).into_iter();
        hashes.filter(|hash| !self.stored_stripes.contains_key(hash)).filter_map(find_size).collect()
    }

    /// Those that succeed count as stored, also if others fail.
    pub fn write_stripes(&mut self, stripes: Vec<(Hash, Bytes)>) -> Result<()> {
        self.identify_destination()?;
        let objects = stripes.iter().map(|(hash, stripe)| (format_stripe_name(*hash), stripe.clone())).collect();
        let results = self.catalog.bucket.write_objects(objects);
        for ((hash, stripe), _) in stripes.iter().zip(&results).filter(|(_, result)| result.is_ok()) {
            self.stored_stripes.insert(*hash, stripe.len() as u64);
            self.written_bytes += stripe.len() as u64;
        }
        results.into_iter().collect()
    }

    pub fn has_stripe(&self, hash: Hash) -> bool {
        self.stored_stripes.contains_key(&hash)
    }

    /// Adds `state`, whose stripes are stored, unless the bucket has it. `contents` is its signed form.
    pub fn write_state(&mut self, state: &State, contents: Bytes) -> Result<()> {
        // An earlier epoch may have added packs since, which only a whole listing shows.
        self.catalog.forget_packs();
        self.refresh()?;
        let name = state.get_name();
        if !self.catalog.iter_states().any(|stored| stored.get_name() == name) {
            self.catalog.bucket.write_object((name.format_object_name(), contents.clone()))?;
            self.catalog.insert_state(name, &contents)?;
            self.written_bytes += contents.len() as u64;
        }
        self.identify_destination()?.iter().for_each(|destination| destination.record_use(&self.data_directory));
        Ok(())
    }

    /// Deletes what `state` supersedes, and those of `older_stripes` that no state lists. Those must have been stored
    /// before `state` was the server's newest, because another process may be uploading a later one. `content` has the
    /// stripes that the batches after `state` name.
    ///
    /// Returns the number of states from before a forced recovery that remain.
    pub fn delete_obsolete_objects(
        &mut self,
        state: &State,
        older_stripes: &BTreeSet<Hash>,
        content: &BTreeSet<Hash>,
    ) -> Result<usize> {
        self.refresh()?;
        let (names, obsolete_states) = self.catalog.take_obsolete_objects(state);
        // The stripes follow their states, so that every state in the bucket stays whole.
        self.catalog.bucket.delete_objects(names)?;
        let is_earlier = |other: &&State| other.get_epoch().branch() != self.epoch.branch();
        let earlier_state_count = self.catalog.iter_states().filter(is_earlier).count();
        let mut unused = list_retained_stripes(obsolete_states.iter().map(|state| &state.file.summary));
        // The packs of any other state may name a stripe that no state lists.
        if self.catalog.iter_states().count() == 1 {
            unused.extend(older_stripes);
        }
        let retained =
            list_retained_stripes(self.catalog.iter_states().chain([state]).map(|state| &state.file.summary));
        unused.retain(|hash| !retained.contains(hash) && !content.contains(hash));
        if !unused.is_empty() {
            self.read_pack_contents(state)?;
            self.pack_contents.values().flatten().for_each(|hash| _ = unused.remove(hash));
        }
        self.stored_stripes.retain(|hash, _| !unused.contains(hash));
        self.catalog.bucket.delete_objects(unused.into_iter().map(format_stripe_name).collect())?;
        record_old_states(&self.data_directory, self.catalog.bucket.url.to_string().into(), earlier_state_count > 0);
        Ok(earlier_state_count)
    }

    /// Updates `pack_contents` for the states other than `newest`. It downloads each intact pack once.
    fn read_pack_contents(&mut self, newest: &State) -> Result<()> {
        let others = self.catalog.iter_states().filter(|state| state.get_name() != newest.get_name());
        let follow_state = |state: &State| self.catalog.follow_log(state.get_epoch().branch(), state.sealed).0;
        let mut names = BTreeSet::from_iter(others.flat_map(follow_state));
        self.pack_contents.retain(|name, _| names.remove(name));
        for name in names {
            if let Some(pack) = self.catalog.read_packs(&[name])?.pop().flatten() {
                self.pack_contents.insert(name, pack.content.into_keys().collect());
            }
        }
        Ok(())
    }
}

/// Fails if `bucket` is a directory whose disk is not mounted, because a write would create it on another disk.
pub(super) fn identify_destination(
    bucket: &Bucket,
    data_directory: &Path,
    trigger: Trigger,
) -> Result<Option<Destination>> {
    let BucketUrl::File(path) = &bucket.url else { return Ok(None) };
    Ok(Some(Destination::identify_directory(data_directory, path, trigger, false)?))
}

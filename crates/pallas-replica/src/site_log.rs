//! Restores the saved log of one site from its bucket into a record store, which evaluates the writes as the server's did.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::{Credential, files};
use pallas_server::copy::offsite::{Bucket, BucketUrl, Catalog, OffsiteError, PackName};
use pallas_server::store::{PageCaches, RecordStore, SegmentListing};
use pallas_server_core::local_copy::LocalManifest;
use pallas_server_core::{EncryptedBatch, LogBuilder};
use pallas_wire::content::ContentChunk;
use pallas_wire::ids::BranchId;
use pallas_wire::register::RegisterValue;
use pallas_wire::write::AdmittedWrite;
use parking_lot::Mutex;
use rayon::prelude::*;

/// The store keeps its tail in memory.
const MAX_TAIL_ENTRY_COUNT: u64 = 20_000;
const MAX_TAIL_BYTES: usize = 8 << 20;
const MAX_STEP_PACK_COUNT: usize = 32;

/// A state of the bucket whose stripes the store has ingested.
struct Base {
    value: Arc<RegisterValue>,
    segments: Vec<SegmentListing>,
}

pub struct SiteLog {
    catalog: Catalog,
    keyring: Keyring,
    pub store: Arc<RecordStore>,
    /// The installed state. Its segments are followed by those that were sealed here.
    base: Option<Base>,
    /// Ingests a newer state, so that a merge at the site does not delay the packs.
    ingestion: Option<JoinHandle<Result<Base>>>,
    /// The pages of the last manifest.
    pages: Arc<Mutex<HashMap<Hash, Bytes>>>,
    /// Ends where the store does.
    log: LogBuilder,
    /// The size of the writes since the last seal here.
    tail_bytes: usize,
    _lock: File,
}

impl SiteLog {
    pub fn open(url: &BucketUrl, credential: &Credential, directory: &Path, caches: Arc<PageCaches>) -> Result<Self> {
        let (bucket, keyring) = (Bucket::open(url)?, credential.create_keyring()?);
        files::create_private_directory(directory)?;
        let lock = File::open(directory)?;
        lock.try_lock().ok().with_context(|| format!("another follower is using {}", directory.display()))?;
        let store = Arc::new(RecordStore::open_with_caches(directory, &keyring, caches)?);
        store.allow_pending_attachments();
        let source = bucket.clone();
        store.set_stripe_source(move |hash| source.read_stripe(hash).ok()?);
        let (catalog, (base, ingestion, pages, log)) =
            (Catalog::new(bucket, Some(credential.site().clone())), Default::default());
        Ok(Self { catalog, keyring, store, base, ingestion, pages, log, tail_bytes: 0, _lock: lock })
    }

    pub fn refresh_catalog(&mut self) -> Result<(), OffsiteError> {
        self.catalog.refresh().map(drop)
    }

    /// Returns the value that the log continues, once one is installed.
    pub fn get_value(&self) -> Option<&RegisterValue> {
        self.base.as_ref().map(|base| &*base.value)
    }

    fn get_branch(&self) -> Option<BranchId> {
        Some(self.get_value()?.version().epoch.branch())
    }

    /// Returns the last position that the site has reported as saved.
    pub fn find_saved_position(&self) -> Option<WritePosition> {
        Some(self.catalog.find_saved_offset(self.get_branch()?).write.max(self.store.get_position()))
    }

    /// Returns the last time, in seconds since 1970, at which the site had saved nothing that the store lacks.
    pub fn find_report_time(&self) -> Option<u64> {
        self.catalog.find_report_time(self.get_branch()?, self.log.end().into())
    }

    pub fn require_saved_writes(&self) -> Result<()> {
        let (saved, end) = (self.find_saved_position().unwrap_or_default(), self.store.get_position());
        ensure!(
            saved <= end,
            "the site has saved position {}, but its bucket has the log only up to {}",
            saved.0,
            end.0
        );
        Ok(())
    }

    /// Adds some of what the bucket has to the store, and returns whether it has more.
    pub fn advance(&mut self) -> Result<bool> {
        // Only a whole listing shows the packs that a state has replaced, and a late one that closes a gap.
        let has_gap = self.get_branch().is_some_and(|branch| {
            self.catalog.follow_log(branch, self.log.end().into()).1 < self.catalog.find_saved_offset(branch)
        });
        if self.catalog.refresh()? || has_gap {
            self.catalog.reload()?;
        }
        let result = self.update_base().and_then(|()| self.apply_packs());
        // The server deletes objects once it has added a newer state.
        if result.is_err() && self.catalog.reload()? {
            return Ok(true);
        }
        result
    }

    fn update_base(&mut self) -> Result<()> {
        let state = self.catalog.get_newest_state()?;
        let value = state.decrypt(&self.keyring).map(|local| local.value);
        self.require_keys()?;
        let value = value.context("the credential does not decrypt the bucket")?;
        // The packs lead from the store's end to the new state, unless the site has imported, or has left a gap.
        let is_continued = self.get_value().is_some_and(|old| describe_lineage(old) == describe_lineage(&value))
            && self.catalog.follow_log(state.get_epoch().branch(), self.log.end().into()).1 >= state.sealed;
        loop {
            if let Some(thread) = self.ingestion.take_if(|thread| thread.is_finished() || !is_continued) {
                self.install_base(thread.join().expect("a panic ends the process")?)?;
            }
            if self.ingestion.is_some() || self.get_value().is_some_and(|old| old.version() == value.version()) {
                return Ok(());
            }
            let (bucket, keyring, store) = (self.catalog.bucket.clone(), self.keyring.clone(), self.store.clone());
            let (value, pages) = (value.clone(), self.pages.clone());
            self.ingestion = Some(std::thread::spawn(move || ingest_state(&bucket, &keyring, &store, value, &pages)));
        }
    }

    fn require_keys(&self) -> Result<()> {
        let Some(key_id) = self.keyring.find_missing_key() else { return Ok(()) };
        bail!(
            "the site now encrypts under key {key_id}, whose rekey order does not list the credential; issue a new one"
        )
    }

    fn install_base(&mut self, base: Base) -> Result<()> {
        let (sealed, previous) = (base.value.archive.sealed, self.base.take());
        let is_same_log =
            previous.is_some_and(|previous| describe_lineage(&previous.value) == describe_lineage(&base.value));
        if !is_same_log {
            self.store.uninstall_segments()?;
        }
        self.store.install_segments(&base.segments)?;
        if !is_same_log || self.store.get_position() != self.log.end().write || self.log.end().batch < sealed.batch {
            self.store.discard_tail()?;
            self.log = LogBuilder::new(sealed);
        }
        self.base = Some(base);
        self.remove_unused_stripes()
    }

    /// Returns whether more packs follow.
    fn apply_packs(&mut self) -> Result<bool> {
        let Some(branch) = self.get_branch() else { return Ok(false) };
        let (names, _) = self.catalog.follow_log(branch, self.log.end().into());
        let step_names = &names[..names.len().min(MAX_STEP_PACK_COUNT)];
        for (name, pack) in step_names.iter().zip(self.catalog.read_packs(step_names)?) {
            let pack =
                pack.with_context(|| format!("pack {name} of {} is missing or damaged", self.catalog.bucket.url))?;
            self.keyring.open_orders(&pack.rekey_orders);
            self.require_keys()?;
            // A failure may leave the store behind the log, so both start again from the state.
            self.apply_pack(name, pack.split_batches(&self.keyring)?).inspect_err(|_| self.base = None)?;
        }
        Ok(names.len() > step_names.len())
    }

    fn apply_pack(&mut self, name: &PackName, ciphertexts: Vec<Bytes>) -> Result<()> {
        let (mut writes, start) = (Vec::new(), self.log.end());
        for ciphertext in ciphertexts.into_iter().skip((start.batch.0 - name.start.batch.0) as usize) {
            let encrypted = EncryptedBatch::decrypt(&self.keyring, ciphertext)?;
            ensure!(
                encrypted.batch.previous_hash == self.log.end().batch_hash,
                "pack {} does not continue the log",
                name
            );
            writes.extend(self.log.append_batch(encrypted).writes);
        }
        ensure!(self.log.end().write == name.end.write, "pack {} ends at another position", name);
        writes.iter_mut().for_each(replace_content);
        self.store.apply(WritePosition(start.write.0 + 1), &writes)?;
        self.tail_bytes += writes.iter().map(|admitted| admitted.write.size_bytes()).sum::<usize>();
        self.seal_long_tail()
    }

    /// Bounds the memory. A new segment absorbs the smaller ones that were sealed here, so their number stays logarithmic.
    fn seal_long_tail(&mut self) -> Result<()> {
        let (mut sealed, last_position) = (self.store.get_sealed_position(), self.store.get_position());
        let is_long = last_position.0 - sealed.0 > MAX_TAIL_ENTRY_COUNT || self.tail_bytes > MAX_TAIL_BYTES;
        let Some(base) = self.base.as_mut().filter(|_| is_long && last_position > sealed) else { return Ok(()) };
        while sealed > base.value.archive.sealed.write {
            let start = base.segments.iter().nth_back(1).map(|segment| segment.last_position).unwrap_or_default();
            if sealed.0 - start.0 > last_position.0 - sealed.0 {
                break;
            }
            base.segments.pop();
            sealed = start;
        }
        let built = self.store.build_segment(WritePosition(sealed.0 + 1)..=last_position, &|_, _| Ok(()))?;
        let stripes = built.stripes.iter().map(|stripe| stripe.hash).collect();
        base.segments.push(SegmentListing { last_position, stripes, has_gaps: false });
        self.store.install_segments(&base.segments)?;
        // This drops the cached states of records.
        self.store.discard_tail()?;
        self.tail_bytes = 0;
        self.remove_unused_stripes()
    }

    /// Erased values leave this disk with their stripes.
    fn remove_unused_stripes(&self) -> Result<()> {
        let Some(base) = self.base.as_ref().filter(|_| self.ingestion.is_none()) else { return Ok(()) };
        let retained = HashSet::from_iter(base.segments.iter().flat_map(|segment| segment.stripes.iter().copied()));
        Ok(self.store.retain_stripes(&retained)?)
    }
}

/// Gives a chunk of an attachment zeros instead of its stripe. The outcome of its write depends only on its size.
fn replace_content(admitted: &mut AdmittedWrite) {
    if let Some((reference, id)) = admitted.content.take().zip(admitted.write.find_missing_content()) {
        let chunk = ContentChunk { id: id.to_owned(), value: vec![0; reference.chunk_bytes as usize].into() };
        admitted.write.restore_content(&[chunk]);
    }
}

/// Two values with the same description have the same entry at each position that both have.
pub fn describe_lineage(value: &RegisterValue) -> String {
    let gap_count: usize = value.loss_reports.iter().map(|report| report.incomplete_ranges.len()).sum();
    format!("{}/{}/{gap_count}", value.membership.genesis, value.version().epoch.branch())
}

/// Downloads the stripes of the records of `value` that `store` lacks.
fn ingest_state(
    bucket: &Bucket,
    keyring: &Keyring,
    store: &RecordStore,
    value: Arc<RegisterValue>,
    pages: &Mutex<HashMap<Hash, Bytes>>,
) -> Result<Base> {
    let report_loss = |hash: Hash| anyhow::anyhow!("stripe {hash} of {} is missing or damaged", bucket.url);
    let Some(root) = value.archive.manifest.as_ref().map(|root| root.hash()) else {
        return Ok(Base { value, segments: Vec::new() });
    };
    let (previous_pages, failure) = (std::mem::take(&mut *pages.lock()), Mutex::new(None));
    let read_page = |hash| {
        let download = || bucket.read_stripe(hash).map_err(|error| *failure.lock() = Some(error)).ok()?;
        let page = previous_pages.get(&hash).cloned().or_else(download)?;
        pages.lock().insert(hash, page.clone());
        Some(page)
    };
    let manifest = LocalManifest::read_with(keyring, root, read_page, |_| true);
    failure.into_inner().map_or(Ok(()), Err)?;
    let LocalManifest { segments, unreadable_stripes, attachment_stripes } =
        manifest.ok_or_else(|| report_loss(root))?;
    unreadable_stripes.first().map_or(Ok(()), |&hash| Err(report_loss(hash)))?;
    let hashes = segments.iter().flat_map(|segment| &segment.stripes).copied();
    let missing = Vec::from_iter(hashes.filter(|&hash| !attachment_stripes.contains(&hash) && !store.has_stripe(hash)));
    bucket.visit_stripes(&missing, |stripes| {
        stripes
            .into_par_iter()
            .try_for_each(|(hash, stripe)| anyhow::Ok(store.ingest_stripe(&stripe.ok_or_else(|| report_loss(hash))?)?))
    })?;
    Ok(Base { value, segments })
}

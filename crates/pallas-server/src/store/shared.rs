//! The state that the store's callers and its maintenance thread share, and the repair of damaged files.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::stripe::verify_stripe;
use parking_lot::{Condvar, Mutex, RwLock};

use super::dictionary::DictionaryPart;
use super::error::{MissingData, Result, StoreError};
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::ingest::{BlockForm, Ingester};
use super::view::View;

pub(super) type StripeSource = Box<dyn Fn(Hash) -> Option<Bytes> + Send + Sync>;

pub(super) struct SharedState {
    pub files: FileSet,
    pub ingester: Ingester,
    /// Held from reading the current view to publishing its successor.
    pub writer_lock: Mutex<()>,
    /// Held while the list of segments changes. It is taken before `writer_lock`.
    pub install_lock: Mutex<()>,
    view: Mutex<Arc<View>>,
    /// Signals that the view has changed, or that one of its segments has a new index.
    view_changed: Condvar,
    pub writes_outlines: AtomicBool,
    pub stripe_source: RwLock<Option<StripeSource>>,
}

impl SharedState {
    pub fn new(files: FileSet) -> Self {
        Self {
            files,
            ingester: Ingester::default(),
            writer_lock: Mutex::default(),
            install_lock: Mutex::default(),
            view: Mutex::default(),
            view_changed: Condvar::new(),
            writes_outlines: AtomicBool::new(false),
            stripe_source: RwLock::default(),
        }
    }

    pub fn get_view(&self) -> Arc<View> {
        self.view.lock().clone()
    }

    /// Returns the previous view. Freeing a long tail takes time, so the caller drops it outside its own locks.
    pub fn publish_view(&self, view: View) -> Arc<View> {
        let previous = std::mem::replace(&mut *self.view.lock(), Arc::new(view));
        self.view_changed.notify_all();
        previous
    }

    pub fn notify_index_built(&self) {
        let _view = self.view.lock();
        self.view_changed.notify_all();
    }

    /// Returns the current view once `is_ready` holds for it, or after `timeout`.
    pub fn wait_for_view(&self, is_ready: impl Fn(&View) -> bool, timeout: std::time::Duration) -> Arc<View> {
        let mut view = self.view.lock();
        self.view_changed.wait_while_for(&mut view, |view| !is_ready(view), timeout);
        view.clone()
    }

    /// Runs `operation`, and again after each damaged file that could be repaired.
    pub fn run_with_repair<T>(&self, mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        self.retry_after_repairs(&mut HashSet::new(), &mut operation)
    }

    /// Repairs no file twice, so it ends on a disk that loses every write too.
    fn retry_after_repairs<T>(
        &self,
        repaired_files: &mut HashSet<FileName>,
        operation: &mut dyn FnMut() -> Result<T>,
    ) -> Result<T> {
        loop {
            match operation() {
                Err(StoreError::Damaged { file })
                    if repaired_files.insert(file) && self.repair_file(file, repaired_files)? => {}
                // A deferred stripe may have arrived, and its file been damaged since.
                Err(StoreError::Pending(MissingData { hash, section: None }))
                    if let file = (FileName { kind: FileKind::Value, id: hash })
                        && !self.files.remote.has_block(hash)
                        && repaired_files.insert(file)
                        && let Some(stripe) = self.load_stripe(file) =>
                {
                    self.reingest_stripe(file, &stripe)?;
                    self.files.caches.clear();
                }
                result => return result,
            }
        }
    }

    /// Ingests `stripe` again. It fails instead of deferring a block whose dictionary has lost a part.
    fn reingest_stripe(&self, file: FileName, stripe: &[u8]) -> Result<()> {
        let view = self.get_view();
        let owners = view.segments.iter().filter(|segment| segment.list_blocks().any(|block| block.file.name == file));
        for part in owners.flat_map(|segment| &segment.dictionary_parts) {
            DictionaryPart::open(&self.files, part.file.name.id)?;
        }
        let form = if file.kind == FileKind::CompactBlock { BlockForm::Compact } else { BlockForm::Decoded };
        self.ingester.ingest_stripe(&self.files, stripe, form)
    }

    /// Returns the local stripe from which `file` is computed, if it is intact.
    pub fn load_stripe(&self, file: FileName) -> Option<Bytes> {
        let read_stripe = || self.stripe_source.read().as_ref().and_then(|source| source(file.id));
        verify_stripe(file.id, FileKind::STRIPE_KINDS.contains(&file.kind).then(read_stripe)??)
    }

    /// Deletes `file`, and returns whether it is or will be recomputed.
    fn repair_file(&self, file: FileName, repaired_files: &mut HashSet<FileName>) -> Result<bool> {
        tracing::warn!(%file, "a file of the record store is damaged");
        let stripe = self.load_stripe(file);
        match &stripe {
            Some(stripe) => self.retry_after_repairs(repaired_files, &mut || self.reingest_stripe(file, stripe))?,
            None => self.files.remove_file(file)?,
        }
        // A file that another build wrote may have had its pages at other offsets than its replacement.
        self.files.caches.clear();
        for segment in self.get_view().segments.iter() {
            segment.indexes.lock().retain(|_, runs| runs.iter().all(|run| !run.is_in_file(file)));
        }
        Ok(stripe.is_some() || file.kind == FileKind::Index)
    }
}

//! The state that the store's callers and its maintenance thread share, and the repair of damaged files.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use parking_lot::{Condvar, Mutex, RwLock};

use super::block::Block;
use super::error::{Result, StoreError};
use super::files::{FileKind, FileName, FileSet};
use super::stripe::decode_stripe;
use super::view::View;

pub(super) type StripeSource = Box<dyn Fn(Hash) -> Option<Bytes> + Send + Sync>;

pub(super) struct SharedState {
    pub files: FileSet,
    view: Mutex<Arc<View>>,
    /// Signals that the view has changed, or that one of its segments has a new index.
    view_changed: Condvar,
    pub stripe_source: RwLock<Option<StripeSource>>,
}

impl SharedState {
    pub fn new(files: FileSet) -> Self {
        Self { files, view: Mutex::default(), view_changed: Condvar::new(), stripe_source: RwLock::default() }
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

    pub fn ingest_stripe(&self, stripe: &[u8]) -> Result<()> {
        let name = FileName { kind: FileKind::Block, id: Hash::compute(stripe) };
        Block::create(&self.files, name, &decode_stripe(&self.files.data_key, stripe)?, stripe.len()).map(drop)
    }

    /// Runs `operation`, and again after each damaged file that could be repaired.
    pub fn run_with_repair<T>(&self, mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        let mut repaired_files = HashSet::new();
        loop {
            match operation() {
                Err(StoreError::Damaged { file }) if repaired_files.insert(file) && self.repair_file(file)? => {}
                result => return result,
            }
        }
    }

    /// Deletes `file`, and returns whether it is or will be recomputed.
    fn repair_file(&self, file: FileName) -> Result<bool> {
        tracing::warn!(%file, "a file of the record store is damaged");
        let load_stripe = || self.stripe_source.read().as_ref().and_then(|source| source(file.id));
        let stripe = (file.kind == FileKind::Block).then(load_stripe).flatten();
        let stripe = stripe.filter(|stripe| Hash::compute(stripe) == file.id);
        match &stripe {
            Some(stripe) => self.ingest_stripe(stripe)?,
            None => self.files.remove_file(file)?,
        }
        // A file that another build wrote may have had its pages at other offsets than its replacement.
        self.files.caches.clear();
        for segment in self.get_view().segments.iter() {
            segment.indexes.lock().retain(|_, runs| runs.iter().all(|run| run.file.name != file));
        }
        Ok(stripe.is_some() || file.kind == FileKind::Index)
    }
}

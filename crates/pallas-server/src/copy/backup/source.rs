//! What a backup needs from a running server.

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_server_core::Event;
use pallas_server_core::archive::ArchiveEvent;
use pallas_wire::erasure::ErasureReason;
use tokio::runtime::Handle;

use crate::copy::{CopyError, CopySnapshot, CopyWriter};
use crate::handle::ServerHandle;
use crate::store::RecordStore;

#[derive(Clone)]
pub(crate) struct BackupSource {
    pub(super) copy: CopyWriter,
    store: Arc<RecordStore>,
    pub(super) server: ServerHandle,
    pub(super) runtime: Handle,
}

impl BackupSource {
    /// Must be called within the server's runtime.
    pub fn new(copy: CopyWriter, store: Arc<RecordStore>, server: ServerHandle) -> Self {
        Self { copy, store, server, runtime: Handle::current() }
    }

    /// Has the server pull `damaged_stripes` from the devices again, and returns a snapshot without waiting for them.
    pub fn take_snapshot(&self, damaged_stripes: BTreeSet<Hash>) -> Result<CopySnapshot, CopyError> {
        let is_restored = self.runtime.block_on(self.server.call(move |server, now| {
            for hash in damaged_stripes {
                server.handle(now, Event::Archive(ArchiveEvent::StripeNeeded(hash)));
            }
            server.get_restored_epoch().is_some()
        }));
        // In this order, the snapshot reflects at least the erasures of the digest.
        let erasure_digest = if matches!(is_restored, Ok(true)) { self.compute_erasure_digest() } else { None };
        Ok(CopySnapshot { erasure_digest, ..self.copy.take_snapshot()? })
    }

    /// The digest changes when an ordered erasure is logged, and again when the server's stripes have been rewritten.
    fn compute_erasure_digest(&self) -> Option<Hash> {
        let erasures = self.store.list_erasures().ok()?.into_iter();
        let ordered = erasures.filter(|erasure| erasure.marker.reason != ErasureReason::AbandonedUploads);
        let states = Vec::from_iter(ordered.map(|erasure| (erasure.key, erasure.version, erasure.marker.is_complete)));
        Some(Hash::compute(&postcard::to_stdvec(&states).ok()?))
    }
}

//! What a backup needs from a running server.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_net::Credential;
use pallas_server_core::archive::ArchiveEvent;
use pallas_server_core::local_copy::LocalManifest;
use pallas_server_core::{Event, Server};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::ErasureReason;
use pallas_wire::register::RegisterValue;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::destination::{inherit_destinations, list_destinations};
use crate::archive::StripeFiles;
use crate::copy::offsite::OffsiteUpdate;
use crate::copy::{CopyError, CopySnapshot, CopyWriter};
use crate::handle::{ServerHandle, ServerStopped};
use crate::runtime::genesis_file::is_first_server;
use crate::store::{LoggedErasure, RecordStore};

#[derive(Clone)]
pub(crate) struct BackupSource {
    pub(in crate::copy) copy: CopyWriter,
    pub credential: Arc<Credential>,
    store: Arc<RecordStore>,
    pub(super) server: ServerHandle,
    pub(super) runtime: Handle,
    /// The root of the last manifest whose erasures were read, and their digest.
    sealed_digest: Arc<Mutex<Option<(Hash, Hash)>>>,
}

impl BackupSource {
    /// Must be called within the server's runtime.
    pub fn new(copy: CopyWriter, store: Arc<RecordStore>, server: ServerHandle, credential: Arc<Credential>) -> Self {
        Self { copy, credential, store, server, runtime: Handle::current(), sealed_digest: Arc::default() }
    }

    /// Has the server pull `damaged_stripes` from the devices again, and returns a snapshot without waiting for them.
    pub fn take_snapshot(&self, damaged_stripes: BTreeSet<Hash>) -> Result<CopySnapshot, CopyError> {
        self.request_stripes(damaged_stripes);
        let is_restored = self.call_server(|server| server.get_restored_epoch().is_some()) == Some(true);
        // In this order, the snapshot reflects at least the erasures of the digest.
        let erasure_digest = if is_restored { self.compute_erasure_digest() } else { None };
        let snapshot = self.copy.take_snapshot()?;
        let erasure_digest = erasure_digest.or_else(|| self.compute_sealed_digest(&snapshot));
        // The writer checks its destination next. A server that has stopped has nothing to add.
        let _ = self.runtime.block_on(exchange_destinations(&self.server, &self.copy.data_directory));
        let value = self.runtime.block_on(self.server.call(|server, _| server.get_followed_value())).ok().flatten();
        let lacks_site_destinations = !is_first_server(&self.copy.data_directory)
            && value.is_none_or(|value| value.membership.format_level < FormatLevel::V0_4);
        Ok(CopySnapshot { erasure_digest, lacks_site_destinations, ..snapshot })
    }

    /// As [`Self::take_snapshot`], for an off-site backup.
    pub fn create_offsite_update(&self, damaged_stripes: BTreeSet<Hash>) -> Result<OffsiteUpdate, CopyError> {
        let saved = self.call_server(|server| server.get_saved_point()).flatten();
        let keys = (&*self.credential, &self.copy.keyring);
        OffsiteUpdate::create(&self.take_snapshot(damaged_stripes)?, &self.copy.data_directory, keys, saved)
    }

    /// Has the server pull `hashes` from the devices again, and does not wait for them.
    pub fn request_stripes(&self, hashes: BTreeSet<Hash>) {
        let _ = self.runtime.block_on(self.server.call(move |server, now| {
            hashes.into_iter().for_each(|hash| server.handle(now, Event::Archive(ArchiveEvent::StripeNeeded(hash))));
        }));
    }

    /// Returns `None` if the server has stopped.
    pub fn call_server<T: Send + 'static>(&self, function: impl FnOnce(&Server) -> T + Send + 'static) -> Option<T> {
        self.runtime.block_on(self.server.call(|server, _| function(server))).ok()
    }

    /// The server must have restored its epoch.
    pub fn compute_erasure_digest(&self) -> Option<Hash> {
        compute_erasure_digest(self.store.list_erasures().ok()?)
    }

    /// Reads the pages of the manifest of `value`, and no other stripe.
    pub fn read_manifest(&self, value: &RegisterValue) -> Option<LocalManifest> {
        let (stripes, root) = (StripeFiles::open_seed(&self.copy.data_directory), value.archive.manifest.as_ref()?);
        LocalManifest::read_with(&self.copy.keyring, root.hash(), |hash| stripes.read_verified_stripe(hash), |_| true)
    }

    /// A standby has ingested the stripes of `snapshot`, but has installed none.
    fn compute_sealed_digest(&self, snapshot: &CopySnapshot) -> Option<Hash> {
        let CopyWriter { data_directory, keyring, .. } = &self.copy;
        let local = snapshot.find_newest_complete_value(data_directory).ok()?.decrypt(keyring)?;
        let Some(root) = &local.value.archive.manifest else { return compute_erasure_digest(Vec::new()) };
        let mut cached = self.sealed_digest.lock();
        if cached.is_none_or(|(cached_root, _)| cached_root != root.hash()) {
            let segments =
                self.read_manifest(&local.value).filter(|manifest| manifest.unreadable_stripes.is_empty())?.segments;
            *cached = Some((root.hash(), compute_erasure_digest(self.store.list_sealed_erasures(&segments).ok()?)?));
        }
        cached.map(|(_, digest)| digest)
    }
}

/// Tells the site which backups of `data_directory` belong on separate disks, and learns those of earlier servers.
pub(super) async fn exchange_destinations(server: &ServerHandle, data_directory: &Path) -> Result<(), ServerStopped> {
    let own = list_destinations(data_directory);
    inherit_destinations(data_directory, server.call(move |server, _| server.update_backup_paths(&own)).await?);
    Ok(())
}

/// The digest changes when an ordered erasure is logged, and again when the server's stripes have been rewritten.
fn compute_erasure_digest(erasures: Vec<LoggedErasure>) -> Option<Hash> {
    let ordered = erasures.into_iter().filter(|erasure| erasure.marker.reason != ErasureReason::AbandonedUploads);
    let states = Vec::from_iter(ordered.map(|erasure| (erasure.key, erasure.version, erasure.marker.is_complete)));
    Some(Hash::compute(&postcard::to_stdvec(&states).ok()?))
}

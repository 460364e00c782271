//! Backups of a server's disk, and their use as a seed directory.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, WriteId};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_server_core::archive::ArchiveEvent;
use pallas_server_core::archive::memory_workspace::MemoryWorkspace;
use pallas_server_core::archive::worker::WorkspaceIo;
use pallas_server_core::local_copy::{LocalManifest, LocalValue, list_retained_stripes};
use pallas_server_core::{EncryptedBatch, Event, LocalTail};
use pallas_wire::stripe::verify_stripe;

use super::ServerDisk;
use super::disk::StoredBatch;
use crate::action::ServerTask;
use crate::environment::Situation;
use crate::violation::Check;
use crate::world::World;

#[derive(Clone)]
pub(crate) struct SiteBackup {
    pub value: LocalValue,
    keyring: Keyring,
    stripes: BTreeMap<Hash, Bytes>,
    batches: Vec<StoredBatch>,
    /// The writes that the server had saved.
    pub saved_writes: Vec<WriteId>,
}

impl SiteBackup {
    pub(super) fn seed_disk(&self, disk: &mut ServerDisk) {
        disk.files.stripes.extend(self.stripes.clone());
        disk.batches.extend(self.batches.iter().cloned());
    }

    fn read_tail(&self) -> LocalTail {
        LocalTail::read(&self.keyring, &self.value.value, self.batches.iter().map(|batch| batch.ciphertext.clone()))
    }

    /// Returns the writes of an offline export, or `None` if it fails.
    fn export_writes(&self) -> Option<Vec<WriteId>> {
        let mut workspace = MemoryWorkspace::<LogEntry>::new(Default::default(), 1);
        workspace.keyring = self.keyring.clone();
        if let Some(root) = &self.value.value.archive.manifest {
            let manifest = LocalManifest::read(&self.keyring, root.hash(), |hash| self.stripes.get(&hash).cloned())?;
            for hash in manifest.segments.iter().flat_map(|segment| &segment.stripes) {
                workspace.ingest_stripe(*hash, &self.stripes[hash]).ok()?;
            }
            workspace.install_segments(&manifest.segments).ok()?;
        }
        let mut write_ids = list_write_ids(&workspace.log);
        write_ids.extend(self.read_tail().writes.iter().map(|admitted| admitted.write.id));
        Some(write_ids)
    }
}

/// Returns the stripes that the intact ones of `batches` name (rule A2).
pub(super) fn list_content_stripes(keyring: &Keyring, batches: &[StoredBatch]) -> BTreeSet<Hash> {
    let decrypted = batches.iter().filter_map(|batch| EncryptedBatch::decrypt(keyring, batch.ciphertext.clone()).ok());
    decrypted.flat_map(|encrypted| Vec::from_iter(encrypted.batch.iter_content_stripes())).collect()
}

fn list_write_ids(log: &[LogEntry]) -> Vec<WriteId> {
    log.chunk_by(|left, right| left.write_id == right.write_id).map(|entries| entries[0].write_id).collect()
}

impl World {
    /// Replaces [`Self::backup`] with one of the server at `index`, and requires that it has every saved write. As in the
    /// product, it fails while the server's disk is incomplete or damaged.
    pub fn back_up_server(&mut self, index: usize) -> Option<()> {
        let (disk, process) = (&self.servers[index].disk, self.servers[index].process.as_ref()?);
        let epoch = process.machine.get_restored_epoch()?;
        let status = process.machine.get_status(process.clock.get_local_time(self.environment.now));
        // The product's snapshot waits until the newest value is stored.
        let value = disk.values.iter().max_by_key(|local| local.summary.version).filter(|local| {
            let summary = &local.summary;
            summary.is_complete && summary.version.epoch == epoch && summary.sealed_position == status.sealed_position
        })?;
        let read_stripe = |hash| Some((hash, verify_stripe(hash, disk.files.stripes.get(&hash)?.clone())?));
        let backup = SiteBackup {
            value: value.clone(),
            keyring: self.environment.keyring.clone(),
            stripes: (&list_retained_stripes([&value.summary])
                | &list_content_stripes(&self.environment.keyring, &disk.batches))
                .into_iter()
                .filter_map(read_stripe)
                .collect(),
            batches: disk.batches.iter().filter(|batch| batch.is_synced).cloned().collect(),
            saved_writes: list_write_ids(&process.workers.live.log),
        };
        let mut damaged_stripes = value.summary.stripes.required.clone();
        damaged_stripes.extend(backup.read_tail().writes.iter().filter_map(|admitted| admitted.get_content_stripe()));
        damaged_stripes.retain(|hash| !backup.stripes.contains_key(hash));
        for &hash in &damaged_stripes {
            self.environment.record_situation(Situation::BackupFoundDamagedStripe);
            let event = Event::Archive(ArchiveEvent::StripeNeeded(hash));
            self.schedule_server_task(index, Default::default(), ServerTask::Complete(event));
        }
        (damaged_stripes.is_empty() && !backup.read_tail().is_truncated).then_some(())?;
        let is_complete = backup.export_writes().is_some_and(|actual| actual.starts_with(&backup.saved_writes));
        self.environment.require(
            Check::Rule("C1"),
            is_complete,
            format_args!("a backup of s{index} lacks saved writes"),
        );
        self.backup = Some(backup);
        Some(())
    }
}

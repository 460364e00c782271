//! Decides when the versions in an answer count as seen by the app, which decides whether a later write is a conflict.

use std::sync::{Arc, Mutex};

use pallas_device_core::ShownVersions;

use super::Device;

pub(super) type UnrecordedVersions = Arc<Mutex<Vec<ShownVersions>>>;

/// Reads whose answers the app has not received yet. If this is dropped, they never count as seen.
pub struct DeferredReads {
    device: Device,
    versions: UnrecordedVersions,
}

impl DeferredReads {
    /// Counts the reads as seen.
    pub async fn record_reads(self) {
        let versions = std::mem::take(&mut *self.versions.lock().expect("no holder of the lock panics"));
        for shown_versions in versions {
            self.device.record_read(shown_versions).await;
        }
    }
}

impl Device {
    /// Returns a handle whose reads count as seen only after [`DeferredReads::record_reads`]. It is for a caller that may
    /// fail to pass an answer on to the app.
    pub fn defer_reads(&self) -> (Self, DeferredReads) {
        let versions = UnrecordedVersions::default();
        let reader = Self { unrecorded_versions: Some(versions.clone()), ..self.clone() };
        (reader, DeferredReads { device: self.clone(), versions })
    }

    pub(super) async fn record_read(&self, shown_versions: ShownVersions) {
        if shown_versions.is_empty() {
            return;
        }
        if let Some(versions) = &self.unrecorded_versions {
            return versions.lock().expect("no holder of the lock panics").push(shown_versions);
        }
        // Cancelling this call drops `call_guard`. The app then never gets the answer, so it has not seen it.
        let call_guard = Arc::new(());
        let call = Arc::downgrade(&call_guard);
        let record_read = self.call_engine(move |engine| match call.upgrade() {
            Some(_) => Ok(engine.machine.record_read(&mut engine.store, &shown_versions)?),
            None => Ok(()),
        });
        // A failed commit may still have stored the versions, so the app gets the answer in either case.
        _ = record_read.await;
    }
}

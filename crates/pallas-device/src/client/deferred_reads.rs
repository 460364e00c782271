//! Decides when the versions in an answer count as seen by the app, which decides whether a later write is a conflict.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

use pallas_device_core::ShownVersions;
use tokio::sync::oneshot;

use super::{Device, STORAGE_TIMEOUT};
use crate::runtime::{Command, Responder};

type UnrecordedVersions = Arc<Mutex<Vec<ShownVersions>>>;

#[derive(Clone, Default)]
pub(super) enum ReadRecording {
    /// The poll that returns the answer queues its versions, ahead of any later write. So a cancelled read has no effect.
    #[default]
    Queued,
    Committed,
    Deferred(UnrecordedVersions),
}

/// Reads whose answers the app has not received yet. If this is dropped, they never count as seen.
pub struct DeferredReads {
    device: Device,
    versions: UnrecordedVersions,
}

impl DeferredReads {
    /// Counts the reads as seen.
    pub async fn record_reads(self) {
        for shown_versions in self.take_versions() {
            self.device.record_read(shown_versions).await;
        }
    }

    /// Counts the reads as seen without waiting. If the command queue is full, they stay unseen.
    pub fn try_record_reads(&self) {
        for shown_versions in self.take_versions() {
            let record_read = pin!(tokio::task::unconstrained(self.device.record_read(shown_versions)));
            _ = record_read.poll(&mut Context::from_waker(Waker::noop()));
        }
    }

    fn take_versions(&self) -> Vec<ShownVersions> {
        std::mem::take(&mut *self.versions.lock().expect("no holder of the lock panics"))
    }
}

impl Device {
    /// Returns a handle whose reads count as seen only after [`DeferredReads::record_reads`]. It is for a caller that may
    /// fail to pass an answer on to the app.
    pub fn defer_reads(&self) -> (Self, DeferredReads) {
        let versions = UnrecordedVersions::default();
        let reader = Self { read_recording: ReadRecording::Deferred(versions.clone()), ..self.clone() };
        (reader, DeferredReads { device: self.clone(), versions })
    }

    /// Returns a handle whose reads return only after their versions are stored, so that a crash does not lose them. A
    /// read that is cancelled during that commit counts as seen. It is for an app that outlives this process.
    pub fn commit_reads(&self) -> Self {
        Self { read_recording: ReadRecording::Committed, ..self.clone() }
    }

    pub(super) async fn record_read(&self, shown_versions: ShownVersions) {
        match &self.read_recording {
            _ if shown_versions.is_empty() => {}
            ReadRecording::Queued => _ = self.commands.send(create_command(shown_versions, oneshot::channel().0)).await,
            // A failed commit may still have stored the versions, so the app gets the answer in either case.
            ReadRecording::Committed => {
                _ = self.send_command(STORAGE_TIMEOUT, |responder| create_command(shown_versions, responder)).await
            }
            ReadRecording::Deferred(versions) => {
                versions.lock().expect("no holder of the lock panics").push(shown_versions)
            }
        }
    }
}

fn create_command(shown_versions: ShownVersions, responder: Responder<()>) -> Command {
    Command::create_call(move |engine| Ok(engine.machine.record_read(&mut engine.store, &shown_versions)?), responder)
}

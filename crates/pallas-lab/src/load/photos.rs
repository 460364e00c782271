//! Photos: their contents, the live uploads, and the downloads by other devices.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::latency::RequestClass;
use super::{Load, api};
use crate::checker::describe_attachment;
use crate::site::Device;
use crate::workload::{Key, Operation, TraceLine};

/// A download that the device refuses is repeated with this delay, as its `Retry-After` asks, until the timeout.
const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// Draws the size of a photo, uniformly between 0.1 and 1.9 times the mean.
pub fn draw_photo_size(mean_bytes: u64, rng: &mut impl Rng) -> usize {
    let min_bytes = mean_bytes as usize / 10;
    rng.random_range(min_bytes..=19 * min_bytes)
}

/// An attachment whose last write is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedAttachment {
    pub key: Key,
    pub name: String,
    /// The XXH3 digest of its bytes, or `None` if that write deleted it.
    pub digest: Option<u64>,
}

/// An incompressible attachment of the record `key`. Its name and its bytes follow from `seed`.
pub(super) struct Photo {
    pub key: Key,
    pub size: usize,
    pub seed: u64,
}

impl Photo {
    pub fn format_name(&self) -> String {
        format!("photo-{:016x}.jpg", self.seed)
    }

    pub fn generate_bytes(&self) -> Bytes {
        let mut bytes = vec![0; self.size];
        SmallRng::seed_from_u64(self.seed).fill_bytes(&mut bytes);
        bytes.into()
    }

    /// Returns the write that stands for the upload in the run record.
    pub fn create_line(&self) -> TraceLine<'static> {
        let (Key { collection, id }, value) = describe_attachment(&self.key, &self.format_name(), self.size);
        let value = serde_json::value::RawValue::from_string(value).expect("the description is JSON");
        TraceLine {
            device: 0,
            time_ms: 0,
            collection: collection.into(),
            id: id.into(),
            attachment: None,
            op: Operation::Put,
            value: Some(std::borrow::Cow::Owned(value)),
        }
    }
}

impl Load {
    /// Has other connected devices download the `photo` that `author` has just saved.
    pub(super) fn add_saved_photo(self: &Arc<Self>, author: &Device, photo: &Photo) {
        let digest = Some(xxh3_64(&photo.generate_bytes()));
        let attachment = SavedAttachment { key: photo.key.clone(), name: photo.format_name(), digest };
        let devices = self.site.filter_devices(|device| device.is_connected() && device.number != author.number);
        let download_count = self.site.spec.scenario.workload.downloads_per_photo;
        let readers: Vec<_> = devices.choose_multiple(&mut self.rng.lock(), download_count).cloned().collect();
        for device in readers {
            let measurement = self.begin_measurement(RequestClass::Download, &device, Instant::now());
            let (site, attachment) = (self.site.clone(), attachment.clone());
            self.spawn_request(Some(measurement), async move {
                let download = async {
                    while !api::download_attachment(&site, &device, &attachment).await {
                        tokio::time::sleep(DOWNLOAD_RETRY_DELAY).await;
                    }
                };
                tokio::time::timeout(DOWNLOAD_TIMEOUT, download).await.is_ok()
            });
        }
        self.saved_photos.lock().push(attachment);
    }
}

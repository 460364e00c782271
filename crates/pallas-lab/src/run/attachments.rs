//! Attachments in the history: generated photos, and a sample that is downloaded after each rebuild.

use std::borrow::Cow;
use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use pallas_trace::AttachmentContent;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::device_choice::choose_connected_device;
use crate::load::{SavedAttachment, api, draw_photo_size};
use crate::polling::POLL_PERIOD;
use crate::site::{Server, Site};
use crate::workload::{Operation, TraceLine};

const SAMPLE_SIZE: usize = 20;
const CONCURRENT_DOWNLOADS: usize = 2;

/// Spreads incompressible photos evenly over a history.
pub struct PhotoGenerator {
    total_bytes: u64,
    mean_bytes: u64,
    generated_bytes: u64,
    rng: SmallRng,
}

impl PhotoGenerator {
    pub fn new(total_bytes: u64, mean_bytes: u64, seed: u64) -> Self {
        Self { total_bytes, mean_bytes, generated_bytes: 0, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Returns the size of the remaining photos as lines of a trace, which hold them in Base64.
    pub fn get_remaining_trace_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.generated_bytes) / 3 * 4
    }

    /// Returns the photos that are due at `progress`, from 0 to 1. Each belongs to the record of one of `lines`.
    pub fn generate_lines<'a>(&mut self, progress: f64, lines: &[TraceLine<'a>]) -> Vec<TraceLine<'a>> {
        let mut photos = Vec::new();
        while (self.generated_bytes as f64) < self.total_bytes as f64 * progress.min(1.0) {
            let mut data = vec![0; draw_photo_size(self.mean_bytes, &mut self.rng)];
            self.rng.fill_bytes(&mut data);
            self.generated_bytes += data.len() as u64;
            let content = AttachmentContent { content_type: "image/jpeg".into(), data: data.into() };
            photos.push(TraceLine {
                attachment: Some(format!("photo-{}.jpg", self.generated_bytes)),
                op: Operation::Put,
                value: Some(Cow::Owned(content.to_value())),
                ..lines[self.rng.random_range(0..lines.len())].clone()
            });
        }
        photos
    }
}

/// The attachments whose keys and names have the lowest hashes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AttachmentSample(BTreeMap<u64, SavedAttachment>);

impl AttachmentSample {
    /// Records `line`, which writes an attachment, and returns the number of positions that it takes in the log.
    pub fn add_line(&mut self, line: &TraceLine) -> anyhow::Result<u64> {
        let (Some(name), Some(changes)) = (line.attachment.clone(), line.expand_attachment()?) else { return Ok(0) };
        let chunks = Vec::from_iter(changes[..changes.len() - 1].iter().map(|change| &change.value[..]));
        let (key, digest) = (line.to_key(), (line.op == Operation::Put).then(|| xxh3_64(&chunks.concat())));
        self.0.insert(xxh3_64(format!("{:?}", (&key, &name)).as_bytes()), SavedAttachment { key, name, digest });
        if self.0.len() > SAMPLE_SIZE {
            self.0.pop_last();
        }
        Ok(changes.len() as u64)
    }

    pub fn list_attachments(&self) -> Vec<SavedAttachment> {
        self.0.values().cloned().collect()
    }
}

/// Returns once each of `attachments` has been downloaded through a device of `server`. The checker judges the bytes.
pub async fn download_attachments(site: &Site, server: &Server, attachments: Vec<SavedAttachment>) {
    let download = |attachment: SavedAttachment| async move {
        while !api::download_attachment(site, &*choose_connected_device(site, server).await, &attachment).await {
            tokio::time::sleep(POLL_PERIOD).await;
        }
    };
    stream::iter(attachments).for_each_concurrent(CONCURRENT_DOWNLOADS, download).await;
}

//! Attachments in the history: generated photos, and a sample that is downloaded and compared after each rebuild.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pallas_trace::AttachmentContent;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::device_choice::choose_connected_device;
use crate::load::api::format_record_path;
use crate::polling::POLL_PERIOD;
use crate::site::{Request, Server, Site};
use crate::workload::{Operation, TraceLine};

const PHOTO_BYTES: RangeInclusive<usize> = 100_000..=1_900_000;
const SAMPLE_SIZE: usize = 20;
const CONCURRENT_DOWNLOADS: usize = 2;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(30);

/// Spreads incompressible photos evenly over a history.
pub struct PhotoGenerator {
    total_bytes: u64,
    generated_bytes: u64,
    rng: SmallRng,
}

impl PhotoGenerator {
    pub fn new(total_bytes: u64, seed: u64) -> Self {
        Self { total_bytes, generated_bytes: 0, rng: SmallRng::seed_from_u64(seed) }
    }

    /// Returns the size of the remaining photos as lines of a trace, which hold them in Base64.
    pub fn get_remaining_trace_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.generated_bytes) / 3 * 4
    }

    /// Returns the photos that are due at `progress`, from 0 to 1. Each belongs to the record of one of `lines`.
    pub fn generate_lines<'a>(&mut self, progress: f64, lines: &[TraceLine<'a>]) -> Vec<TraceLine<'a>> {
        let mut photos = Vec::new();
        while (self.generated_bytes as f64) < self.total_bytes as f64 * progress.min(1.0) {
            let mut data = vec![0; self.rng.random_range(PHOTO_BYTES)];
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

/// The attachments whose paths have the lowest hashes, each with the hash of its data, or `None` if it is deleted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AttachmentSample(BTreeMap<u64, (String, Option<u64>)>);

impl AttachmentSample {
    /// Records `line`, which writes an attachment, and returns the number of positions that it takes in the log.
    pub fn add_line(&mut self, line: &TraceLine) -> anyhow::Result<u64> {
        let (Some(name), Some(changes)) = (&line.attachment, line.expand_attachment()?) else { return Ok(0) };
        let path = format!(
            "{}/attachments/{}",
            format_record_path(&line.to_key()),
            utf8_percent_encode(name, NON_ALPHANUMERIC)
        );
        let chunks = Vec::from_iter(changes[..changes.len() - 1].iter().map(|change| &change.value[..]));
        self.0.insert(xxh3_64(path.as_bytes()), (path, (line.op == Operation::Put).then(|| xxh3_64(&chunks.concat()))));
        if self.0.len() > SAMPLE_SIZE {
            self.0.pop_last();
        }
        Ok(changes.len() as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Downloads each attachment through a device of `server`. A wrong answer fails the run.
    pub async fn verify_downloads(&self, site: &Site, server: &Server) {
        let verify = async |(path, expected): (String, Option<u64>)| {
            let actual = download_hash(site, server, &path).await;
            if actual != expected {
                site.record_failure(format!("GET {path} gave data with hash {actual:?}, but expected {expected:?}"));
            }
        };
        stream::iter(self.0.clone().into_values()).for_each_concurrent(CONCURRENT_DOWNLOADS, verify).await;
    }
}

/// Returns `None` for an attachment that does not exist.
async fn download_hash(site: &Site, server: &Server, path: &str) -> Option<u64> {
    let request = Request::new_get(format!("{path}?consistency=confirmed"), DOWNLOAD_TIMEOUT);
    loop {
        let device = choose_connected_device(site, server).await;
        match site.send_request(&device.node, &request).await {
            Ok(response) if response.status == 200 => return Some(xxh3_64(&response.body)),
            Ok(response) if response.status == 404 => return None,
            _ => tokio::time::sleep(POLL_PERIOD).await,
        }
    }
}

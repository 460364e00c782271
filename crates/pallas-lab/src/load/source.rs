//! Where the load's writes and the keys of its reads come from.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};

use crate::checker::{Catalog, Term};
use crate::polling::wait_until;
use crate::workload::{Key, Operation, TraceLine, TraceReader};

const PREFETCHED_WRITES: usize = 256;
const RECENT_TARGET_COUNT: usize = 1000;
const HISTORY_TARGET_COUNT: usize = 100_000;
/// The collection of the writes that the lab adds to those of the trace.
const LAB_COLLECTION: &str = "lab";

/// The writes after the preloaded history, read ahead on a thread of their own.
pub struct LiveTrace(Mutex<mpsc::Receiver<Result<TraceLine<'static>>>>);

impl LiveTrace {
    /// Returns once the first write is at hand, which may take long if `reader` has history to skip.
    pub async fn open(mut reader: TraceReader) -> Self {
        let (sender, receiver) = mpsc::channel(PREFETCHED_WRITES);
        std::thread::spawn(move || {
            let mut lines = std::iter::from_fn(|| reader.read_live_write().transpose());
            lines.all(|line| sender.blocking_send(line).is_ok())
        });
        wait_until(|| !receiver.is_empty() || receiver.is_closed()).await;
        Self(Mutex::new(receiver))
    }

    pub(super) async fn read_write(&self) -> Result<Option<TraceLine<'static>>> {
        self.0.lock().await.recv().await.transpose()
    }
}

/// Returns a `put` of about `value_bytes` of random text to a record that belongs to `device`.
pub(super) fn create_random_write(device: usize, value_bytes: usize, rng: &mut impl Rng) -> TraceLine<'static> {
    const FRAMING_BYTES: usize = r#"{"text":""}"#.len();
    let value =
        serde_json::json!({ "text": Alphanumeric.sample_string(rng, value_bytes.saturating_sub(FRAMING_BYTES)) });
    TraceLine {
        attachment: None,
        device: device as u32,
        time_ms: 0,
        collection: LAB_COLLECTION.into(),
        id: device.to_string().into(),
        op: Operation::Put,
        value: Some(Cow::Owned(serde_json::value::to_raw_value(&value).expect("a JSON value can be serialized"))),
    }
}

/// The author and the key of a write. Reads draw both from such samples, which gives them the skew of the writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Target {
    pub device: u32,
    pub key: Key,
}

impl From<&TraceLine<'_>> for Target {
    fn from(line: &TraceLine) -> Self {
        Self { device: line.device, key: line.to_key() }
    }
}

/// A uniform sample of the preloaded writes (reservoir sampling).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistorySample {
    targets: Vec<Target>,
    write_count: usize,
}

impl HistorySample {
    pub fn add_write(&mut self, line: &TraceLine, rng: &mut impl Rng) {
        self.write_count += 1;
        if self.targets.len() < HISTORY_TARGET_COUNT {
            self.targets.push(line.into());
        } else if let Some(slot) = self.targets.get_mut(rng.random_range(0..self.write_count)) {
            *slot = line.into();
        }
    }

    /// Returns the indexed texts of the sampled writes' records, which therefore have the skew of the writes.
    pub fn list_indexed_texts(&self, catalog: &Catalog) -> Vec<Arc<str>> {
        let terms = self.targets.iter().map(|Target { key, .. }| catalog.get_term(&key.collection, &key.id));
        terms.filter_map(|term| if let Term::Text(text) = term { Some(text) } else { None }).collect()
    }

    /// Returns the key of every preloaded write if the history is no larger than the sample, and otherwise none.
    pub fn list_keys_if_complete(&self) -> impl Iterator<Item = Key> {
        self.targets.iter().filter(|_| self.write_count == self.targets.len()).map(|target| target.key.clone())
    }
}

pub(super) struct ReadTargets {
    history: HistorySample,
    recent: VecDeque<Target>,
}

impl ReadTargets {
    pub fn new(history: HistorySample) -> Self {
        Self { history, recent: VecDeque::new() }
    }

    pub fn add_live_write(&mut self, line: &TraceLine) {
        self.recent.truncate(RECENT_TARGET_COUNT - 1);
        self.recent.push_front(line.into());
    }

    pub fn list_recent_keys(&self) -> Vec<Key> {
        self.recent.iter().map(|target| target.key.clone()).collect()
    }

    /// Draws evenly from the history, whose records are cold, and from recent writes, with which the read may race.
    pub fn draw_target(&self, rng: &mut impl Rng) -> Option<&Target> {
        if self.recent.is_empty() || (!self.history.targets.is_empty() && rng.random()) {
            self.history.targets.choose(rng)
        } else {
            self.recent.get(rng.random_range(0..self.recent.len()))
        }
    }
}

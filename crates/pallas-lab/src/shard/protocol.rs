//! The JSON messages between a follower and its coordinator. The follower sends every request.

use serde::{Deserialize, Serialize};

use crate::host::{HostEvent, Step};
use crate::scenario::SiteSpec;

pub const RUN_PATH: &str = "/v1/run";
pub const SYNC_PATH: &str = "/v1/sync";

/// The response to `GET` [`RUN_PATH`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunDescription {
    /// Random for each run, so that a restarted follower reuses only this run's data directories.
    pub run_id: u32,
    pub fingerprint: u64,
    pub beacon_port: u16,
}

/// The body of `POST` [`SYNC_PATH`]. A follower repeats a request unchanged until it has the response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncRequest {
    pub run_id: u32,
    pub host: usize,
    /// Random for each start of the follower.
    pub incarnation: u64,
    /// Counts the requests of this incarnation from 1.
    pub request_number: u64,
    /// The sequence number of the last step that this incarnation has received.
    pub last_sequence: u64,
    pub events: Vec<HostEvent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SyncResponse {
    Steps(Vec<Step>),
    /// The run is over, or another process has taken this follower's shard.
    Finished,
}

/// Hashes all that the shards of one site must agree on.
pub fn compute_fingerprint(spec: &SiteSpec, shard_count: usize) -> u64 {
    let description = format!("{:?}", (&spec.name, spec.seed, &spec.scenario, shard_count));
    xxhash_rust::xxh3::xxh3_64(description.as_bytes())
}

//! The HTTP client for nodes and shards.

use std::time::Duration;

/// A device has one connection for writes, one that awaits their saving, and usually one for reads.
const MAX_IDLE_CONNECTIONS_PER_NODE: usize = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub fn create_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder()
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_max_idle_per_host(MAX_IDLE_CONNECTIONS_PER_NODE)
        .build()
}

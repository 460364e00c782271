//! Waits for conditions.

use std::time::Duration;

use anyhow::{Result, anyhow};

/// The resolution of every time that the lab measures by polling.
pub const POLL_PERIOD: Duration = Duration::from_millis(25);

pub async fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    while !is_satisfied() {
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

/// Fails, naming `condition`, unless `is_satisfied` returns true within `timeout`.
pub async fn require_within(timeout: Duration, condition: &str, is_satisfied: impl FnMut() -> bool) -> Result<()> {
    let result = tokio::time::timeout(timeout, wait_until(is_satisfied)).await;
    result.map_err(|_| anyhow!("timeout after {} s while waiting until {condition}", timeout.as_secs()))
}

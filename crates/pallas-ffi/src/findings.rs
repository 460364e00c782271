//! The status in plain words, for staff.

use pallas_device::{Finding, Level};

use crate::device::Device;

#[uniffi::remote(Enum)]
enum Level {
    Ok,
    Warning,
    Critical,
}

#[uniffi::remote(Record)]
struct Finding {
    level: Level,
    headline: String,
    details: Vec<String>,
    device_names: Vec<String>,
    progress_percent: Option<u8>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Asks the servers for their status. The first finding says whether work is being saved.
    pub async fn list_findings(&self) -> Vec<Finding> {
        self.0.list_findings().await
    }

    /// Returns the findings as an HTML page for a web view. It shows no record and needs no other file.
    pub async fn render_status_page(&self) -> String {
        self.0.render_status_page().await
    }
}

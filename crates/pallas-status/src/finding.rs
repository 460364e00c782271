//! Statements about a site that staff without technical training can act on.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::headline::{Definition, PLACEHOLDER};
pub use crate::headline::{Headline, Level};
use crate::privacy::REDACTED_NAME;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub level: Level,
    /// One sentence that names no device, so that it may leave the site in a report.
    pub headline: String,
    /// Explanations and actions, as whole sentences.
    pub details: Vec<String>,
    /// The devices that the last of `details` refers to.
    pub device_names: Vec<String>,
    pub progress_percent: Option<u8>,
}

impl Finding {
    pub fn new(headline: Headline) -> Self {
        let Definition { level, text, .. } = headline.get_definition();
        Self { level, headline: text.into(), details: vec![], device_names: vec![], progress_percent: None }
    }

    /// Completes a headline that contains a figure.
    pub fn with_figure(self, figure: &str) -> Self {
        Self { headline: self.headline.replace(PLACEHOLDER, figure), ..self }
    }

    pub fn with_devices(self, names: &[impl ToString]) -> Self {
        let device_names = Vec::from_iter(names.iter().map(ToString::to_string));
        if !device_names.is_empty() && device_names.iter().all(|name| name == REDACTED_NAME) {
            return self.with_details(["The status page on each phone shows their names."]);
        }
        Self { device_names, ..self }
    }

    pub fn with_details(mut self, details: impl IntoIterator<Item: ToString>) -> Self {
        self.details.extend(details.into_iter().map(|detail| detail.to_string()));
        self
    }

    pub fn describe_server_fault(cause: impl fmt::Display) -> Self {
        Self::new(Headline::ServerFault)
            .with_details([&format!("Cause: {cause}."), "Switch on a spare, and tell headquarters."])
    }

    pub fn describe_outage(cause: &str) -> Self {
        Self::new(Headline::NotSaving).with_details([cause, OUTBOX_ADVICE])
    }

    /// A rebuild is 100% done only when the server serves.
    pub fn describe_rebuild(completed_bytes: u64, total_bytes: u64, remaining_seconds: Option<u64>) -> Self {
        let percent = (completed_bytes.saturating_mul(100) / total_bytes.max(1)).min(99) as u8;
        let estimate = remaining_seconds.filter(|&seconds| seconds > 0);
        let estimate = estimate.map(|seconds| format!("About {} left.", format_duration(seconds)));
        let finding = Self::new(Headline::Rebuilding).with_figure(&format!("{percent}%"));
        Self { progress_percent: Some(percent), ..finding }.with_details(estimate).with_details([OUTBOX_ADVICE])
    }

    /// Asks for `count` of the devices in `names`, or for any devices if it is empty. Returns `None` if `count` is 0.
    pub(crate) fn request_devices(count: usize, names: &[impl ToString]) -> Option<Self> {
        let selection = if count < names.len() { format!("any {count} of these") } else { "these".to_owned() };
        let advice = if names.is_empty() {
            format!("Enrol or connect {}. Any will do, also new ones.", format_count(count as u64, "more device"))
        } else {
            format!("Bring {selection} within reach of the Wi-Fi, switched on and with the app open:")
        };
        let finding = Self::new(Headline::DevicesNeeded).with_figure(&format_count(count as u64, "more device"));
        (count > 0).then(|| finding.with_details([advice]).with_devices(names))
    }
}

const OUTBOX_ADVICE: &str = "Keep working: each device keeps its new work and sends it later.";

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:9} {}", self.level, self.headline)?;
        self.details.iter().try_for_each(|detail| write!(formatter, "\n{:9} {detail}", ""))?;
        self.device_names.iter().try_for_each(|name| write!(formatter, "\n{:9} - {name}", ""))
    }
}

pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Rounds to the largest unit of which `seconds` holds at least two.
pub fn format_duration(seconds: u64) -> String {
    let units = [(86_400, "day"), (3600, "hour"), (60, "minute")];
    let (unit_seconds, noun) = units.into_iter().find(|unit| seconds >= 2 * unit.0).unwrap_or((1, "second"));
    format_count(seconds.saturating_add(unit_seconds / 2) / unit_seconds, noun)
}

pub fn format_bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

//! Statements about a site that staff without technical training can act on.

use std::fmt;

use pallas_server_core::archive::status::Verdict;
use serde::{Deserialize, Serialize};

/// Levels sort from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Ok,
    Warning,
    Critical,
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Ok => "ok",
            Self::Warning => "warning",
            Self::Critical => "critical",
        })
    }
}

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
    pub fn new(level: Level, headline: impl Into<String>) -> Self {
        Self { level, headline: headline.into(), details: vec![], device_names: vec![], progress_percent: None }
    }

    pub fn with_details(mut self, details: impl IntoIterator<Item: ToString>) -> Self {
        self.details.extend(details.into_iter().map(|detail| detail.to_string()));
        self
    }

    pub fn describe_saving() -> Self {
        Self::new(Level::Ok, "Work is being saved.")
    }

    pub fn describe_outage(cause: &str) -> Self {
        Self::new(Level::Critical, "Work is not being saved.").with_details([cause, OUTBOX_ADVICE])
    }

    pub fn describe_rebuild(verified_bytes: u64, total_bytes: u64, remaining_seconds: Option<u64>) -> Self {
        let percent = (verified_bytes.saturating_mul(100) / total_bytes.max(1)).min(100) as u8;
        let estimate = remaining_seconds.map(|seconds| format!("About {} left.", format_duration(seconds)));
        let finding = Self::new(Level::Warning, format!("The server is rebuilding: {percent}% done."));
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
        let finding =
            Self::new(Level::Critical, format!("The server needs {}.", format_count(count as u64, "more device")))
                .with_details([advice]);
        (count > 0).then(|| Self { device_names: names.iter().map(ToString::to_string).collect(), ..finding })
    }

    pub(crate) fn describe_readiness(verdict: Option<Verdict>) -> Self {
        match verdict {
            Some(Verdict::Ready) => Self::new(Level::Ok, "If the server died tonight, the site could rebuild."),
            Some(Verdict::AtRisk) => Self::new(Level::Warning, "The site could rebuild now, but perhaps not tonight."),
            Some(Verdict::Blocked) => {
                Self::new(Level::Critical, "If the server died now, a rebuild would have to wait.")
            }
            None => Self::new(Level::Warning, "It is not known yet whether the site could rebuild."),
        }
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

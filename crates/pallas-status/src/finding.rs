//! Statements about a site that staff without technical training can act on.

use std::fmt;

use serde::{Deserialize, Serialize};

pub use crate::headline::{Headline, Level};
use crate::language::Language;
pub use crate::message::{Detail, Label, Message};
use crate::privacy::REDACTED_NAME;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub level: Level,
    /// The code and the parameters of `headline`. The code is empty in a finding of release 0.4.
    #[serde(flatten)]
    pub message: Message,
    /// One sentence that names no device, so that it may leave the site in a report.
    pub headline: String,
    /// Explanations and actions, as whole sentences.
    pub details: Vec<String>,
    /// The code and the parameters of each of `details`.
    #[serde(default)]
    pub detail_messages: Vec<Message>,
    /// The devices that the last of `details` refers to.
    pub device_names: Vec<String>,
    pub progress_percent: Option<u8>,
}

impl Finding {
    /// Its sentences are in English until [`Self::translate`] replaces them.
    pub fn new(headline: Headline) -> Self {
        Self {
            level: headline.get_level(),
            message: Message::new(headline),
            headline: Language::get_english().format_text(headline),
            details: vec![],
            detail_messages: vec![],
            device_names: vec![],
            progress_percent: match headline {
                Headline::Rebuilding { percent } | Headline::Rekeying { percent } => Some(percent),
                _ => None,
            },
        }
    }

    pub fn with_devices(self, names: &[impl ToString]) -> Self {
        let device_names = Vec::from_iter(names.iter().map(ToString::to_string));
        if !device_names.is_empty() && device_names.iter().all(|name| name == REDACTED_NAME) {
            return self.with_details([Detail::NamesOnPhones]);
        }
        Self { device_names, ..self }
    }

    pub fn with_details(mut self, details: impl IntoIterator<Item: Into<Detail>>) -> Self {
        details.into_iter().for_each(|detail| self.add_detail(detail.into()));
        self
    }

    pub fn add_detail(&mut self, detail: Detail) {
        self.detail_messages.resize(self.details.len(), Message::default());
        self.details.push(detail.to_string());
        self.detail_messages.push(Message::new(detail));
    }

    /// A sentence whose code this release does not know stays as its server wrote it.
    pub fn translate(mut self, language: &Language) -> Self {
        let details = self.details.iter_mut().zip(&self.detail_messages);
        for (text, message) in details.chain([(&mut self.headline, &self.message)]) {
            if let Some(translation) = language.format_message(message, None) {
                *text = translation;
            }
        }
        self
    }

    pub fn describe_server_fault(cause: impl fmt::Display) -> Self {
        Self::new(Headline::ServerFault)
            .with_details([Detail::Cause { cause: cause.to_string() }, Detail::SwitchOnSpare])
    }

    pub fn describe_outage(cause: Detail) -> Self {
        Self::new(Headline::NotSaving).with_details([cause, Detail::KeepWorking])
    }

    /// A rebuild is 100% done only when the server serves.
    pub fn describe_rebuild(completed_bytes: u64, total_bytes: u64, remaining_seconds: Option<u64>) -> Self {
        let percent = (completed_bytes.saturating_mul(100) / total_bytes.max(1)).min(99) as u8;
        let estimate = remaining_seconds.filter(|&seconds| seconds > 0).map(|seconds| Detail::TimeLeft { seconds });
        Self::new(Headline::Rebuilding { percent }).with_details(estimate).with_details([Detail::KeepWorking])
    }
}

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
    Language::get_english().format_text(Label::from_duration(seconds))
}

pub fn format_bytes(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

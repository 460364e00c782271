//! The status in plain words, for staff.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use pallas_device::{Catalogues, Level, PageContext};

use crate::device::Device;
use crate::error::{PallasError, Result};

#[uniffi::remote(Enum)]
enum Level {
    Ok,
    Warning,
    Critical,
}

/// A sentence in no particular language.
#[derive(uniffi::Record)]
pub struct FindingMessage {
    /// Empty if a server of release 0.4 gave none.
    code: String,
    /// A JSON object.
    parameters: String,
}

impl From<pallas_device::Message> for FindingMessage {
    fn from(message: pallas_device::Message) -> Self {
        Self { code: message.code, parameters: serde_json::Value::Object(message.parameters).to_string() }
    }
}

#[derive(uniffi::Record)]
pub struct Finding {
    level: Level,
    headline: String,
    details: Vec<String>,
    device_names: Vec<String>,
    progress_percent: Option<u8>,
    /// The stable code of `headline`.
    #[uniffi(default)]
    code: String,
    /// The parameters of `headline`, as a JSON object.
    #[uniffi(default)]
    parameters: String,
    #[uniffi(default)]
    detail_messages: Vec<FindingMessage>,
}

impl From<pallas_device::Finding> for Finding {
    fn from(finding: pallas_device::Finding) -> Self {
        let pallas_device::Finding { level, message, headline, details, device_names, progress_percent, .. } = finding;
        let FindingMessage { code, parameters } = message.into();
        let detail_messages = finding.detail_messages.into_iter().map(Into::into).collect();
        Self { level, headline, details, device_names, progress_percent, code, parameters, detail_messages }
    }
}

/// The language of findings and pages.
#[derive(uniffi::Object)]
pub struct Language(pallas_device::Language);

#[uniffi::export]
impl Language {
    /// Selects the best match for `preferences`, such as `fr-CD,ar`, or else English. `catalogues` adds Fluent texts,
    /// by language tag, to the English, French, Spanish and Arabic ones.
    #[uniffi::constructor(default(catalogues))]
    pub fn new(preferences: &str, catalogues: HashMap<String, String>) -> Result<Self> {
        let mut available = Catalogues::default();
        // A language comes before its regional variants, which fall back to it.
        for (tag, source) in BTreeMap::from_iter(catalogues) {
            available.add_catalogue(&tag, &source).map_err(|error| PallasError::InvalidRequest(error.to_string()))?;
        }
        Ok(Self(available.select_language(preferences).clone()))
    }

    /// Returns the staff card as an HTML page for a web view.
    pub fn render_staff_card(&self) -> String {
        pallas_device::render_staff_card(PageContext::without_links(&self.0))
    }
}

fn get_language(language: Option<&Language>) -> &pallas_device::Language {
    language.map_or(pallas_device::Language::get_english(), |language| &language.0)
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Asks the servers for their status. The first finding says whether work is being saved.
    #[uniffi::method(default(language = None))]
    pub async fn list_findings(&self, language: Option<Arc<Language>>) -> Vec<Finding> {
        let findings = self.0.list_findings().await.into_iter();
        findings.map(|finding| finding.translate(get_language(language.as_deref())).into()).collect()
    }

    /// Returns the findings as an HTML page for a web view. It shows no record and needs no other file.
    #[uniffi::method(default(language = None))]
    pub async fn render_status_page(&self, language: Option<Arc<Language>>) -> String {
        self.0.render_translated_status_page(PageContext::without_links(get_language(language.as_deref()))).await
    }
}

//! The device's findings, and its pages, which need no token.

use axum::extract::State;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use pallas_device::{Catalogues, Device, Finding};
use pallas_server::PageLanguage;
use pallas_status::page::HEADERS;
use serde::Deserialize;

use super::extract::Query;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindingParameters {
    #[serde(default)]
    lang: String,
}

pub async fn get_status_page(State(device): State<Device>, language: PageLanguage) -> impl IntoResponse {
    (HEADERS, device.render_translated_status_page(language.create_context()).await)
}

/// Ignores `Accept-Language`, which a browser also sends for an app that expects English.
pub async fn list_findings(
    State(device): State<Device>,
    Extension(catalogues): Extension<Catalogues>,
    Query(parameters): Query<FindingParameters>,
) -> Json<Vec<Finding>> {
    let language = catalogues.select_language(&parameters.lang);
    Json(device.list_findings().await.into_iter().map(|finding| finding.translate(language)).collect())
}

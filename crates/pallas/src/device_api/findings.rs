//! The device's findings, and its status page, which needs no token.

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use pallas_device::{Device, Finding};
use pallas_status::page::HEADERS;

use super::extract::{NoParameters, Query};

pub async fn get_status_page(State(device): State<Device>) -> impl IntoResponse {
    (HEADERS, device.render_status_page().await)
}

pub async fn list_findings(State(device): State<Device>, _: Query<NoParameters>) -> Json<Vec<Finding>> {
    Json(device.list_findings().await)
}

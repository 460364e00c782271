//! The device's status, and the hooks of its host app.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use pallas_device::{Device, Status};
use serde::Deserialize;

use super::ApiResult;
use super::extract::read_settings;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct HostUpdate {
    charging: Option<bool>,
    suspended: Option<bool>,
    network_changed: bool,
}

pub async fn get_status(State(device): State<Device>) -> Json<Status> {
    Json(device.get_status())
}

pub async fn update_host(State(device): State<Device>, body: Body) -> ApiResult<Json<Status>> {
    let update: HostUpdate = read_settings(body).await?;
    if let Some(is_charging) = update.charging {
        device.set_charging(is_charging).await?;
    }
    match update.suspended {
        Some(true) => device.suspend().await?,
        Some(false) => device.resume().await?,
        None => {}
    }
    if update.network_changed {
        device.notify_network_change().await?;
    }
    Ok(Json(device.get_status()))
}

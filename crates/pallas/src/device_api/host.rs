//! The device's status, and the hooks of its host app.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use pallas_device::{Device, Status};
use serde::Deserialize;

use super::ApiResult;
use super::extract::{NoParameters, Query, read_settings};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct HostUpdate {
    charging: Option<bool>,
    suspended: Option<bool>,
    network_changed: bool,
    access_point: Option<AccessPointUpdate>,
    /// Runs a round of scheduled work, and waits at most this long for its end.
    run_ms: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccessPointUpdate {
    frequency_mhz: Option<i32>,
    bssid: Option<String>,
}

pub async fn get_status(State(device): State<Device>, _: Query<NoParameters>) -> Json<Status> {
    Json(device.get_status())
}

pub async fn update_host(State(device): State<Device>, _: Query<NoParameters>, body: Body) -> ApiResult<Json<Status>> {
    let update: HostUpdate = read_settings(body).await?;
    if let Some(AccessPointUpdate { frequency_mhz, bssid }) = update.access_point {
        device.set_access_point(frequency_mhz, bssid.as_deref()).await?;
    }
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
    let Some(run_ms) = update.run_ms else { return Ok(Json(device.get_status())) };
    let power = device.run_scheduled_work(Duration::from_millis(run_ms.into())).await?;
    Ok(Json(Status { power, ..device.get_status() }))
}

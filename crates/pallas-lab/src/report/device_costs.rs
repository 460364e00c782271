//! What the live phase cost the devices of each role, extrapolated to a day at the same load.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::Spread;
use crate::site::{Device, Member, Request, Site};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const SECONDS_PER_DAY: f64 = 86_400.0;

/// A device's most costly role at the end of the live phase.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Ensemble,
    Voter,
    Other,
    /// A phone that slept, and is in neither set.
    Asleep,
}

#[derive(Serialize)]
pub struct RoleCosts {
    role: Role,
    device_count: usize,
    fsyncs_per_day: Spread,
    flash_bytes_per_day: Spread,
    sent_packets_per_day: Spread,
    wake_ups_per_day: Spread,
    awake_seconds_per_day: Spread,
}

#[derive(Deserialize)]
struct DeviceStatus {
    storage: StorageCounters,
}

#[derive(Deserialize)]
struct StorageCounters {
    fsync_count: u64,
    flash_bytes: u64,
}

/// The fsyncs, flash bytes, sent packets, wake-ups and milliseconds asleep of each process, by name and start count.
pub struct DeviceCounters(BTreeMap<(String, u64), [u64; 5]>);

impl DeviceCounters {
    /// Omits the devices that do not answer.
    pub async fn read(site: &Site) -> Self {
        let read_counters = async |device: &Device| {
            let response =
                site.send_request(&device.node, &Request::new_get("/v1/status", STATUS_TIMEOUT)).await.ok()?;
            let DeviceStatus { storage } = serde_json::from_slice(&response.body).ok()?;
            let (packets, sleep) = (site.link.get_upload(device.number).packets, *device.sleep_counters.lock());
            let counters = [
                storage.fsync_count,
                storage.flash_bytes,
                packets,
                sleep.wake_up_count,
                sleep.frozen_time.as_millis() as u64,
            ];
            Some(((device.node.name.clone(), device.node.get_process().start_count), counters))
        };
        let devices = site.list_devices();
        Self(join_all(devices.iter().map(|device| read_counters(device))).await.into_iter().flatten().collect())
    }

    /// Returns the costs since these counters were read, at the start of the live phase.
    pub async fn measure_costs(&self, site: &Site) -> Vec<RoleCosts> {
        let scale = SECONDS_PER_DAY / site.get_live_time().as_secs_f64();
        let mut costs_by_role: BTreeMap<Role, Vec<[u64; 5]>> = BTreeMap::new();
        for (process, end) in Self::read(site).await.0 {
            let Some(start) = self.0.get(&process) else { continue };
            let mut costs: [u64; 5] =
                std::array::from_fn(|index| (end[index].saturating_sub(start[index]) as f64 * scale) as u64);
            let asleep_ms = costs[4];
            costs[4] = (SECONDS_PER_DAY as u64).saturating_sub(asleep_ms / 1000);
            costs_by_role.entry(find_role(site, &process.0, asleep_ms > 0)).or_default().push(costs);
        }
        let summarize_role = |(role, costs): (Role, Vec<[u64; 5]>)| {
            let [fsyncs_per_day, flash_bytes_per_day, sent_packets_per_day, wake_ups_per_day, awake_seconds_per_day] =
                std::array::from_fn(|index| costs.iter().map(|device| device[index]).collect());
            RoleCosts {
                role,
                device_count: costs.len(),
                fsyncs_per_day,
                flash_bytes_per_day,
                sent_packets_per_day,
                wake_ups_per_day,
                awake_seconds_per_day,
            }
        };
        costs_by_role.into_iter().map(summarize_role).collect()
    }
}

fn find_role(site: &Site, device_name: &str, has_slept: bool) -> Role {
    let is_listed = |members: &[Member]| members.iter().any(|member| member.name == device_name);
    match site.get_last_serving_observation() {
        Some(status) if is_listed(&status.ensemble) => Role::Ensemble,
        Some(status) if is_listed(&status.voters) => Role::Voter,
        _ if has_slept => Role::Asleep,
        _ => Role::Other,
    }
}

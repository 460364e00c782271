//! Selects the device through which a check sends its requests.

use std::sync::Arc;

use rand::seq::IndexedRandom;

use crate::polling::POLL_PERIOD;
use crate::site::{Device, Server, Site};

/// Returns a random device that is connected to `server`, as soon as there is one.
pub async fn choose_connected_device(site: &Site, server: &Server) -> Arc<Device> {
    loop {
        let devices = site.list_devices();
        let mut shuffled = devices.choose_multiple(&mut rand::rng(), devices.len());
        if let Some(device) = shuffled.find(|device| site.is_connected_to(device, &server.node)) {
            return device.clone();
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

//! The `[other_binary]` table, which runs some nodes from another build of `pallas`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OtherBinary {
    pub path: Option<PathBuf>,
    /// The share of the devices that run it, spread evenly over the device numbers.
    pub device_share: f64,
    /// The names of the servers that run it in the live phase.
    pub servers: Vec<String>,
}

impl OtherBinary {
    /// Returns `path` if any node runs it. It then also creates and preloads the site, as before an upgrade.
    pub fn get_preload_path(&self) -> Option<&Path> {
        self.path.as_deref().filter(|_| self.device_share > 0.0 || !self.servers.is_empty())
    }

    pub fn includes_device(&self, number: usize) -> bool {
        let count_included = |device_count: usize| (device_count as f64 * self.device_share).round();
        count_included(number + 1) > count_included(number)
    }

    pub(super) fn validate(&self, server_names: &[String]) -> Result<()> {
        let Self { path, device_share, servers } = self;
        ensure!((0.0..=1.0).contains(device_share), "device_share = {device_share} is not between 0 and 1");
        for name in servers {
            ensure!(server_names.contains(name), "no event starts server {name:?}");
        }
        match path {
            Some(path) => ensure!(path.is_file(), "path = \"{}\" is not a file", path.display()),
            None => ensure!(*device_share == 0.0 && servers.is_empty(), "missing key `path`"),
        }
        Ok(())
    }
}

//! Stores preloaded sites for reuse.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::preload::PreloadSummary;
use crate::checker::PreloadModel;
use crate::files;
use crate::scenario::{DeviceGroup, SiteSpec};
use crate::site::Site;

/// Part of an entry's name, so that an entry in another format is never opened.
const FORMAT_VERSION: u32 = 2;
const INDEX_FILE: &str = "index.json";
const WORK_DIRECTORY: &str = "work";

#[derive(Serialize, Deserialize)]
struct Index<Summary> {
    binary_hash: u64,
    summary: Summary,
}

/// The directory for one combination of trace, device groups and preload events.
pub struct CacheEntry {
    directory: PathBuf,
}

impl CacheEntry {
    pub fn locate(cache_directory: &Path, spec: &SiteSpec) -> Result<Self> {
        let scenario = &spec.scenario;
        let preload_events: Vec<_> = scenario.events.iter().filter(|event| event.at.0 < 0).collect();
        let history = (
            spec.describe_trace()?,
            spec.get_history_bytes(),
            (scenario.workload.attachment_bytes.0, scenario.workload.get_mean_photo_bytes()),
            scenario.list_queried_collections(),
            spec.get_workload_seed(),
            &scenario.workload.index,
        );
        // The apps start after the preload.
        let remove_app =
            |group: &DeviceGroup| DeviceGroup { subscribe: Vec::new(), follow: Vec::new(), ..group.clone() };
        let groups: Vec<_> = scenario.devices.iter().map(remove_app).collect();
        let mut key = format!("{:?}", (&spec.name, history, groups, preload_events, &scenario.server.arguments));
        if let Some(path) = scenario.other_binary.get_preload_path() {
            key = format!("{:?}", (key, path, scenario.other_binary.device_share));
        }
        if scenario.workload.grown_share > 0.0 {
            key = format!("{:?}", (key, scenario.workload.grown_share));
        }
        if scenario.server.has_outlines() {
            key = format!("{:?}", (key, &scenario.server.restore_policy));
        }
        files::create_directory(cache_directory)?;
        Ok(Self { directory: cache_directory.join(format!("v{FORMAT_VERSION}-{:016x}", xxh3_64(key.as_bytes()))) })
    }

    /// Copies the entry, if it exists, into the directories of `site`.
    pub fn restore_site(&self, site: &Site, output_directory: &Path) -> Result<Option<PreloadSummary>> {
        if !self.directory.exists() {
            return Ok(None);
        }
        site.print_message(&format!("copying the preloaded site {}", self.directory.display()));
        let index: Index<PreloadSummary> = files::read_json(&self.directory.join(INDEX_FILE))?;
        if index.binary_hash != hash_binary()? {
            let directory = self.directory.display();
            site.add_warning(format!("another build preloaded this site; delete {directory} to preload it again"));
        }
        files::copy_directory(&self.directory.join(WORK_DIRECTORY), &site.directories.work)?;
        PreloadModel::load(&self.directory)?.save(output_directory)?;
        Ok(Some(index.summary))
    }

    /// Creates the entry atomically from `site`, whose nodes are stopped. Of concurrent labs, the first one wins.
    pub fn store_site(&self, site: &Site, output_directory: &Path, summary: &PreloadSummary) -> Result<()> {
        let parent = self.directory.parent().context("a cache entry has a parent directory")?;
        let staging = tempfile::Builder::new().prefix("incomplete-").tempdir_in(parent)?;
        files::copy_directory(&site.directories.work, &staging.path().join(WORK_DIRECTORY))?;
        PreloadModel::load(output_directory)?.save(staging.path())?;
        files::write_json(&staging.path().join(INDEX_FILE), &Index { binary_hash: hash_binary()?, summary })?;
        let result = std::fs::rename(staging.path(), &self.directory);
        ensure!(self.directory.exists(), "cannot create {}: {result:?}", self.directory.display());
        Ok(())
    }
}

fn hash_binary() -> Result<u64> {
    Ok(xxh3_64(&std::fs::read(std::env::current_exe()?)?))
}

//! The output directory of a run or of one of its shards.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::checker::get_record_directory;
use crate::files;
use crate::host::SiteDirectories;
use crate::report::{PLOT_FILE, REPORT_FILE, TIMES_FILE};
use crate::scenario::Fleet;
use crate::shard::compute_fingerprint;

const MANIFEST_FILE: &str = "run.json";
const SITES_DIRECTORY: &str = "sites";
const FORMAT_VERSION: u32 = 1;

/// Identifies a run. It is the same on all of the run's shards.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunManifest {
    version: u32,
    pub has_site_list: bool,
    pub sites: Vec<String>,
    fingerprint: u64,
}

impl RunManifest {
    pub fn new(fleet: &Fleet, shard_count: usize) -> Self {
        Self {
            version: FORMAT_VERSION,
            has_site_list: fleet.has_site_list,
            sites: fleet.sites.iter().map(|spec| spec.name.clone()).collect(),
            fingerprint: fleet.sites.iter().fold(0, |sum, spec| sum ^ compute_fingerprint(spec, shard_count)),
        }
    }

    pub fn load(directory: &Path) -> Result<Self> {
        files::read_versioned_json(&directory.join(MANIFEST_FILE), FORMAT_VERSION)
            .with_context(|| format!("{} is not the --output of `pallas lab run`", directory.display()))
    }

    pub fn get_site_directory(&self, directory: &Path, site_name: &str) -> PathBuf {
        if self.has_site_list { directory.join(SITES_DIRECTORY).join(site_name) } else { directory.to_owned() }
    }
}

/// Locked against other labs for as long as this value lives.
pub struct OutputDirectory {
    /// An absolute path.
    pub path: PathBuf,
    _lock: File,
}

impl OutputDirectory {
    /// Takes a directory that is missing, empty or the output of an earlier run.
    pub fn open(path: &Path, manifest: &RunManifest) -> Result<Self> {
        files::create_directory(path)?;
        let (lock, manifest_path) = (File::open(path)?, path.join(MANIFEST_FILE));
        ensure!(lock.try_lock().is_ok(), "another lab is using {}; choose another --output", path.display());
        let output = Self { path: path.canonicalize()?, _lock: lock };
        if let Some(entry) = output.list_result_paths().iter().find(|entry| entry.exists() && !manifest_path.exists()) {
            anyhow::bail!(
                "the lab would overwrite {}, which it did not create; choose another --output",
                entry.display()
            );
        }
        files::write_json(&manifest_path, manifest)?;
        Ok(output)
    }

    fn list_result_paths(&self) -> [PathBuf; 7] {
        let SiteDirectories { work, logs } = SiteDirectories::new(&self.path);
        let [sites, report, plot, times] =
            [SITES_DIRECTORY, REPORT_FILE, PLOT_FILE, TIMES_FILE].map(|name| self.path.join(name));
        [work, logs, get_record_directory(&self.path), sites, report, plot, times]
    }

    pub fn remove_earlier_results(&self) -> Result<()> {
        self.list_result_paths().iter().try_for_each(|path| {
            if path.is_file() { Ok(std::fs::remove_file(path)?) } else { files::remove_directory(path) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_in_use_or_with_foreign_files_is_refused() {
        let manifest = RunManifest::new(&Fleet { sites: Vec::new(), has_site_list: true }, 1);
        let (in_use, foreign) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let _output = OutputDirectory::open(in_use.path(), &manifest).unwrap();
        files::create_directory(&foreign.path().join("work")).unwrap();
        for (directory, expected) in [(in_use, "another lab"), (foreign, "did not create")] {
            assert!(OutputDirectory::open(directory.path(), &manifest).err().unwrap().to_string().contains(expected));
        }
    }
}

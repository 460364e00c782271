//! The layout of the files that a site's nodes use on one machine.

use std::path::{Path, PathBuf};

#[derive(Clone, Debug)]
pub struct SiteDirectories {
    /// Holds everything that a preloaded site consists of. It is removed after the run.
    pub work: PathBuf,
    pub logs: PathBuf,
}

impl SiteDirectories {
    pub fn new(output_directory: &Path) -> Self {
        Self { work: output_directory.join("work"), logs: output_directory.join("logs") }
    }

    pub fn get_fleet_directory(&self) -> PathBuf {
        self.work.join("fleet")
    }

    /// The credentials as issued, from which the coordinator supplies all hosts.
    pub fn get_issued_directory(&self) -> PathBuf {
        self.work.join("credentials")
    }

    pub fn get_nodes_directory(&self) -> PathBuf {
        self.work.join("nodes")
    }

    pub fn get_shim_directory(&self) -> PathBuf {
        self.work.join("shim")
    }

    pub fn get_data_directory(&self, node_name: &str) -> PathBuf {
        self.get_nodes_directory().join(node_name)
    }

    pub fn get_snapshot_directory(&self, node_name: &str) -> PathBuf {
        self.get_data_directory(node_name).with_extension("snapshot")
    }

    pub fn get_credential_path(&self, node_name: &str) -> PathBuf {
        self.get_data_directory(node_name).with_extension("credential")
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.logs.join(name).with_extension("log")
    }
}

//! Creates a site's fleet and credentials with the product's set-up commands.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;

use crate::files;
use crate::host::SiteDirectories;
use crate::host::process::{ProcessGroup, run_command};
use crate::scenario::PRIMARY_NAME;

pub struct Fleet {
    site_name: String,
    directories: SiteDirectories,
    binary: PathBuf,
    process_group: Arc<ProcessGroup>,
    foreign_sites: Mutex<HashSet<String>>,
}

impl Fleet {
    pub(super) fn new(
        site_name: String,
        directories: SiteDirectories,
        binary: PathBuf,
        process_group: Arc<ProcessGroup>,
    ) -> Self {
        Self { site_name, directories, binary, process_group, foreign_sites: Mutex::default() }
    }

    /// Returns a `pallas` command that cannot outlive the lab.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = self.process_group.create_command(&self.binary);
        command.args(arguments);
        command
    }

    fn run_fleet_command(&self, mut command: Command) -> Result<()> {
        command.arg("--fleet-dir").arg(self.directories.get_fleet_directory());
        tokio::task::block_in_place(|| run_command(&mut command))
    }

    fn get_issued_path(&self, credential_name: &str) -> PathBuf {
        self.directories.get_issued_directory().join(credential_name)
    }

    fn issue_credential(&self, site_name: &str, role: &str, name: &str, path: &Path) -> Result<()> {
        let mut command = self.create_command(&["credential", "issue", "--site", site_name, "--role", role]);
        command.args(["--name", name, "--output"]).arg(path);
        self.run_fleet_command(command)
    }

    /// Creates the fleet, the site, the credentials of the primary and all devices, and the primary's data directory.
    pub fn initialize_site(&self, device_names: impl IntoIterator<Item = String>) -> Result<()> {
        files::create_directory(&self.directories.get_issued_directory())?;
        self.run_fleet_command(self.create_command(&["fleet", "init"]))?;
        self.run_fleet_command(self.create_command(&["site", "create", &self.site_name]))?;
        self.ensure_server_credential(PRIMARY_NAME, None)?;
        device_names.into_iter().try_for_each(|name| self.issue_device_credential(&name))?;

        let mut command = self.create_command(&["site", "init", "--credential"]);
        command.arg(self.get_issued_path(PRIMARY_NAME));
        run_command(command.arg("--data-dir").arg(self.directories.get_data_directory(PRIMARY_NAME)))
    }

    /// Issues a credential with a new key, in place of any earlier one.
    pub(super) fn issue_device_credential(&self, name: &str) -> Result<()> {
        let path = self.get_issued_path(name);
        let new_path = path.with_extension("new");
        self.issue_credential(&self.site_name, "device", name, &new_path)?;
        Ok(std::fs::rename(new_path, path)?)
    }

    pub(super) fn sign_rekey_order(&self) -> Result<Vec<u8>> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("order");
        let mut command = self.create_command(&["site", "rekey", "--site", &self.site_name, "--output"]);
        command.arg(&path);
        self.run_fleet_command(command)?;
        Ok(std::fs::read(path)?)
    }

    /// Issues the credential of a server that has none, for this site or for `site_name` in the same fleet.
    pub(super) fn ensure_server_credential(&self, name: &str, site_name: Option<&str>) -> Result<()> {
        let path = self.get_issued_path(name);
        if path.exists() {
            return Ok(());
        }
        let site_name = site_name.unwrap_or(&self.site_name);
        if site_name != self.site_name && self.foreign_sites.lock().insert(site_name.to_owned()) {
            self.run_fleet_command(self.create_command(&["site", "create", site_name]))?;
        }
        self.issue_credential(site_name, "server", name, &path)
    }

    pub(super) fn read_credential(&self, name: &str) -> Result<Vec<u8>> {
        Ok(std::fs::read(self.get_issued_path(name))?)
    }
}

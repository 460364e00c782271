//! `pallas site upgrade`: raising a site's format level (rule U2).

use std::path::PathBuf;

use clap::Args;
use pallas_server::admin::AdminClient;
use pallas_server_core::{AdministrationError, ServerState};
use pallas_status::language::Language;
use pallas_status::server::format_device_releases;
use pallas_wire::quorum::GENESIS_VOTER_COUNT;

#[derive(Args, Debug)]
pub struct UpgradeArguments {
    /// Data directory of the serving server, which runs on this computer
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Raise the format level. Without it, the command only lists the nodes that this would exclude
    #[arg(long)]
    yes: bool,
}

impl UpgradeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = AdminClient::connect(&self.data_dir)?;
        let status = server.get_status()?;
        anyhow::ensure!(status.state == ServerState::Serving, AdministrationError::NoEpoch);
        let releases = status.releases;
        let (level, max_level, release) = (releases.format_level, releases.max_format_level, &releases.server);
        if level >= max_level {
            println!("The site already has format level {level}.");
            return Ok(());
        }
        println!("Raising the format level from {level} to {max_level} cannot be undone.");
        println!("It excludes every server older than release {release}, also spares that are switched off.");
        for (name, other) in &releases.other_servers {
            match other {
                Some(other) if other == release => println!("  Kept: {name} (release {other})"),
                Some(other) => println!("  Excluded: {name} (release {other})"),
                None => println!("  Possibly excluded: {name} (run `pallas --version` on it)"),
            }
        }
        println!("Older devices still write, read and hold fragments, but only those of release {release} can vote.");
        println!(
            "Upgrade the tablets that stay on site first. Connected: {}.",
            format_device_releases(&releases, Language::get_english())
        );
        let device_count = releases.device_counts.get(release).copied().unwrap_or(0);
        anyhow::ensure!(device_count >= GENESIS_VOTER_COUNT, AdministrationError::TooFewUpgradedDevices(device_count));
        println!("The site has enough devices of release {release} for its voters.");
        if self.yes {
            println!("The site now has format level {}.", server.raise_format_level()?);
        } else {
            println!("Nothing was changed. Upgrade all spares, then repeat this command with --yes.");
        }
        Ok(())
    }
}

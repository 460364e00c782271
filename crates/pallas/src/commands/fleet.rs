//! `pallas fleet`: commands for headquarters.

use std::path::PathBuf;

use clap::Subcommand;
use pallas_net::fleet::FleetDirectory;

#[derive(Subcommand, Debug)]
pub enum FleetCommand {
    /// Generate the fleet key, which signs every credential
    Init {
        /// Directory for the fleet key and the sites' keys
        #[arg(long, value_name = "DIR")]
        fleet_dir: PathBuf,
    },
}

impl FleetCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init { fleet_dir } => {
                FleetDirectory::create(&fleet_dir)?;
                println!("Created a fleet in {}. Keep this directory secret, and back it up.", fleet_dir.display());
                Ok(())
            }
        }
    }
}

//! `pallas site`: creating a site and starting its history.

use std::path::PathBuf;

use clap::Subcommand;
use pallas_net::fleet::FleetDirectory;

#[derive(Subcommand, Debug)]
pub enum SiteCommand {
    /// Generate the id and data key of a new site
    Create {
        /// Name of the site
        name: String,
        /// Directory created by `pallas fleet init`
        #[arg(long, value_name = "DIR")]
        fleet_dir: PathBuf,
    },
}

impl SiteCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { name, fleet_dir } => {
                FleetDirectory::open(&fleet_dir)?.create_site(&name)?;
                println!("Created site {name:?}. Issue its credentials with `pallas credential issue`.");
                Ok(())
            }
        }
    }
}

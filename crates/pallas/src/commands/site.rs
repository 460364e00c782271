//! `pallas site`: creating a site, starting its history, raising its format level and changing its settings.

use std::path::PathBuf;

use clap::Subcommand;
use pallas_net::fleet::FleetDirectory;

use super::rekey::RekeyArguments;
use super::site_settings::SiteSetting;
use super::upgrade::UpgradeArguments;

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
    /// Start a site's history. Run it once, on the site's first server, before `pallas serve`
    Init {
        /// The first server credential that was issued for the site
        #[arg(long, value_name = "FILE")]
        credential: PathBuf,
        /// Directory for the server's data
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
    /// Let a running site use the storage formats of this release, which older spares cannot rebuild
    Upgrade(UpgradeArguments),
    /// Replace the site's data key, so that revoked servers and replicas cannot read later writes
    Rekey(RekeyArguments),
    /// Change a setting of a running site. The devices store it, so every spare follows it
    #[command(subcommand)]
    Set(SiteSetting),
}

impl SiteCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Upgrade(arguments) => arguments.run(),
            Self::Rekey(arguments) => arguments.run(),
            Self::Set(setting) => setting.run(),
            Self::Init { credential, data_dir } => {
                pallas_server::runtime::initialize_site(&credential, &data_dir)?;
                println!(
                    "Initialized {}. Run `pallas serve` on it, and connect at least 7 devices.",
                    data_dir.display()
                );
                Ok(())
            }
            Self::Create { name, fleet_dir } => {
                FleetDirectory::open(&fleet_dir)?.create_site(&name)?;
                println!("Created site {name:?}. Issue its credentials with `pallas credential issue`.");
                Ok(())
            }
        }
    }
}

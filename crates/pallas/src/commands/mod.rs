//! The subcommands, one module each.

mod credential;
mod fleet;
mod network_options;
mod site;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Create a fleet, and see the state of its sites
    #[command(subcommand)]
    Fleet(fleet::FleetCommand),
    /// Create a site, and start its history
    #[command(subcommand)]
    Site(site::SiteCommand),
    /// Issue and inspect credentials
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Fleet(command) => command.run(),
            Self::Site(command) => command.run(),
            Self::Credential(command) => command.run(),
        }
    }
}

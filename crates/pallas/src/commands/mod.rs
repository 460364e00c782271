//! The subcommands, one module each.

mod authority;
mod backup;
mod check;
mod conflicts;
mod credential;
mod device;
mod erase;
mod export;
mod fleet;
mod import;
mod invite;
mod network_options;
mod rekey;
mod replica;
mod restore;
mod revocation_target;
mod revoke;
mod serve;
mod site;
mod site_settings;
mod staff_card;
mod status;
mod transfer;
mod undo;
mod upgrade;
mod write_selection;

use std::io::Write;

use clap::{CommandFactory, Subcommand};

#[derive(Subcommand)]
pub enum Command {
    /// Run a small site: load it, kill its server, rebuild it on a spare and verify every write
    #[cfg(feature = "lab")]
    Demo,
    /// Run a server. With an empty or old disk, it first rebuilds the site from the devices
    Serve(Box<serve::ServeCommand>),
    /// Show whether work is being saved, and whether the site could rebuild
    Status(status::StatusArguments),
    /// Write the staff card, which says what to do when the server has died, as a page to print
    StaffCard(staff_card::StaffCardArguments),
    /// Load NDJSON, FHIR bulk or CSV files into a running server
    Import(import::ImportCommand),
    /// Check whether the site could rebuild now, and at its emptiest hour of the past week
    Check(check::CheckArguments),
    /// Restore the site from its devices into scratch space, and compare the result with the server's data
    Drill(check::CheckArguments),
    /// Write the records or the history of a server or a backup as NDJSON or CSV
    Export(export::ExportCommand),
    /// Revert the writes that one device made in a period, member by member, and keep all later edits
    Undo(undo::UndoArguments),
    /// List or resolve many conflicts at once
    #[command(subcommand)]
    Conflicts(conflicts::ConflictsCommand),
    /// Move chosen records to another site, and merge them when they return
    #[command(subcommand)]
    Transfer(transfer::TransferCommand),
    /// Write or verify an encrypted, incremental backup, from which a site that is lost whole can continue
    Backup(backup::BackupCommand),
    /// Force a recovery when devices that a spare needs are gone for good. An ordinary rebuild needs only `serve`
    #[command(subcommand)]
    Restore(restore::RestoreCommand),
    /// Create a fleet, and see the state of its sites
    #[command(subcommand)]
    Fleet(fleet::FleetCommand),
    /// Keep a SQL database at headquarters current with the sites' off-site backups
    #[command(subcommand)]
    Replica(replica::ReplicaCommand),
    /// Create a site, and start its history
    #[command(subcommand)]
    Site(site::SiteCommand),
    /// Issue and inspect credentials
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
    /// Run a device, and serve the HTTP API for its apps
    Device(device::DeviceArguments),
    /// Turn a CSV file of device names into a printable sheet of one-time QR invitations
    Invite(invite::InviteArguments),
    /// Turn an invitation into a device credential with a new key
    #[command(alias = "enroll")]
    Enrol(invite::EnrolArguments),
    /// Block a lost device, server, invitation or administrator for good
    Revoke(revoke::RevokeArguments),
    /// Remove a record with its history, or deleted attachments, for good
    Erase(erase::EraseArguments),
    /// Print the completion script for a shell
    Completions {
        /// Shell that will load the script
        shell: clap_complete::Shell,
    },
    /// Test sites of real processes on an emulated link
    #[command(subcommand)]
    #[cfg(feature = "lab")]
    Lab(pallas_lab::cli::LabCommand),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "lab")]
            Self::Demo => pallas_lab::demo::run_demo(),
            #[cfg(feature = "lab")]
            Self::Lab(command) => command.run(),
            Self::Serve(command) => command.run(),
            Self::Import(command) => command.run(),
            Self::Check(arguments) => arguments.run_check(),
            Self::Drill(arguments) => arguments.run_drill(),
            Self::Export(command) => command.run(),
            Self::Undo(arguments) => arguments.run(),
            Self::Conflicts(command) => command.run(),
            Self::Transfer(command) => command.run(),
            Self::Backup(command) => command.run(),
            Self::Restore(command) => command.run(),
            Self::Fleet(command) => command.run(),
            Self::Replica(command) => command.run(),
            Self::Site(command) => command.run(),
            Self::Credential(command) => command.run(),
            Self::Device(arguments) => arguments.run(),
            Self::Invite(arguments) => arguments.run(),
            Self::Enrol(arguments) => arguments.run(),
            Self::Revoke(arguments) => arguments.run(),
            Self::Erase(arguments) => arguments.run(),
            Self::Status(arguments) => arguments.run(),
            Self::StaffCard(arguments) => arguments.run(),
            Self::Completions { shell } => print_completions(shell),
        }
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Arguments::command(), "pallas", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

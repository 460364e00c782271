//! `pallas credential`: issuing and inspecting credential files.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand, ValueEnum};
use pallas_net::fleet::FleetDirectory;
use pallas_net::{Credential, files};
use pallas_wire::identity::{Access, Collections, Role};

#[derive(Subcommand, Debug)]
pub enum CredentialCommand {
    /// Create the credential file of a server, device, site administrator or replica
    Issue(IssueArguments),
    /// Print the site, role, name and public key of a credential file
    Show {
        /// Credential file
        file: PathBuf,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum IssuedRole {
    /// A server or spare; the file contains the site's data key
    Server,
    /// A phone or tablet
    Device,
    /// A person who invites and revokes the devices of one site, without the fleet key
    #[value(alias = "admin")]
    Administrator,
    /// A reader of the site's backups; the file contains the site's data key, but cannot serve or sign
    Replica,
}

#[derive(Args, Debug)]
pub struct AccessArguments {
    /// Collections that the device may read: a comma-separated list, '*' for all, or '' for none
    #[arg(long, value_name = "COLLECTIONS", default_value = "*", value_parser = parse_collections)]
    read: Collections,
    /// Collections that the device may write, in the same form
    #[arg(long, value_name = "COLLECTIONS", default_value = "*", value_parser = parse_collections)]
    write: Collections,
}

impl From<AccessArguments> for Access {
    fn from(arguments: AccessArguments) -> Self {
        Self { read: arguments.read, write: arguments.write }
    }
}

fn parse_collections(text: &str) -> Result<Collections, std::convert::Infallible> {
    Ok(text.split(',').map(str::trim).filter(|name| !name.is_empty()).map(str::to_owned).collect())
}

#[derive(Args, Debug)]
pub struct IssueArguments {
    /// Directory created by `pallas fleet init`
    #[arg(long, value_name = "DIR")]
    fleet_dir: PathBuf,
    /// Site created by `pallas site create`
    #[arg(long, value_name = "NAME")]
    site: String,
    /// What the credential's holder may do
    #[arg(long)]
    role: IssuedRole,
    /// Name shown in status pages and record histories
    #[arg(long)]
    name: String,
    /// File to create; an existing file is never replaced
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    access: AccessArguments,
}

impl CredentialCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Issue(arguments) => issue_credential(arguments),
            Self::Show { file, json } => show_credential(&file, json),
        }
    }
}

fn issue_credential(arguments: IssueArguments) -> anyhow::Result<()> {
    let IssueArguments { fleet_dir, site, role, name, output, access } = arguments;
    let access = Access::from(access);
    let role = match role {
        IssuedRole::Server => Role::Server,
        IssuedRole::Device => Role::Device,
        IssuedRole::Administrator => Role::Administrator,
        IssuedRole::Replica => Role::Replica,
    };
    anyhow::ensure!(
        !role.has_data_key() || access == Access::default(),
        "a {role} holds every collection; omit --read and --write"
    );
    let fleet = FleetDirectory::open(&fleet_dir)?;
    let credential = create_credential_file(
        &output,
        || Ok(fleet.issue_credential(&site, role, &name, access)?),
        |credential| Ok(fleet.withdraw_credential(credential)?),
    )?;
    println!("Wrote the {role} credential {name:?} of site {site:?} to {}.", output.display());
    if credential.require_unused_first_server().is_ok() {
        println!("It is the site's first server credential: run `pallas site init` with it once, on that server.");
    }
    Ok(())
}

/// Reserves `path` before calling `create_credential`, and calls `withdraw_credential` if the result cannot be saved. A
/// wrong path or a full disk thus cannot waste a site's only first server credential.
pub fn create_credential_file(
    path: &Path,
    create_credential: impl FnOnce() -> anyhow::Result<Credential>,
    withdraw_credential: impl FnOnce(&Credential) -> anyhow::Result<()>,
) -> anyhow::Result<Credential> {
    files::create_new_file(path, b"").map_err(|error| anyhow::anyhow!("{error}; choose another --output"))?;
    let credential = create_credential().inspect_err(|_| drop(std::fs::remove_file(path)))?;
    if let Err(error) = credential.save(path) {
        // Only the final fsync may have failed, and a site must not get two first credentials.
        files::remove_file_if_present(path).with_context(|| error.to_string())?;
        withdraw_credential(&credential)?;
        return Err(error.into());
    }
    Ok(credential)
}

fn show_credential(path: &Path, json: bool) -> anyhow::Result<()> {
    let credential = Credential::load_any_role(path)?;
    let (site, peer) = (credential.site(), credential.peer());
    let fields = [
        ("site", site.name.clone()),
        ("site_id", site.id.to_string()),
        ("role", peer.role.to_string()),
        ("name", peer.name.to_string()),
        ("key", peer.key.to_string()),
        ("read", peer.access.read.to_string()),
        ("write", peer.access.write.to_string()),
    ];
    if json {
        println!("{:#}", serde_json::Value::from_iter(fields));
    } else {
        fields.iter().for_each(|(name, value)| println!("{name:8} {value}"));
    }
    Ok(())
}

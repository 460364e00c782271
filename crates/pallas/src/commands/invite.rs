//! `pallas invite` and `pallas enrol`: the two ends of offline enrolment.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use pallas_net::{Credential, files};
use pallas_status::finding::format_count;
use pallas_wire::identity::Role;

use super::authority::AuthorityArguments;
use super::credential::{AccessArguments, create_credential_file};
use crate::enrolment::device_list::{ListedDevice, Roles, read_device_list};
use crate::enrolment::sheet::{Invitation, render_sheet};

#[derive(Args, Debug)]
pub struct InviteArguments {
    /// CSV file with a column "name" or "device name", and optionally a column "role"
    devices: PathBuf,
    #[command(flatten)]
    authority: AuthorityArguments,
    /// HTML file to create; open it in a browser to print it
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// TOML file with the collections of each role: nurse = { read = ["*"], write = ["patients"] }
    #[arg(long, value_name = "FILE", conflicts_with_all = ["read", "write"])]
    roles: Option<PathBuf>,
    #[command(flatten)]
    access: AccessArguments,
    /// Also print each name, key and invitation as JSON, for device management tools
    #[arg(long)]
    json: bool,
}

impl InviteArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let authority = self.authority.load_authority()?;
        let roles = self.roles.as_deref().map(read_roles).transpose()?.unwrap_or_default();
        let read_devices = || read_device_list(File::open(&self.devices)?, &roles, &self.access.into());
        let devices = read_devices().with_context(|| self.devices.display().to_string())?;
        let mut invitations = Vec::new();
        let write_sheet = || {
            for ListedDevice { name, role, access } in devices {
                invitations.push(Invitation { credential: authority.create_invitation(&name, access)?, role });
            }
            let sheet = render_sheet(&authority.site().name, &invitations)?;
            anyhow::Ok(files::create_new_file(&self.output, sheet.as_bytes())?)
        };
        if let Err(error) = write_sheet() {
            // An invitation that nobody has would make its name ambiguous for `pallas revoke`.
            invitations.iter().try_for_each(|invitation| authority.withdraw_invitation(&invitation.credential))?;
            return Err(error);
        }
        if self.json {
            let entries = invitations.iter().map(|Invitation { credential, role }| {
                let (name, key) = (credential.name(), credential.peer().key.to_string());
                serde_json::json!({"name": name, "role": role, "key": key, "invitation": credential.to_text()})
            });
            println!("{:#}", serde_json::Value::from_iter(entries));
        } else {
            println!("Wrote {} to {}.", format_count(invitations.len() as u64, "invitation"), self.output.display());
            println!("Print the file, then delete it: anyone who has an unused invitation can join the site.");
        }
        Ok(())
    }
}

fn read_roles(path: &Path) -> anyhow::Result<Roles> {
    let parse_file = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
    parse_file().with_context(|| path.display().to_string())
}

#[derive(Args, Debug)]
pub struct EnrolArguments {
    /// File with the text of the invitation's QR code, or - for standard input
    #[arg(long, value_name = "FILE")]
    invitation: PathBuf,
    /// Credential file to create, for `pallas device --credential`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl EnrolArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let invitation = if self.invitation == Path::new("-") {
            Credential::from_text(&std::io::read_to_string(std::io::stdin())?)?
        } else {
            Credential::load(&self.invitation, Role::Invitation)?
        };
        let credential = create_credential_file(&self.output, || Ok(invitation.accept_invitation()?), |_| Ok(()))?;
        let (name, site_name) = (credential.name(), &credential.site().name);
        println!("Wrote the device credential {name:?} of site {site_name:?} to {}.", self.output.display());
        Ok(())
    }
}

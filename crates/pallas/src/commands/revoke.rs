//! `pallas revoke`: signing a revocation, and handing it to the site's server (rule I4).

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::{ArgGroup, Args};
use pallas_codec::signing::PublicKey;
use pallas_net::document::Document;
use pallas_server::admin::AdminClient;
use pallas_status::finding::format_duration;
use pallas_wire::identity::Revocation;

use super::authority::{Authority, AuthorityArguments};

#[derive(Args, Debug)]
#[command(group(ArgGroup::new("destination").required(true).multiple(true)))]
pub struct RevokeArguments {
    /// Name or public key of the device, server, invitation or administrator
    #[arg(required_unless_present = "apply")]
    target: Option<String>,
    #[command(flatten)]
    authority: AuthorityArguments,
    /// Apply a revocation file that was written with --output
    #[arg(long, value_name = "FILE", conflicts_with_all = ["target", "output", "credential", "fleet_dir"])]
    apply: Option<PathBuf>,
    /// Data directory of the site's running server
    #[arg(long, value_name = "DIR", group = "destination")]
    data_dir: Option<PathBuf>,
    /// Write the revocation to a file, to be sent to the site
    #[arg(long, value_name = "FILE", group = "destination")]
    output: Option<PathBuf>,
}

impl RevokeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = self.data_dir.as_deref().map(AdminClient::connect).transpose()?;
        let revocation = match self.apply {
            Some(path) => Revocation::read_from(&path)?,
            None => {
                let authority = self.authority.load_authority()?;
                let target = self.target.expect("clap requires a target without --apply");
                authority.sign_revocation(resolve_target(&target, &authority, server.as_mut())?)?
            }
        };
        let key = revocation.key;
        if let Some(path) = &self.output {
            revocation.write_new(path)?;
            println!("Wrote the revocation of key {key} to {}.", path.display());
        }
        match server {
            Some(mut server) => {
                server.revoke_key(revocation)?;
                println!("Key {key} is revoked. The devices hold the revocation, so it survives a rebuild.");
            }
            None => println!("It takes effect when the site runs `pallas revoke --apply FILE --data-dir DIR`."),
        }
        Ok(())
    }
}

fn parse_key(text: &str) -> Option<PublicKey> {
    hex::FromHex::from_hex(text).ok().map(PublicKey)
}

/// A revocation is permanent, so a name must denote exactly one key. Letter case counts only if a name matches exactly.
fn resolve_target(target: &str, authority: &Authority, server: Option<&mut AdminClient>) -> anyhow::Result<PublicKey> {
    if let Some(key) = parse_key(target) {
        return Ok(key);
    }
    let devices = server.map(|server| server.find_devices(target)).transpose()?.unwrap_or_default();
    let has_exact_device = devices.iter().any(|device| device.name == target);
    let subjects = match authority {
        Authority::Fleet { fleet, site } if !has_exact_device => fleet.list_issued(&site.name)?,
        _ => Vec::new(),
    };
    let has_exact_name = has_exact_device || subjects.iter().any(|subject| subject.name == target);
    let is_match = |name: &str| name == target || !has_exact_name && name.to_lowercase() == target.to_lowercase();
    let subjects = subjects.iter().filter(|subject| is_match(&subject.name));
    let mut keys: BTreeMap<_, _> = subjects.map(|subject| (subject.key, subject.role.to_string())).collect();
    for device in devices.iter().filter(|device| is_match(&device.name)) {
        let presence = if device.is_online {
            "online".to_owned()
        } else {
            format!("absent for {}", format_duration(device.absent_seconds))
        };
        keys.extend(parse_key(&device.key).map(|key| (key, presence)));
    }
    if keys.len() > 1 {
        let lines: String = keys.iter().map(|(key, description)| format!("\n  {key} ({description})")).collect();
        bail!(
            "several keys have the name {target:?}; pass one of them instead (`pallas credential show` prints the key \
             of a credential that you want to keep):{lines}"
        );
    }
    keys.into_keys().next().with_context(|| {
        format!("no known key has the name {target:?}; check the name on the status page, or pass the key")
    })
}

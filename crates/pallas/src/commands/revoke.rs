//! `pallas revoke`: signing a revocation, and handing it to the site's server (rule I4).

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::{ArgGroup, Args};
use pallas_codec::signing::PublicKey;
use pallas_net::document::Document;
use pallas_server::admin::AdminClient;
use pallas_status::finding::format_duration;
use pallas_wire::collection::ENROLMENT_COLLECTION;
use pallas_wire::identity::Revocation;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::status::ServerState;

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

/// The first use of an invitation, as the log records it.
struct Enrolment {
    name: String,
    invitation_key: PublicKey,
    device_key: PublicKey,
}

fn list_enrolments(server: &mut AdminClient) -> anyhow::Result<Vec<Enrolment>> {
    let (mut enrolments, mut after) = (Vec::new(), None);
    loop {
        let (collection, prefix, order) = (ENROLMENT_COLLECTION.to_owned(), String::new(), Default::default());
        let query = Query::List { collection, prefix, after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let QueryResult::Records(page) = server.run_query(query)?.result? else {
            bail!("the server's answer is not a page of records");
        };
        enrolments.extend(page.items.iter().filter_map(|record| {
            let (invitation_key, device_key) = record.id.split_once('/')?;
            let name = serde_json::from_slice::<serde_json::Value>(&record.value).ok()?["name"].as_str()?.to_owned();
            Some(Enrolment { name, invitation_key: parse_key(invitation_key)?, device_key: parse_key(device_key)? })
        }));
        after = page.next;
        if after.is_none() {
            return Ok(enrolments);
        }
    }
}

/// A revocation is permanent, so a name must denote exactly one key that the site has not revoked. Letter case counts only
/// if a name matches exactly.
fn resolve_target(target: &str, authority: &Authority, server: Option<&mut AdminClient>) -> anyhow::Result<PublicKey> {
    if let Some(key) = parse_key(target) {
        return Ok(key);
    }
    let (mut names, mut revoked_keys) = (BTreeMap::new(), Vec::new());
    if let Authority::Fleet { fleet, site } = authority {
        let subjects = fleet.list_issued(&site.name)?.into_iter();
        names.extend(subjects.map(|subject| (subject.key, (subject.name, subject.role.to_string()))));
    }
    if let Some(server) = server {
        let (devices, status) = (server.find_devices(target)?, server.get_status()?);
        // An absent device is listed under its first key, and only the log has those of its later invitations.
        if status.state == ServerState::Serving || devices.iter().any(|device| !device.is_online) {
            for Enrolment { name, invitation_key, device_key } in list_enrolments(server)? {
                names.remove(&invitation_key);
                names.insert(device_key, (name, "device".to_owned()));
            }
        }
        for device in devices {
            let presence = if device.is_online {
                "online".to_owned()
            } else {
                format!("absent for {}", format_duration(device.absent_seconds))
            };
            names.extend(parse_key(&device.key).map(|key| (key, (device.name, presence))));
        }
        revoked_keys = status.revoked_keys;
    }
    let has_exact_name = names.values().any(|(name, _)| name == target);
    names.retain(|_, (name, _)| name == target || !has_exact_name && name.to_lowercase() == target.to_lowercase());
    let unrevoked = names.iter().filter(|(key, _)| !revoked_keys.contains(&key.to_string()));
    let keys = BTreeMap::from_iter(unrevoked.map(|(&key, (_, description))| (key, description)));
    if keys.is_empty() && !names.is_empty() {
        bail!("every known key with the name {target:?} is revoked already");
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

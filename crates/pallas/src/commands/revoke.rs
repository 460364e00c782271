//! `pallas revoke`: signing a revocation, and handing it to the site's server (rule I4).

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::{ArgGroup, Args};
use pallas_net::document::{Document, RevocationFile};
use pallas_server::admin::{AdminClient, AdminError};
use pallas_status::keys::describe_key_problems;

use super::authority::AuthorityArguments;
use super::rekey;
use super::revocation_target::KnownKeys;

#[derive(Args, Debug)]
#[command(group(ArgGroup::new("destination").required(true).multiple(true)))]
pub struct RevokeArguments {
    /// Name or public key of the device, server, replica, invitation or administrator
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
    /// Keep the data key although the target has it, for a site whose server runs release 0.4
    #[arg(long, conflicts_with = "apply")]
    no_rekey: bool,
}

impl RevokeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = self.data_dir.as_deref().map(AdminClient::connect).transpose()?;
        let signed = self.apply.as_deref().map(RevocationFile::read_from).transpose()?;
        let authority = signed.is_none().then(|| self.authority.load_authority()).transpose()?;
        let target = signed.as_ref().map(|file| file.revocation.key.to_string()).or(self.target);
        let target = target.expect("clap requires a target without --apply");
        let known_keys = KnownKeys::load(&target, authority.as_ref(), server.as_mut())?;
        let key =
            signed.as_ref().map_or_else(|| known_keys.resolve_target(&target), |signed| Ok(signed.revocation.key))?;
        let file = match &authority {
            Some(authority) => RevocationFile {
                revocation: authority.sign_revocation(key)?,
                rekey_order: if self.no_rekey { None } else { authority.sign_rekey_order(key)? },
            },
            None => signed.expect("only --apply needs no authority"),
        };
        self.output.iter().try_for_each(|path| file.write_new(path))?;
        let RevocationFile { revocation, rekey_order } = file;
        let result = server.as_mut().map_or(Ok(()), |server| server.revoke_key(revocation.clone()));
        // After a timeout, the server blocks the key already.
        if matches!(result, Ok(()) | Err(AdminError::RevocationTimeout)) {
            let recording = authority.iter().try_for_each(|authority| authority.record_revocation(&revocation));
            recording.context("the revocation is valid, but the fleet directory has no record of it")?;
        } else {
            self.output.iter().try_for_each(std::fs::remove_file)?;
        }
        result?;
        if let Some(path) = &self.output {
            println!("Wrote the revocation of key {key} to {}.", path.display());
        }
        match &server {
            Some(_) => println!("Key {key} is revoked. The devices hold the revocation, so it survives a rebuild."),
            None => println!("It takes effect when the site runs `pallas revoke --apply FILE --data-dir DIR`."),
        }
        rekey_order.iter().for_each(rekey::print_recipients);
        match (&mut server, rekey_order) {
            (Some(server), Some(order)) => rekey::apply_order(server, order).context("the data key is not replaced")?,
            (Some(server), None) => {
                describe_key_problems(&server.get_status()?.keys).iter().for_each(|finding| eprintln!("{finding}"))
            }
            (None, _) => {}
        }
        if let Some(lines) = known_keys.format_store_keys(key) {
            let message = format!("the device still has access by another invitation; revoke these too:{lines}");
            ensure!(authority.is_some(), message);
            eprintln!("warning: {message}");
        }
        if authority.is_none() {
            // The signer of a file has resolved the name without the site's enrolments.
            known_keys.check_later_keys(key)?;
        }
        if let Some(lines) = known_keys.format_namesakes(key) {
            eprintln!("warning: these keys have the same name, and stay valid:{lines}");
        }
        Ok(())
    }
}

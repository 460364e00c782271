//! The flags that select who signs an invitation, a revocation or an erasure.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use pallas_codec::rekey::RekeyOrder;
use pallas_codec::signing::PublicKey;
use pallas_net::Credential;
use pallas_net::fleet::FleetDirectory;
use pallas_net::issued::IssuedSubjects;
use pallas_wire::erasure::{ErasureOrder, ErasureTarget};
use pallas_wire::identity::{Access, Revocation, Role, Site, Subject};

#[derive(Args, Debug)]
pub struct AuthorityArguments {
    /// Sign with this site administrator's credential
    #[arg(long, value_name = "FILE", conflicts_with_all = ["fleet_dir", "site"])]
    credential: Option<PathBuf>,
    /// Sign with the fleet key in this directory
    #[arg(long, value_name = "DIR", requires = "site")]
    fleet_dir: Option<PathBuf>,
    /// Site to sign for, with --fleet-dir
    #[arg(long, value_name = "NAME", requires = "fleet_dir")]
    site: Option<String>,
}

pub enum Authority {
    Fleet { fleet: FleetDirectory, site: Site },
    Administrator { credential: Box<Credential>, issued: IssuedSubjects },
}

impl AuthorityArguments {
    pub fn load_authority(self) -> anyhow::Result<Authority> {
        if let Some(path) = self.credential {
            let credential = Box::new(Credential::load(&path, Role::Administrator)?);
            return Ok(Authority::Administrator { credential, issued: IssuedSubjects::for_administrator(&path) });
        }
        let (path, site_name) =
            self.fleet_dir.zip(self.site).context("pass an administrator's --credential, or --fleet-dir and --site")?;
        let fleet = FleetDirectory::open(&path)?;
        Ok(Authority::Fleet { site: fleet.get_site(&site_name)?, fleet })
    }
}

impl Authority {
    pub fn site(&self) -> &Site {
        match self {
            Self::Fleet { site, .. } => site,
            Self::Administrator { credential, .. } => credential.site(),
        }
    }

    pub fn sign_revocation(&self, key: PublicKey) -> anyhow::Result<Revocation> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.sign_revocation(site, key)?,
            Self::Administrator { credential, .. } => credential.sign_revocation(key)?,
        })
    }

    /// Returns a new data key that leaves out `revoked_key`, if this is the fleet key and has given that one a data key.
    pub fn sign_rekey_order(&self, revoked_key: PublicKey) -> anyhow::Result<Option<RekeyOrder>> {
        let Self::Fleet { fleet, site } = self else { return Ok(None) };
        let is_due =
            self.list_issued()?.iter().any(|subject| subject.key == revoked_key && subject.role.has_data_key());
        Ok(is_due.then(|| fleet.sign_rekey_order(site, Some(revoked_key))).transpose()?)
    }

    pub fn sign_erasure(&self, target: ErasureTarget) -> anyhow::Result<ErasureOrder> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.sign_erasure(site, target),
            Self::Administrator { credential, .. } => credential.sign_erasure(target)?,
        })
    }

    pub fn create_invitation(&self, name: &str, access: Access) -> anyhow::Result<Credential> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.issue_credential(&site.name, Role::Invitation, name, access)?,
            Self::Administrator { credential, issued } => {
                let invitation = credential.create_invitation(name, access)?;
                let subject = &invitation.chain().last().expect("a verified chain has a certificate").subject;
                // The credential may be on read-only media.
                if let Err(error) = issued.insert_subject(subject) {
                    eprintln!("warning: {error}; until it is used, revoke {name:?} by its key {}", subject.key);
                }
                invitation
            }
        })
    }

    /// Undoes [`Self::create_invitation`] for an `invitation` of which no copy exists.
    pub fn withdraw_invitation(&self, invitation: &Credential) -> anyhow::Result<()> {
        match self {
            Self::Fleet { fleet, .. } => Ok(fleet.withdraw_credential(invitation)?),
            Self::Administrator { issued, .. } => Ok(issued.remove_subject(invitation.peer().key)?),
        }
    }

    pub fn list_issued(&self) -> anyhow::Result<Vec<Subject>> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.open_issued(&site.name)?.list_subjects()?,
            Self::Administrator { issued, .. } => issued.list_subjects()?,
        })
    }

    pub fn record_revocation(&self, revocation: &Revocation) -> anyhow::Result<()> {
        match self {
            Self::Fleet { fleet, .. } => Ok(fleet.record_revocation(revocation)?),
            Self::Administrator { .. } => Ok(()),
        }
    }
}

//! The flags that select who signs an invitation, a revocation or an erasure.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use pallas_codec::signing::PublicKey;
use pallas_net::Credential;
use pallas_net::fleet::FleetDirectory;
use pallas_wire::erasure::{ErasureOrder, ErasureTarget};
use pallas_wire::identity::{Access, Revocation, Role, Site};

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
    Administrator(Box<Credential>),
}

impl AuthorityArguments {
    pub fn load_authority(self) -> anyhow::Result<Authority> {
        if let Some(path) = self.credential {
            return Ok(Authority::Administrator(Box::new(Credential::load(&path, Role::Administrator)?)));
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
            Self::Administrator(credential) => credential.site(),
        }
    }

    pub fn sign_revocation(&self, key: PublicKey) -> anyhow::Result<Revocation> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.sign_revocation(site, key)?,
            Self::Administrator(credential) => credential.sign_revocation(key)?,
        })
    }

    pub fn sign_erasure(&self, target: ErasureTarget) -> anyhow::Result<ErasureOrder> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.sign_erasure(site, target),
            Self::Administrator(credential) => credential.sign_erasure(target)?,
        })
    }

    pub fn create_invitation(&self, name: &str, access: Access) -> anyhow::Result<Credential> {
        Ok(match self {
            Self::Fleet { fleet, site } => fleet.issue_credential(&site.name, Role::Invitation, name, access)?,
            Self::Administrator(credential) => credential.create_invitation(name, access)?,
        })
    }
}

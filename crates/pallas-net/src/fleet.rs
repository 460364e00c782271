//! The fleet directory at headquarters: the fleet key, each site's data key, and a record of issued credentials.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use pallas_codec::cipher::DataKey;
use pallas_codec::keyring::Keyring;
use pallas_codec::rekey::{RekeyError, RekeyOrder};
use pallas_codec::signing::{PublicKey, SigningKey};
use pallas_codec::versioned::Format;
use pallas_wire::erasure::{ErasureOrder, ErasureTarget};
use pallas_wire::forced_recovery::{RecoveryOrder, RecoveryRequest};
use pallas_wire::identity::{Access, Revocation, Role, Site, SiteId, Subject};
use serde::{Deserialize, Serialize};

use crate::credential::Issuer;
use crate::document::{Document, DocumentError};
use crate::files::{self, FileError};
use crate::issued::{IssuedSubjects, is_key_name};
use crate::{Credential, CredentialError, validate_name};

const FLEET_KEY_FILE: &str = "fleet-key";
const PUBLIC_KEY_FILE: &str = "fleet-public-key";
const REVOKED_DIRECTORY: &str = "revoked";
const SITES_DIRECTORY: &str = "sites";
const SITE_KEY_FILE: &str = "site-key";
const FIRST_SERVER_FILE: &str = "first-server";
const ISSUED_DIRECTORY: &str = "issued";
const ORDERS_DIRECTORY: &str = "recovery-orders";
const REKEY_DIRECTORY: &str = "rekey-orders";
const REKEY_EXTENSION: &str = ".order";

#[derive(Debug, thiserror::Error)]
pub enum FleetError {
    #[error("the site has used all of its 255 recovery orders; export it, and import the data into a new site")]
    GenerationsExhausted,
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Document(#[from] DocumentError),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error(transparent)]
    Rekey(#[from] RekeyError),
    #[error("{} already holds a fleet key; add a site to it with `pallas site create`", .0.display())]
    FleetExists(PathBuf),
    #[error("{} holds no fleet key; check --fleet-dir, or create a fleet with `pallas fleet init`", .0.display())]
    FleetNotFound(PathBuf),
    #[error("site {0:?} already exists; issue its credentials with `pallas credential issue`")]
    SiteExists(String),
    #[error("the fleet has no site {0:?}; check --site, or create the site with `pallas site create`")]
    SiteNotFound(String),
    #[error("site name {0:?} must not start with a period or contain a slash or backslash")]
    InvalidSiteName(String),
    #[error("the key belongs to site {0:?}; check --site")]
    KeyOfOtherSite(String),
}

#[derive(Serialize, Deserialize)]
struct FleetKeyFile {
    signing_seed: DataKey,
}

impl Document for FleetKeyFile {
    const FORMAT: Format = Format::new("fleet key", 1);
}

#[derive(Serialize, Deserialize)]
struct SiteKeyFile {
    site: Site,
    data_key: DataKey,
}

impl Document for SiteKeyFile {
    const FORMAT: Format = Format::new("site key", 1);
}

impl Document for Revocation {
    const FORMAT: Format = Format::new("revocation", 1);
}

impl Document for RekeyOrder {
    const FORMAT: Format = Format::new("rekey order", 1);
}

#[derive(Serialize, Deserialize)]
struct PublicKeyFile(PublicKey);

impl Document for PublicKeyFile {
    const FORMAT: Format = Format::new("fleet public key", 1);
}

/// Reads a copy of the one file of a fleet directory that may be published.
pub fn read_public_key(path: &Path) -> Result<PublicKey, DocumentError> {
    Ok(PublicKeyFile::read_from(path)?.0)
}

#[derive(Debug)]
pub struct FleetDirectory {
    path: PathBuf,
    signing_key: SigningKey,
}

impl FleetDirectory {
    /// Generates a fleet key in `path`. An existing key is never replaced.
    pub fn create(path: &Path) -> Result<Self, FleetError> {
        files::create_private_directory(&path.join(SITES_DIRECTORY))?;
        let key_file = FleetKeyFile { signing_seed: DataKey::generate(&mut rand::rng()) };
        if !is_created(key_file.write_new(&path.join(FLEET_KEY_FILE)))? {
            return Err(FleetError::FleetExists(path.to_owned()));
        }
        let fleet = Self::open(path)?;
        PublicKeyFile(fleet.signing_key.public_key()).write_to(&path.join(PUBLIC_KEY_FILE))?;
        Ok(fleet)
    }

    pub fn open(path: &Path) -> Result<Self, FleetError> {
        let key_file: FleetKeyFile =
            read_if_present(&path.join(FLEET_KEY_FILE))?.ok_or_else(|| FleetError::FleetNotFound(path.to_owned()))?;
        Ok(Self { path: path.to_owned(), signing_key: SigningKey::from_seed(&key_file.signing_seed.0) })
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Generates the id and data key of a new site.
    pub fn create_site(&self, name: &str) -> Result<Site, FleetError> {
        let directory = self.get_site_directory(name)?;
        files::create_private_directory(&directory.join(ISSUED_DIRECTORY))?;
        let site = Site { fleet_key: self.signing_key.public_key(), id: SiteId(rand::random()), name: name.to_owned() };
        let key_file = SiteKeyFile { site, data_key: DataKey::generate(&mut rand::rng()) };
        if !is_created(key_file.write_new(&directory.join(SITE_KEY_FILE)))? {
            return Err(FleetError::SiteExists(name.to_owned()));
        }
        Ok(key_file.site)
    }

    pub fn get_site(&self, name: &str) -> Result<Site, FleetError> {
        Ok(self.read_site_key(name)?.site)
    }

    pub fn list_sites(&self) -> Result<Vec<Site>, FleetError> {
        let mut sites = Vec::new();
        for directory in files::list_directory(&self.path.join(SITES_DIRECTORY))?.iter().filter(|path| path.is_dir()) {
            sites.extend(read_if_present::<SiteKeyFile>(&directory.join(SITE_KEY_FILE))?.map(|file| file.site));
        }
        Ok(sites)
    }

    /// Generates and records a credential. Only a site's first server credential can start its history (rule I3).
    pub fn issue_credential(
        &self,
        site_name: &str,
        role: Role,
        name: &str,
        access: Access,
    ) -> Result<Credential, FleetError> {
        let site = self.get_site(site_name)?;
        let keyring = role.has_data_key().then(|| self.open_keyring(&site)).transpose()?;
        let directory = self.get_site_directory(site_name)?;
        let issuer = Issuer { site: &site, chain: &[], signing_key: &self.signing_key };
        let mut credential = issuer.issue_credential(role, name, access)?;
        let subject = &credential.chain()[0].subject;
        self.open_issued(site_name)?.insert_subject(subject)?;
        if let Some(keyring) = keyring {
            let is_first_server =
                role == Role::Server && is_created(subject.write_new(&directory.join(FIRST_SERVER_FILE)))?;
            credential.add_secrets(&keyring, is_first_server);
        }
        Ok(credential)
    }

    /// Undoes [`Self::issue_credential`] for a `credential` of which no copy exists.
    pub fn withdraw_credential(&self, credential: &Credential) -> Result<(), FleetError> {
        let site_name = &credential.site().name;
        if credential.require_unused_first_server().is_ok() {
            let path = self.get_site_directory(site_name)?.join(FIRST_SERVER_FILE);
            std::fs::remove_file(&path)
                .and_then(|()| files::sync_parent(&path))
                .map_err(FileError::wrap("delete", &path))?;
        }
        Ok(self.open_issued(site_name)?.remove_subject(credential.peer().key)?)
    }

    /// Returns the record of all credentials that this directory issued for a site.
    pub fn open_issued(&self, site_name: &str) -> Result<IssuedSubjects, FleetError> {
        Ok(IssuedSubjects(self.get_site_directory(site_name)?.join(ISSUED_DIRECTORY)))
    }

    /// Signs the revocation of `key`. It has no effect until the site's server commits it.
    pub fn sign_revocation(&self, site: &Site, key: PublicKey) -> Result<Revocation, FleetError> {
        for other in self.list_sites()?.into_iter().filter(|other| other.id != site.id) {
            if self.open_issued(&other.name)?.contains_key(key) {
                return Err(FleetError::KeyOfOtherSite(other.name));
            }
        }
        Ok(Revocation::sign(site, key, None, &self.signing_key))
    }

    /// Makes `fleet status` skip the reports of the revoked key, and later recovery orders carry `revocation`.
    pub fn record_revocation(&self, revocation: &Revocation) -> Result<(), FleetError> {
        let directory = self.path.join(REVOKED_DIRECTORY);
        files::create_private_directory(&directory)?;
        Ok(revocation.write_to(&directory.join(revocation.key.to_string()))?)
    }

    pub fn sign_erasure(&self, site: &Site, target: ErasureTarget) -> ErasureOrder {
        ErasureOrder::sign(site, target, None, &self.signing_key)
    }

    /// Returns whether this directory has signed a revocation of `key`.
    pub fn is_revoked(&self, key: PublicKey) -> bool {
        self.path.join(REVOKED_DIRECTORY).join(key.to_string()).exists()
    }

    /// Returns the revocations that this directory has signed for `site`.
    pub fn list_revocations(&self, site: &Site) -> Result<Vec<Revocation>, FleetError> {
        let paths = files::list_expected_files(&self.path.join(REVOKED_DIRECTORY), is_key_name)?;
        let mut revocations: Vec<_> = paths.iter().map(|path| Revocation::read_from(path)).collect::<Result<_, _>>()?;
        revocations.retain(|revocation| revocation.verify(site).is_ok());
        Ok(revocations)
    }

    /// Signs `request` under a generation above that of every earlier order for its site, and records the order.
    ///
    /// A certificate under an order may need no promise, so only the signer can keep two spares out of one epoch.
    pub fn sign_recovery_request(&self, request: RecoveryRequest) -> Result<RecoveryOrder, FleetError> {
        self.get_site(&request.site_name)?;
        let directory = self.get_site_directory(&request.site_name)?.join(ORDERS_DIRECTORY);
        files::create_private_directory(&directory)?;
        let mut signed_generations = Vec::new();
        for path in files::list_expected_files(&directory, |name| name.parse::<u16>().is_ok())? {
            signed_generations.push(RecoveryOrder::read_from(&path)?.request.generation);
        }
        let request = request.select_unused_generation(&signed_generations).ok_or(FleetError::GenerationsExhausted)?;
        let order = request.sign(&self.signing_key);
        order.write_new(&directory.join(order.request.generation.to_string()))?;
        Ok(order)
    }

    /// Returns the keys of `site`, with the rekey orders that this directory has.
    pub fn open_keyring(&self, site: &Site) -> Result<Keyring, FleetError> {
        let holder = site.create_key_holder(&self.signing_key);
        let keyring = Keyring::for_holder(self.read_site_key(&site.name)?.data_key, holder, &[]);
        let directory = self.get_site_directory(&site.name)?.join(REKEY_DIRECTORY);
        let is_order_name = |name: &str| name.ends_with(REKEY_EXTENSION) && !name.starts_with('.');
        for path in files::list_expected_files(&directory, is_order_name)? {
            let order = RekeyOrder::read_from(&path)?;
            keyring.check_order(&order)?;
            keyring.open_orders(&[order].into_iter().collect());
        }
        Ok(keyring)
    }

    /// Signs and records a new data key for the unrevoked servers and replicas of `site`, except `excluded_key`.
    pub fn sign_rekey_order(&self, site: &Site, excluded_key: Option<PublicKey>) -> Result<RekeyOrder, FleetError> {
        let subjects = self.open_issued(&site.name)?.list_subjects()?.into_iter().filter(|subject| {
            subject.role.has_data_key() && !self.is_revoked(subject.key) && Some(subject.key) != excluded_key
        });
        let order = RekeyOrder::sign(
            &site.create_key_holder(&self.signing_key),
            subjects.map(|subject| (subject.key, subject.name)),
            &self.open_keyring(site)?.list_later_keys(),
            &mut rand::rng(),
        )?;
        let directory = self.get_site_directory(&site.name)?.join(REKEY_DIRECTORY);
        files::create_private_directory(&directory)?;
        order.write_new(&directory.join(format!("{}{REKEY_EXTENSION}", order.key_id())))?;
        Ok(order)
    }

    /// Lists the servers and replicas that are revoked, here or by `is_revoked_at_site`, but have the newest key of `site`.
    pub fn list_revoked_key_holders(
        &self,
        site: &Site,
        is_revoked_at_site: impl Fn(PublicKey) -> bool,
    ) -> Result<Vec<Subject>, FleetError> {
        let orders = self.open_keyring(site)?.get_orders();
        let is_recipient =
            |key| orders.get_newest().is_none_or(|order| order.iter_recipients().any(|(other, _)| other == key));
        let mut subjects = self.open_issued(&site.name)?.list_subjects()?;
        // An order omits only the credentials that this directory has revoked, and later ones, which have its key.
        subjects.retain(|&Subject { key, role, .. }| {
            role.has_data_key() && if self.is_revoked(key) { is_recipient(key) } else { is_revoked_at_site(key) }
        });
        Ok(subjects)
    }

    fn read_site_key(&self, name: &str) -> Result<SiteKeyFile, FleetError> {
        read_if_present(&self.get_site_directory(name)?.join(SITE_KEY_FILE))?
            .ok_or_else(|| FleetError::SiteNotFound(name.to_owned()))
    }

    fn get_site_directory(&self, name: &str) -> Result<PathBuf, FleetError> {
        validate_name(name)?;
        if name.starts_with('.') || name.contains(['/', '\\']) {
            return Err(FleetError::InvalidSiteName(name.to_owned()));
        }
        Ok(self.path.join(SITES_DIRECTORY).join(name))
    }
}

/// Maps the result of creating a file to `false` if the file already existed.
fn is_created(result: Result<(), FileError>) -> Result<bool, FileError> {
    match result {
        Err(error) if error.cause.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|()| true),
    }
}

fn read_if_present<T: Document>(path: &Path) -> Result<Option<T>, DocumentError> {
    match T::read_from(path) {
        Err(DocumentError::File(error)) if error.cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

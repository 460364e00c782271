//! A node's credential file: its trust anchor, certificate chain and secret keys (rule I1).

use std::path::Path;

use pallas_codec::cipher::DataKey;
use pallas_codec::keyring::Keyring;
use pallas_codec::signing::{PublicKey, SigningKey};
use pallas_codec::versioned::{DecodeError, Format, Migration, migrate};
use pallas_wire::erasure::{ErasureOrder, ErasureTarget};
use pallas_wire::identity::{Access, Certificate, CertificateError, Peer, Revocation, Role, Site, Subject};
use serde::{Deserialize, Serialize};

use crate::document::{Document, DocumentError};
use crate::files::{FileError, replace_file};

/// Every handshake carries the name, up to twice.
const MAX_NAME_BYTES: usize = 128;

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error(transparent)]
    Document(#[from] DocumentError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("credential {name:?} has role {actual}, but this needs role {expected}; {}", suggest_command(*actual, *expected))]
    WrongRole { name: String, expected: Role, actual: Role },
    #[error("name {0:?} must have 1 to {MAX_NAME_BYTES} bytes, no control character, and no space at either end")]
    InvalidName(String),
    #[error(
        "credential {0:?} is not the site's first server credential; a spare needs no `site init`, only `pallas serve`"
    )]
    NotFirstServer(String),
    #[error(
        "credential {0:?} was already used for `site init`; run `pallas serve`, which rebuilds an empty data directory \
         from the devices"
    )]
    AlreadyUsed(String),
}

fn suggest_command(actual: Role, expected: Role) -> String {
    match (actual, expected) {
        (Role::Invitation, Role::Device) => "turn it into a device credential with `pallas enrol`".to_owned(),
        (_, Role::Invitation) => "create one with `pallas invite`".to_owned(),
        _ => format!("create one with `pallas credential issue --role {expected}`"),
    }
}

/// Whether a credential may start the site's history (rule I3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum GenesisPermission {
    Absent,
    Unused,
    Used,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct CredentialFile {
    site: Site,
    chain: Vec<Certificate>,
    signing_seed: DataKey,
    data_key: Option<DataKey>,
    genesis_permission: GenesisPermission,
}

impl Document for CredentialFile {
    const FORMAT: Format = Format::new("credential", 1);
}

/// A credential that was issued after a rekey, with the keys of the orders so far, which cannot list it.
#[derive(Serialize, Deserialize)]
struct RekeyedCredentialFile(CredentialFile, Vec<DataKey>);

impl Document for RekeyedCredentialFile {
    const FORMAT: Format = Format::new(CredentialFile::FORMAT.name, 2);
    const MIGRATIONS: &'static [Migration<Self>] = &[migrate::<CredentialFile, _>];
}

impl From<CredentialFile> for RekeyedCredentialFile {
    fn from(file: CredentialFile) -> Self {
        Self(file, Vec::new())
    }
}

/// A credential whose certificate chain has been verified.
#[derive(Clone, Debug)]
pub struct Credential {
    file: CredentialFile,
    later_keys: Vec<DataKey>,
    peer: Peer,
    signing_key: SigningKey,
}

/// A key that signs certificates, and its own chain, which is empty for the fleet key.
pub(crate) struct Issuer<'a> {
    pub site: &'a Site,
    pub chain: &'a [Certificate],
    pub signing_key: &'a SigningKey,
}

impl Issuer<'_> {
    /// Generates a key and certifies it.
    pub fn issue_credential(&self, role: Role, name: &str, access: Access) -> Result<Credential, CredentialError> {
        validate_name(name)?;
        let signing_seed = DataKey::generate(&mut rand::rng());
        let key = SigningKey::from_seed(&signing_seed.0).public_key();
        let mut chain = self.chain.to_vec();
        chain.push(Certificate::sign(
            self.site,
            Subject { key, name: name.to_owned(), role, access },
            self.signing_key,
        ));
        let (site, genesis_permission) = (self.site.clone(), GenesisPermission::Absent);
        Credential::from_file(CredentialFile { site, chain, signing_seed, data_key: None, genesis_permission }.into())
    }
}

/// Checks the name of a node or site.
pub fn validate_name(name: &str) -> Result<(), CredentialError> {
    let is_valid =
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.trim() == name && !name.contains(char::is_control);
    is_valid.then_some(()).ok_or_else(|| CredentialError::InvalidName(name.to_owned()))
}

impl Credential {
    /// Reads the credential at `path`, which must have the role `expected`.
    pub fn load(path: &Path, expected: Role) -> Result<Self, CredentialError> {
        let credential = Self::load_any_role(path)?;
        credential.require_role(expected)?;
        Ok(credential)
    }

    /// Reads the credential at `path`, which must be that of a server or a replica.
    pub fn load_with_data_key(path: &Path) -> Result<Self, CredentialError> {
        let credential = Self::load_any_role(path)?;
        credential.data_key()?;
        Ok(credential)
    }

    pub fn load_any_role(path: &Path) -> Result<Self, CredentialError> {
        Self::from_file(RekeyedCredentialFile::read_from(path)?)
    }

    /// Parses the contents of a credential file or of an invitation's QR code.
    pub fn from_text(text: &str) -> Result<Self, CredentialError> {
        Self::from_file(RekeyedCredentialFile::from_text(text)?)
    }

    fn from_file(RekeyedCredentialFile(file, later_keys): RekeyedCredentialFile) -> Result<Self, CredentialError> {
        let peer = file.site.verify_chain(&file.chain)?;
        let signing_key = SigningKey::from_seed(&file.signing_seed.0);
        if signing_key.public_key() != peer.key {
            return Err(CredentialFile::FORMAT.report_corruption("the key does not match the certificate").into());
        }
        Ok(Self { file, later_keys, peer, signing_key })
    }

    pub(crate) fn add_secrets(&mut self, keyring: &Keyring, is_first_server: bool) {
        (self.file.data_key, self.later_keys) = (Some(keyring.get_initial_key().clone()), keyring.list_later_keys());
        if is_first_server {
            self.file.genesis_permission = GenesisPermission::Unused;
        }
    }

    /// Returns the text form, which contains the secret keys.
    pub fn to_text(&self) -> String {
        if self.later_keys.is_empty() {
            return self.file.to_text();
        }
        RekeyedCredentialFile(self.file.clone(), self.later_keys.clone()).to_text()
    }

    /// Atomically writes an owner-only file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        replace_file(path, (self.to_text() + "\n").as_bytes())
    }

    pub fn site(&self) -> &Site {
        &self.file.site
    }

    /// The identity that other nodes see.
    pub fn peer(&self) -> &Peer {
        &self.peer
    }

    pub fn name(&self) -> &str {
        &self.peer.name
    }

    pub fn role(&self) -> Role {
        self.peer.role
    }

    pub fn chain(&self) -> &[Certificate] {
        &self.file.chain
    }

    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// The site's initial data key, which only the credentials of servers and replicas carry.
    pub fn data_key(&self) -> Result<&DataKey, CredentialError> {
        self.file.data_key.as_ref().ok_or_else(|| self.report_wrong_role(Role::Server))
    }

    /// Returns a new keyring, which gains the keys of the rekey orders that it opens.
    pub fn create_keyring(&self) -> Result<Keyring, CredentialError> {
        let holder = self.site().create_key_holder(&self.signing_key);
        Ok(Keyring::for_holder(self.data_key()?.clone(), holder, &self.later_keys))
    }

    /// Returns a secret that only the holder of this credential can compute. Re-enrolment changes it.
    pub fn derive_secret(&self, domain: &str) -> DataKey {
        self.file.signing_seed.derive_subkey(domain)
    }

    pub fn require_role(&self, expected: Role) -> Result<(), CredentialError> {
        (self.role() == expected).then_some(()).ok_or_else(|| self.report_wrong_role(expected))
    }

    fn report_wrong_role(&self, expected: Role) -> CredentialError {
        CredentialError::WrongRole { name: self.name().to_owned(), expected, actual: self.role() }
    }

    /// Succeeds only for the site's first server credential, until [`Credential::mark_used`] (rule I3).
    pub fn require_unused_first_server(&self) -> Result<(), CredentialError> {
        match self.file.genesis_permission {
            GenesisPermission::Unused => Ok(()),
            GenesisPermission::Absent => Err(CredentialError::NotFirstServer(self.name().to_owned())),
            GenesisPermission::Used => Err(CredentialError::AlreadyUsed(self.name().to_owned())),
        }
    }

    /// Durably records in the credential file at `path` that `site init` has used it.
    pub fn mark_used(&mut self, path: &Path) -> Result<(), CredentialError> {
        self.require_unused_first_server()?;
        self.file.genesis_permission = GenesisPermission::Used;
        // Replacing a symbolic link would leave its target unmarked.
        Ok(self.save(&path.canonicalize().map_err(FileError::wrap("resolve", path))?)?)
    }

    /// As an administrator, creates the invitation of the device `name`.
    pub fn create_invitation(&self, name: &str, access: Access) -> Result<Self, CredentialError> {
        self.require_role(Role::Administrator)?;
        self.as_issuer().issue_credential(Role::Invitation, name, access)
    }

    /// Turns this invitation into a device credential with a newly generated key.
    pub fn accept_invitation(&self) -> Result<Self, CredentialError> {
        self.require_role(Role::Invitation)?;
        self.as_issuer().issue_credential(Role::Device, self.name(), self.peer.access.clone())
    }

    /// As an administrator, signs the revocation of `key`.
    pub fn sign_revocation(&self, key: PublicKey) -> Result<Revocation, CredentialError> {
        self.require_role(Role::Administrator)?;
        Ok(Revocation::sign(self.site(), key, self.chain().first().cloned(), &self.signing_key))
    }

    pub fn sign_erasure(&self, target: ErasureTarget) -> Result<ErasureOrder, CredentialError> {
        self.require_role(Role::Administrator)?;
        Ok(ErasureOrder::sign(self.site(), target, self.chain().first().cloned(), &self.signing_key))
    }

    fn as_issuer(&self) -> Issuer<'_> {
        Issuer { site: self.site(), chain: self.chain(), signing_key: &self.signing_key }
    }
}

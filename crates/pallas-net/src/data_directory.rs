//! The data directory of a server or device.

use std::fs::{self, File, Permissions};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use pallas_codec::versioned::{DecodeError, Format};
use pallas_wire::identity::{Role, Site};
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::Credential;
use crate::document::{Document, DocumentError};
use crate::files::{self, FileError};

const BINDING_FILE: &str = "site-binding";
const HTTP_ADDRESS_FILE: &str = "http-address";

#[derive(Debug, thiserror::Error)]
pub enum DataDirectoryError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Document(#[from] DocumentError),
    #[error("data directory {} is in use by another process; stop that process or choose another directory", .0.display())]
    InUse(PathBuf),
    #[error(
        "data directory {} is in an app group's container, where iOS ends a suspended app that holds a lock; \
         use the app's own container", .0.display()
    )]
    SharedContainer(PathBuf),
    #[error("{} is not a pallas data directory and is not empty; choose a new or empty directory", .0.display())]
    NotEmpty(PathBuf),
    #[error(
        "data directory {} belongs to another site, {actual}, but the credential is for {expected}; \
         use that site's credential or an empty directory", path.display()
    )]
    OtherSite { path: PathBuf, expected: String, actual: String },
    #[error("data directory {} belongs to a {actual}, not a {expected}; choose another directory", path.display())]
    OtherRole { path: PathBuf, expected: Role, actual: Role },
    #[error(
        "data directory {} has format version {actual}, but this build supports up to {supported}; upgrade pallas",
        path.display()
    )]
    TooNew { path: PathBuf, actual: u32, supported: u32 },
}

#[derive(Serialize, Deserialize)]
struct Binding {
    format_version: u32,
    site: Site,
    role: Role,
}

impl Document for Binding {
    const FORMAT: Format = Format::new("site binding", 1);
}

/// An owner-only directory that belongs to one site and role, and is locked for as long as this value lives.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Opens or creates the directory for the site and role of `credential`. `format_version` is the version of the
    /// caller's file layout. An error leaves an existing directory unchanged.
    pub fn open(path: &Path, credential: &Credential, format_version: u32) -> Result<Self, DataDirectoryError> {
        if cfg!(target_os = "ios") && path.ancestors().any(|ancestor| ancestor.ends_with("Shared/AppGroup")) {
            return Err(DataDirectoryError::SharedContainer(path.to_owned()));
        }
        files::create_private_directory(path)?;
        let lock = File::open(path).map_err(FileError::wrap("open", path))?;
        // `File::try_lock` is unsupported on Android.
        flock(&lock, FlockOperation::NonBlockingLockExclusive).map_err(|error| match error {
            Errno::WOULDBLOCK => DataDirectoryError::InUse(path.to_owned()),
            cause => FileError::wrap("lock", path)(cause.into()).into(),
        })?;
        let directory = Self { path: path.to_owned(), _lock: lock };
        let expected = Binding { format_version, site: credential.site().clone(), role: credential.role() };
        if directory.join(BINDING_FILE).exists() || directory.has_layout_of(expected.role) {
            directory.check_binding(&expected)?;
        } else {
            directory.create_binding(&expected)?;
        }
        Ok(directory)
    }

    /// Returns whether a server or device has used `path` as its data directory.
    pub fn is_bound(path: &Path) -> bool {
        path.join(BINDING_FILE).exists()
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path.join(name)
    }

    /// Atomically and durably replaces the owner-only file `name`.
    pub fn replace_file(&self, name: impl AsRef<Path>, contents: &[u8]) -> Result<(), FileError> {
        files::replace_file(&self.join(name), contents)
    }

    /// Records where the process that has locked `path` serves HTTP. A failure, such as a full disk, is only logged.
    pub fn record_http_address(path: &Path, address: SocketAddr) {
        let address = address.to_string();
        if !Self::read_http_address(path).is_ok_and(|recorded| recorded == address)
            && let Err(error) = files::replace_file(&path.join(HTTP_ADDRESS_FILE), address.as_bytes())
        {
            tracing::warn!(%error, "`pallas status` will need --http");
        }
    }

    pub fn read_http_address(path: &Path) -> Result<String, FileError> {
        let path = path.join(HTTP_ADDRESS_FILE);
        fs::read_to_string(&path).map_err(FileError::wrap("read", &path))
    }

    /// Recognizes a data directory that has lost its binding.
    fn has_layout_of(&self, role: Role) -> bool {
        let has_any = |names: &[&str]| names.iter().any(|name| self.join(name).exists());
        match role {
            Role::Server => has_any(&["stripes"]) && has_any(&["values", "batches", "records"]),
            _ => has_any(&["store-key", "store-key-copy"]),
        }
    }

    fn rewrite_binding(&self, binding: &Binding) {
        if let Err(error) = binding.write_to(&self.join(BINDING_FILE)) {
            tracing::warn!(%error, "the site binding stays unchanged until the next start");
        }
    }

    fn create_binding(&self, binding: &Binding) -> Result<(), DataDirectoryError> {
        if files::list_directory(&self.path)?.iter().any(|entry| !entry.ends_with("lost+found")) {
            return Err(DataDirectoryError::NotEmpty(self.path.clone()));
        }
        fs::set_permissions(&self.path, Permissions::from_mode(0o700))
            .map_err(FileError::wrap("set the permissions of", &self.path))?;
        Ok(binding.write_to(&self.join(BINDING_FILE))?)
    }

    fn check_binding(&self, expected: &Binding) -> Result<(), DataDirectoryError> {
        let actual = match Binding::read_from(&self.join(BINDING_FILE)) {
            Ok(actual) => actual,
            Err(error @ DocumentError::Decode { cause: DecodeError::TooNew { .. }, .. }) => return Err(error.into()),
            Err(DocumentError::File(error)) if error.cause.kind() == std::io::ErrorKind::PermissionDenied => {
                return Err(error.into());
            }
            // The loss of this one file must not make the intact files unreachable.
            Err(error) => {
                tracing::warn!(%error, "rewriting the site binding from the credential");
                self.rewrite_binding(expected);
                return Ok(());
            }
        };
        let path = self.path.clone();
        let describe_site = |binding: &Binding| format!("{:?} (id {:?})", binding.site.name, binding.site.id);
        if actual.site.id != expected.site.id {
            Err(DataDirectoryError::OtherSite {
                path,
                expected: describe_site(expected),
                actual: describe_site(&actual),
            })
        } else if actual.role != expected.role {
            Err(DataDirectoryError::OtherRole { path, expected: expected.role, actual: actual.role })
        } else if actual.format_version > expected.format_version {
            Err(DataDirectoryError::TooNew { path, actual: actual.format_version, supported: expected.format_version })
        } else {
            if actual.format_version < expected.format_version {
                // An older build must refuse the directory from now on.
                self.rewrite_binding(expected);
            }
            Ok(())
        }
    }
}

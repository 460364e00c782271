//! The record of the credentials that a fleet key or an administrator has issued, by which `pallas revoke` finds a name.

use std::path::{Path, PathBuf};

use pallas_codec::signing::PublicKey;
use pallas_codec::versioned::Format;
use pallas_wire::identity::Subject;

use crate::document::{Document, DocumentError};
use crate::files::{self, FileError};

impl Document for Subject {
    const FORMAT: Format = Format::new("issued subject", 1);
}

/// A directory with one file for each key. It contains no secret.
#[derive(Debug)]
pub struct IssuedSubjects(pub(crate) PathBuf);

impl IssuedSubjects {
    /// Returns the record of the administrator with the credential file `path`, which is `PATH.issued`.
    pub fn for_administrator(path: &Path) -> Self {
        let mut name = path.canonicalize().unwrap_or_else(|_| path.to_owned()).into_os_string();
        name.push(".issued");
        Self(name.into())
    }

    pub fn insert_subject(&self, subject: &Subject) -> Result<(), FileError> {
        files::create_private_directory(&self.0)?;
        subject.write_new(&self.0.join(subject.key.to_string()))
    }

    pub fn remove_subject(&self, key: PublicKey) -> Result<(), FileError> {
        let path = self.0.join(key.to_string());
        files::remove_file_if_present(&path).map_err(FileError::wrap("delete", &path))
    }

    pub fn contains_key(&self, key: PublicKey) -> bool {
        self.0.join(key.to_string()).exists()
    }

    pub fn list_subjects(&self) -> Result<Vec<Subject>, DocumentError> {
        files::list_expected_files(&self.0, is_key_name)?.iter().map(|path| Subject::read_from(path)).collect()
    }
}

/// Returns whether `name` is a public key in hexadecimal.
pub(crate) fn is_key_name(name: &str) -> bool {
    name.len() == 2 * size_of::<PublicKey>() && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

//! The encoding of stored and wire formats: one version byte, then the value in postcard.
//!
//! To change a stored type, keep its old definition as `ThingV1`, implement `From<ThingV1> for Thing`, raise the
//! format's version, and decode with `FORMAT.decode_migrating(encoded, &[migrate::<ThingV1, _>])`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cipher::DecryptionError;
use crate::compression::DecompressionError;
use crate::keyring::{KeyId, KeyringError};

/// Why encoded bytes could not be decoded. Only `Corrupt` data may be repaired or deleted; the rest is intact.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{format} has format version {version}, but this build supports up to {supported}; upgrade pallas")]
    TooNew { format: &'static str, version: u8, supported: u8 },
    #[error("{format} has format version {version}, which this build cannot migrate to version {supported}")]
    TooOld { format: &'static str, version: u8, supported: u8 },
    #[error("{format} is corrupt: {reason}")]
    Corrupt { format: &'static str, reason: Corruption },
    #[error("{format} is encrypted under key {key_id}, which this node lacks")]
    UnknownKey { format: &'static str, key_id: KeyId },
}

/// What is wrong with corrupt input.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Corruption {
    #[error("the input is empty")]
    Empty,
    #[error("format version 0 does not exist")]
    VersionZero,
    #[error("{0} trailing bytes")]
    TrailingBytes(usize),
    #[error(transparent)]
    Deserialization(#[from] postcard::Error),
    #[error(transparent)]
    Decompression(#[from] DecompressionError),
    #[error(transparent)]
    Decryption(#[from] DecryptionError),
    #[error(transparent)]
    Base64(#[from] base64::DecodeError),
    #[error("the text does not start with {0:?}")]
    MissingPrefix(String),
    #[error("the declared size {size} exceeds {max_size}")]
    TooLarge { size: usize, max_size: usize },
    #[error("it was encoded with a different dictionary")]
    WrongDictionary,
    /// The input parses, but violates the described rule of its format.
    #[error("{0}")]
    InvalidContent(&'static str),
}

impl From<&'static str> for Corruption {
    fn from(description: &'static str) -> Self {
        Self::InvalidContent(description)
    }
}

/// Decodes the body of one older version into the current type `T`, and returns it with the bytes that follow it.
pub type Migration<T> = fn(&[u8]) -> postcard::Result<(T, &[u8])>;

/// The [`Migration`] from the version whose type was `Old`. A type that did not change is its own `Old`.
pub fn migrate<Old: DeserializeOwned + Into<T>, T>(body: &[u8]) -> postcard::Result<(T, &[u8])> {
    postcard::take_from_bytes::<Old>(body).map(|(old, trailing)| (old.into(), trailing))
}

/// The name and current version of a format. Versions start at 1, so that zeroed bytes are corrupt.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub name: &'static str,
    pub version: u8,
}

impl Format {
    pub const fn new(name: &'static str, version: u8) -> Self {
        Self { name, version }
    }

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        postcard::to_extend(value, vec![self.version]).expect("postcard supports every type of a versioned format")
    }

    /// Decodes the output of [`Self::encode`] at the current version only. Trailing bytes are an error.
    pub fn decode<'a, T: Deserialize<'a>>(self, encoded: &'a [u8]) -> Result<T, DecodeError> {
        self.reject_trailing_bytes(postcard::take_from_bytes(self.strip_version(encoded)?))
    }

    /// Like [`Self::decode`], but also reads older versions: version 1 with `migrations[0]`, and so on.
    pub fn decode_migrating<'a, T: Deserialize<'a>>(
        self,
        encoded: &'a [u8],
        migrations: &[Migration<T>],
    ) -> Result<T, DecodeError> {
        debug_assert_eq!(
            migrations.len() + 1,
            usize::from(self.version),
            "{} needs one migration per old version",
            self.name
        );
        let (version, body) = self.split_version(encoded)?;
        match migrations.get(usize::from(version) - 1) {
            Some(migration) => self.reject_trailing_bytes(migration(body)),
            None => self.decode(encoded),
        }
    }

    /// Returns the version of `encoded`, from 1 to the current one, and the bytes after it.
    pub fn split_version(self, encoded: &[u8]) -> Result<(u8, &[u8]), DecodeError> {
        match encoded.split_first() {
            None => Err(self.report_corruption(Corruption::Empty)),
            Some((0, _)) => Err(self.report_corruption(Corruption::VersionZero)),
            Some((&version, _)) if version > self.version => {
                Err(DecodeError::TooNew { format: self.name, version, supported: self.version })
            }
            Some((&version, body)) => Ok((version, body)),
        }
    }

    /// Checks that `encoded` has the current version and returns the bytes after the version byte.
    pub fn strip_version(self, encoded: &[u8]) -> Result<&[u8], DecodeError> {
        match self.split_version(encoded)? {
            (version, body) if version == self.version => Ok(body),
            (version, _) => Err(DecodeError::TooOld { format: self.name, version, supported: self.version }),
        }
    }

    fn reject_trailing_bytes<T>(self, decoded: postcard::Result<(T, &[u8])>) -> Result<T, DecodeError> {
        match decoded {
            Ok((value, [])) => Ok(value),
            Ok((_, trailing)) => Err(self.report_corruption(Corruption::TrailingBytes(trailing.len()))),
            Err(error) => Err(self.report_corruption(error)),
        }
    }

    /// Returns the error for input of this format that did not decrypt.
    pub fn report_keyring_error(self, error: KeyringError) -> DecodeError {
        match error {
            KeyringError::UnknownKey(key_id) => DecodeError::UnknownKey { format: self.name, key_id },
            KeyringError::Corrupt(error) => self.report_corruption(error),
        }
    }

    /// Returns the error for corrupt input of this format.
    pub fn report_corruption(self, reason: impl Into<Corruption>) -> DecodeError {
        DecodeError::Corrupt { format: self.name, reason: reason.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMAT: Format = Format::new("test value", 1);

    #[test]
    fn round_trips_a_value() {
        assert_eq!(FORMAT.decode(&FORMAT.encode(&(7u32, "text"))), Ok((7u32, "text")));
    }

    #[test]
    fn distinguishes_newer_versions_from_corruption() {
        assert!(matches!(FORMAT.decode::<u8>(&[2, 0]), Err(DecodeError::TooNew { version: 2, .. })));
        for encoded in [&[][..], &[0, 0], &[1], &[1, 0, 0]] {
            assert!(matches!(FORMAT.decode::<u8>(encoded), Err(DecodeError::Corrupt { .. })), "{encoded:?}");
        }
    }

    #[test]
    fn migrates_every_older_version() {
        let format = Format::new("test value", 3);
        let decode = |encoded: &[u8]| format.decode_migrating(encoded, &[migrate::<bool, i64>, migrate::<u8, i64>]);
        assert_eq!(decode(&FORMAT.encode(&true)), Ok(1));
        assert_eq!(decode(&[2, 200]), Ok(200));
        assert_eq!(decode(&format.encode(&-5i64)), Ok(-5));
        assert!(matches!(decode(&[2, 200, 0]), Err(DecodeError::Corrupt { .. })));
    }

    #[test]
    fn does_not_report_an_older_version_as_corrupt() {
        let result = Format::new("test value", 2).decode::<u8>(&FORMAT.encode(&0u8));
        assert!(matches!(result, Err(DecodeError::TooOld { version: 1, supported: 2, .. })));
    }
}

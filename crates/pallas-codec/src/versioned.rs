//! The encoding of stored and wire formats: one version byte, then the value in postcard.

use serde::{Deserialize, Serialize};

/// Why encoded bytes could not be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("{format} has format version {version}, but this build supports up to {supported}; upgrade pallas")]
    TooNew { format: &'static str, version: u8, supported: u8 },
    #[error("{format} is corrupt: {reason}")]
    Corrupt { format: &'static str, reason: String },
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

    /// Decodes the output of [`Self::encode`]. Trailing bytes are an error.
    pub fn decode<'a, T: Deserialize<'a>>(self, encoded: &'a [u8]) -> Result<T, DecodeError> {
        match postcard::take_from_bytes(self.strip_version(encoded)?) {
            Ok((value, [])) => Ok(value),
            Ok((_, trailing)) => Err(self.report_corruption(format_args!("{} trailing bytes", trailing.len()))),
            Err(error) => Err(self.report_corruption(error)),
        }
    }

    /// Checks the version byte of `encoded` and returns the bytes after it.
    pub fn strip_version(self, encoded: &[u8]) -> Result<&[u8], DecodeError> {
        match encoded.split_first() {
            Some((&version, body)) if version == self.version => Ok(body),
            Some((&version, _)) if version > self.version => {
                Err(DecodeError::TooNew { format: self.name, version, supported: self.version })
            }
            Some((version, _)) => Err(self.report_corruption(format_args!("format version {version} does not exist"))),
            None => Err(self.report_corruption("the input is empty")),
        }
    }

    /// Returns the error for corrupt input of this format.
    pub fn report_corruption(self, reason: impl std::fmt::Display) -> DecodeError {
        DecodeError::Corrupt { format: self.name, reason: reason.to_string() }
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
}

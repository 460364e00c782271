//! The off-site backup: a site's saved writes as immutable objects in a bucket.
//!
//! docs/formats/copy.md has the objects and rules O1 to O4. Readers turn them into a backup directory, or follow them.

mod bucket;
mod budget;
mod catalog;
mod download;
mod http;
mod location;
mod log_uploader;
mod objects;
mod packer;
mod round;
mod schedule;
mod spool;
mod state_uploader;
#[cfg(test)]
mod tests;
mod update;
mod writer;

use pallas_codec::versioned::DecodeError;
use pallas_net::files::FileError;
use pallas_status::finding::format_bytes;

pub use self::bucket::Bucket;
pub use self::catalog::Catalog;
pub use self::download::{download_backup, verify_bucket};
pub(crate) use self::download::{prepare_seed_directory, start_seed_download};
pub(super) use self::location::has_signed_values;
pub use self::location::{BackupLocation, BucketUrl};
pub use self::objects::{LogOffset, PackBody, PackName, State};
pub(crate) use self::packer::LogEvent;
pub use self::schedule::OffsiteOptions;
pub(crate) use self::schedule::OffsiteSchedule;
pub use self::update::{OffsiteUpdate, upload_update};
use super::CopyError;

pub type Result<T, E = OffsiteError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum OffsiteError {
    #[error("{url} needs the environment variable {name}")]
    MissingVariable { url: BucketUrl, name: &'static str },
    #[error("the environment variable {name} is invalid: {cause}")]
    InvalidVariable { name: &'static str, cause: String },
    #[error("cannot reach {url}: {cause}")]
    Unreachable { url: BucketUrl, cause: String },
    #[error("cannot {operation} {url}: {cause}")]
    Refused { url: BucketUrl, operation: &'static str, cause: String },
    #[error("the daily budget of {} has no room for {} more", format_bytes(*limit_bytes), format_bytes(*needed_bytes))]
    BudgetExhausted { limit_bytes: u64, needed_bytes: u64 },
    #[error("{0} holds no state of a site yet; check the URL, or wait for the server's first upload")]
    NoState(BucketUrl),
    #[error("{0} holds another site, another history or a directory backup; choose another URL")]
    OtherHistory(BucketUrl),
    #[error(
        "a server of the later epoch {epoch} has written to {url}; if that was a rehearsal of a forced recovery, choose \
         another URL"
    )]
    LaterEpoch { url: BucketUrl, epoch: u64 },
    #[error("{0} has lost its newest state; the next update replaces it")]
    LostState(BucketUrl),
    #[error("object {name} of {url} is missing or damaged; delete it, and the next update replaces it")]
    DamagedObject { url: BucketUrl, name: String },
    #[error("the bucket lacks {stripe_count} stripes that this server is still copying from the devices")]
    RemoteStripes { stripe_count: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Credential(#[from] pallas_net::CredentialError),
    #[error(transparent)]
    Copy(#[from] CopyError),
}

impl From<FileError> for OffsiteError {
    fn from(error: FileError) -> Self {
        Self::Copy(error.into())
    }
}

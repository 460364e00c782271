//! The errors that an app can get from its device.

use pallas_model::record::InvalidChange;
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::query::QueryError;

use crate::storage::StorageError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error("{0}")]
    InvalidRequest(String),
    /// `member` is a dotted path, which is empty for the whole record.
    #[error("{message}")]
    SchemaViolation { member: String, message: String },
    #[error("{0}")]
    NotFound(String),
    #[error("the request has {actual} {unit}, but the limit is {limit}; split it")]
    TooLarge { unit: &'static str, actual: usize, limit: usize },
    #[error(
        "the device's storage cap is reached or its disk is full; free space, or connect so that the outbox drains"
    )]
    StorageFull,
    #[error(
        "the site's devices have room for {free_bytes} bytes of attachments or large values, but this needs \
         {required_bytes}; add devices, raise their storage caps, or erase deleted attachments"
    )]
    SiteFull { required_bytes: u64, free_bytes: u64 },
    #[error("upload {0} is complete or saved, so it cannot be cancelled; delete the attachment instead")]
    UploadCompleted(String),
    #[error("the device has no server; retry when it is online")]
    Offline,
    #[error("the server did not answer within the timeout; retry later")]
    Timeout,
    #[error("the totals wait for this device's pending writes; retry later, subscribe, or use consistency `confirmed`")]
    PendingWrites,
    #[error("subscription {0:?} is not fully cached; retry when the device has been online")]
    IncompleteSubscription(String),
    #[error(transparent)]
    Refused(#[from] ReadRefusal),
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The driver must discard the transaction and load the state machine again.
    #[error("the device's store failed ({0}); retry, with an idempotency key if this was a write")]
    Storage(#[from] StorageError),
    #[error("the device is closed")]
    Closed,
}

impl From<InvalidChange> for ClientError {
    fn from(error: InvalidChange) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl ClientError {
    /// Returns the error's stable name, which the HTTP API and the bindings report.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::InvalidRequest(_)
            | Self::SchemaViolation { .. }
            | Self::UploadCompleted(_)
            | Self::Query(QueryError::Invalid(_)) => "invalid_request",
            Self::NotFound(_) | Self::Query(QueryError::UnknownIndex(_)) => "not_found",
            Self::TooLarge { .. } => "too_large",
            Self::StorageFull | Self::SiteFull { .. } | Self::Storage(StorageError::Full) => "storage_full",
            Self::Storage(_) => "storage_failed",
            Self::Offline | Self::Timeout | Self::PendingWrites | Self::IncompleteSubscription(_) => "offline",
            Self::Refused(ReadRefusal::Restoring) => "restoring",
            Self::Refused(ReadRefusal::NoQuorum) => "no_quorum",
            Self::Refused(ReadRefusal::Overloaded) => "overloaded",
            Self::Refused(ReadRefusal::Forbidden) => "forbidden",
            Self::Query(QueryError::IndexBuilding(_)) => "index_building",
            Self::Closed => "closed",
        }
    }

    /// Returns whether the same request can succeed later without any action by the app.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Refused(refusal) => *refusal != ReadRefusal::Forbidden,
            Self::Query(error) => matches!(error, QueryError::IndexBuilding(_)),
            Self::Offline
            | Self::Timeout
            | Self::PendingWrites
            | Self::IncompleteSubscription(_)
            | Self::Storage(_)
            | Self::StorageFull
            | Self::SiteFull { .. } => true,
            Self::InvalidRequest(_)
            | Self::SchemaViolation { .. }
            | Self::UploadCompleted(_)
            | Self::NotFound(_)
            | Self::TooLarge { .. }
            | Self::Closed => false,
        }
    }

    /// Fails with [`Self::TooLarge`] if `actual` exceeds `limit`.
    pub fn check_limit(unit: &'static str, actual: usize, limit: usize) -> Result<(), Self> {
        if actual > limit { Err(Self::TooLarge { unit, actual, limit }) } else { Ok(()) }
    }

    /// For the `error` of a `put`. A row that does not fit fails one request, and not the transaction.
    pub(crate) fn from_refused_row(error: StorageError) -> Self {
        if error == StorageError::Full { Self::StorageFull } else { error.into() }
    }

    /// Separates a failure of the store, which ends the transaction, from an error that concerns only one request.
    pub fn split_storage_error<T>(result: Result<T, Self>) -> Result<Result<T, Self>, StorageError> {
        match result {
            Err(Self::Storage(error)) => Err(error),
            result => Ok(result),
        }
    }
}

//! The exceptions of the bindings.

use pallas_device::ClientError;

pub type Result<T, E = PallasError> = std::result::Result<T, E>;

/// The variants follow the error codes of the HTTP API.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[error("{0}")]
pub enum PallasError {
    /// The credential, the data directory, the encryption key or an address cannot be used.
    Open(String),
    InvalidRequest(String),
    Forbidden(String),
    NotFound(String),
    TooLarge(String),
    StorageFull(String),
    Offline(String),
    Restoring(String),
    Closed(String),
    /// Another condition that ends by itself, such as a lack of quorum or an index that is being built.
    Unavailable(String),
}

impl PallasError {
    pub fn from_open_failure(cause: impl ToString) -> Self {
        Self::Open(cause.to_string())
    }
}

impl From<ClientError> for PallasError {
    fn from(error: ClientError) -> Self {
        let create_variant = match error.get_code() {
            "invalid_request" => Self::InvalidRequest,
            "forbidden" => Self::Forbidden,
            "not_found" => Self::NotFound,
            "too_large" => Self::TooLarge,
            "storage_full" => Self::StorageFull,
            "offline" => Self::Offline,
            "restoring" => Self::Restoring,
            "closed" => Self::Closed,
            _ => Self::Unavailable,
        };
        create_variant(error.to_string())
    }
}

//! Library types that the other languages see as strings and integers.

use bytes::Bytes;
use pallas_device::{WriteId, WritePosition};

use crate::error::PallasError;

/// Values cross as text, which keeps their member order and numbers, and leaves the choice of JSON library to the app.
pub type JsonText = Bytes;

uniffi::custom_type!(JsonText, String, {
    remote,
    try_lift: |text| Ok(text.into()),
    lower: |text| String::from_utf8_lossy(&text).into_owned(),
});

uniffi::custom_type!(WritePosition, u64, {
    remote,
    try_lift: |position| Ok(WritePosition(position)),
    lower: |position| position.0,
});

uniffi::custom_type!(WriteId, String, {
    remote,
    try_lift: |text| text.parse::<WriteId>().map_err(|error| PallasError::InvalidRequest(error.to_string()).into()),
    lower: |write_id| write_id.to_string(),
});

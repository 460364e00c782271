//! Requests about many records, in messages of a bounded size.

use anyhow::Result;
use pallas_codec::entry::RecordKey;
use pallas_server::admin::AdminError;

pub const KEYS_PER_MESSAGE: usize = 100_000;

/// Returns the answer of `send_request` for each of `keys`.
pub fn request_for_keys<T>(
    keys: impl IntoIterator<Item = RecordKey>,
    mut send_request: impl FnMut(Vec<RecordKey>) -> Result<Vec<T>, AdminError>,
) -> Result<Vec<T>> {
    let (mut keys, mut answers) = (keys.into_iter().peekable(), Vec::new());
    while keys.peek().is_some() {
        answers.extend(send_request(keys.by_ref().take(KEYS_PER_MESSAGE).collect())?);
    }
    Ok(answers)
}

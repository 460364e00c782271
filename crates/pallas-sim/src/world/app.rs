//! The state of the app on a simulated device.

use pallas_codec::entry::{RecordKey, WriteId};

#[derive(Default)]
pub(crate) struct App {
    /// The record that only this app writes. `None` makes the app start another.
    pub counter_key: Option<RecordKey>,
    /// The write that creates `counter_key`, until the device has accepted it.
    pub unaccepted_creation: Option<WriteId>,
    pub last_accepted_write: Option<WriteId>,
    /// The number of times that the app has read the whole log.
    pub log_read_count: u64,
}

//! Decodes the sections of compact blocks on demand.

use std::cell::Cell;
use std::sync::Arc;

use pallas_codec::block::{Dictionary, get_raw_size};
use pallas_codec::entry::LogEntry;

use crate::store::table::PageDecoder;

thread_local! {
    static DECODED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Returns the raw size of all sections that this thread has decoded. A query bounds its cost with it.
pub fn get_decoded_bytes() -> u64 {
    DECODED_BYTES.get()
}

pub fn create_section_decoder(dictionary: Arc<Dictionary>) -> PageDecoder<LogEntry> {
    Arc::new(move |section| {
        let mut entries = Vec::new();
        dictionary.visit_section(section, &mut |entry| entries.push(entry))?;
        let raw_size = entries.iter().map(get_raw_size).sum::<usize>() as u64;
        DECODED_BYTES.set(DECODED_BYTES.get() + raw_size);
        Ok((entries, raw_size))
    })
}

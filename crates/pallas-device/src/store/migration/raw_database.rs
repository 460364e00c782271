//! Finds rows in the bytes of a damaged SQLite database, without its header and its trees.
//!
//! The layout is that of <https://sqlite.org/fileformat2.html>.

use std::collections::BTreeMap;

pub const PAGE_BYTES: usize = 4096;
pub const FRAME_HEADER_BYTES: usize = 24;
const LOG_HEADER_BYTES: usize = 32;
const PAGE_NUMBER_BYTES: usize = 4;

/// The bounds on the part of a record that is in its cell. The rest is in a chain of overflow pages.
const MAX_LOCAL_BYTES: usize = PAGE_BYTES - 35;
const MIN_LOCAL_BYTES: usize = (PAGE_BYTES - 12) * 32 / 255 - 23;

const KEY_BYTES: usize = 8;
/// The serial type of a blob of n bytes is 2n + 12.
const KEY_TYPE: u8 = 2 * KEY_BYTES as u8 + 12;

/// The pages that replace those of the database file, by page number.
type Overlay<'a> = BTreeMap<usize, &'a [u8]>;

pub fn iter_frames(write_ahead_log: &[u8]) -> impl Iterator<Item = &[u8]> {
    write_ahead_log.get(LOG_HEADER_BYTES..).unwrap_or_default().chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES)
}

fn read_page_number(bytes: &[u8]) -> Option<usize> {
    Some(u32::from_be_bytes(*bytes.first_chunk()?) as usize)
}

pub struct RawDatabase<'a> {
    database: &'a [u8],
    write_ahead_log: &'a [u8],
    /// One for each salt, because damage may hide which frames are current, and an empty one.
    overlays: BTreeMap<&'a [u8], Overlay<'a>>,
}

impl<'a> RawDatabase<'a> {
    pub fn new(database: &'a [u8], write_ahead_log: &'a [u8]) -> Self {
        let mut overlays = BTreeMap::from([(&[][..], Overlay::new())]);
        for (header, page) in iter_frames(write_ahead_log).map(|frame| frame.split_at(FRAME_HEADER_BYTES)) {
            overlays.entry(&header[8..16]).or_default().extend(read_page_number(header).map(|number| (number, page)));
        }
        Self { database, write_ahead_log, overlays }
    }

    /// Iterates over the key and value of all bytes that resemble a row with a key of 8 bytes, the newest first.
    pub fn iter_candidate_rows(&self) -> impl Iterator<Item = (&'a [u8], Vec<u8>)> {
        let files = [self.write_ahead_log, self.database].into_iter();
        let suffixes = files.flat_map(|file| (0..file.len()).rev().map(move |offset| &file[offset..]));
        suffixes.filter_map(parse_record_header).flat_map(move |(record, header_bytes, record_bytes)| {
            let overlay_count = if record_bytes <= MAX_LOCAL_BYTES { 1 } else { self.overlays.len() };
            self.overlays.values().take(overlay_count).filter_map(move |overlay| {
                let value = self.read_record(record, record_bytes, overlay)?.split_off(header_bytes + KEY_BYTES);
                Some((&record[header_bytes..header_bytes + KEY_BYTES], value))
            })
        })
    }

    /// Returns the `record_bytes` bytes of the record that begins with the cell's payload at the start of `cell`.
    fn read_record(&self, cell: &[u8], record_bytes: usize, overlay: &Overlay) -> Option<Vec<u8>> {
        if record_bytes <= MAX_LOCAL_BYTES {
            return cell.get(..record_bytes).map(Vec::from);
        }
        (record_bytes <= self.database.len() + self.write_ahead_log.len()).then_some(())?;
        let local_bytes = MIN_LOCAL_BYTES + (record_bytes - MIN_LOCAL_BYTES) % (PAGE_BYTES - PAGE_NUMBER_BYTES);
        let (local, mut link) =
            cell.split_at_checked(if local_bytes <= MAX_LOCAL_BYTES { local_bytes } else { MIN_LOCAL_BYTES })?;
        let mut record = local.to_vec();
        while record.len() < record_bytes {
            let number = read_page_number(link)?;
            let read_database_page = || self.database.chunks_exact(PAGE_BYTES).nth(number.checked_sub(1)?);
            link = overlay.get(&number).copied().or_else(read_database_page)?;
            record.extend(&link[PAGE_NUMBER_BYTES..]);
        }
        record.truncate(record_bytes);
        Some(record)
    }
}

/// Returns `record`, the size of its header and its whole size, if it begins with the header of a key and a value.
fn parse_record_header(record: &[u8]) -> Option<(&[u8], usize, usize)> {
    let [header_bytes @ 3..=6, KEY_TYPE, ..] = *record else { return None };
    let header_bytes = usize::from(header_bytes);
    let value_type = record.get(2..header_bytes)?.iter().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7F));
    Some((record, header_bytes, header_bytes + KEY_BYTES + value_type.checked_sub(12)? / 2))
}

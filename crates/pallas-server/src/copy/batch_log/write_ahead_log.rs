//! Verifies SQLite's write-ahead log, of which SQLite ignores everything after the first damage without an error.
//!
//! The layout is that of <https://sqlite.org/fileformat2.html#the_write_ahead_log>.

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

fn read_words<const COUNT: usize>(bytes: &[u8]) -> [u32; COUNT] {
    std::array::from_fn(|index| u32::from_be_bytes(bytes.as_chunks().0[index]))
}

fn extend_checksum(checksum: [u32; 2], data: &[u8], read_word: fn([u8; 4]) -> u32) -> [u32; 2] {
    data.as_chunks().0.as_chunks().0.iter().fold(checksum, |[first, second], &[left, right]| {
        let first = first.wrapping_add(read_word(left)).wrapping_add(second);
        [first, second.wrapping_add(read_word(right)).wrapping_add(first)]
    })
}

/// Returns whether each frame in `contents` is either valid or left from an earlier use of the file.
pub(super) fn is_intact(contents: &[u8]) -> bool {
    let Some((header, frames)) = contents.split_at_checked(HEADER_BYTES) else { return contents.is_empty() };
    let [magic, _, page_bytes] = read_words(header);
    let read_word = if magic & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let (salt, mut checksum) = (&header[16..24], extend_checksum([0; 2], &header[..24], read_word));
    if checksum != read_words(&header[24..]) {
        return false;
    }
    let mut frames = frames.chunks_exact(FRAME_HEADER_BYTES + page_bytes as usize);
    let has_salt = |frame: &[u8]| frame[8..16] == *salt;
    for frame in frames.by_ref() {
        let covered_parts = [&frame[..8], &frame[FRAME_HEADER_BYTES..]];
        checksum = covered_parts.into_iter().fold(checksum, |sum, data| extend_checksum(sum, data, read_word));
        match (has_salt(frame), checksum == read_words(&frame[16..])) {
            (true, true) => {}
            (false, false) => break,
            _ => return false,
        }
    }
    !frames.any(has_salt)
}

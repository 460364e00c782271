//! Compresses each message of an ordered stream against the earlier ones. journal/push.md has the measurements.

use uuid::Uuid;
use uuid::fmt::Hyphenated;

use crate::compression::{compress_with_prefix, decompress_with_prefix};

/// The history is a multiple of the last messages, within these bounds, because each message indexes it anew. They are
/// part of the protocol.
const HISTORY_MULTIPLE: usize = 8;
const MIN_HISTORY_BYTES: usize = 48 << 10;
const MAX_HISTORY_BYTES: usize = 256 << 10;

/// No UTF-8 text has these bytes. The first precedes the 16 bytes of a UUID, and the second a literal one of the two.
const UUID_MARKER: u8 = 0xff;
const ESCAPE_MARKER: u8 = 0xfe;

/// The end of a stream, of which the sender and the receiver have the same.
#[derive(Clone, Debug, Default)]
pub struct StreamHistory(Vec<u8>);

impl StreamHistory {
    /// Returns the compressed `message`, and the size that [`Self::decompress`] needs.
    pub fn compress(&mut self, message: &[u8]) -> (Vec<u8>, usize) {
        let packed = pack_uuids(message);
        let compressed = compress_with_prefix(&packed, &[&self.0]);
        self.append_message(&packed);
        (compressed, packed.len())
    }

    /// Allocates `size` bytes. Returns `None` if `compressed` is corrupt.
    pub fn decompress(&mut self, compressed: &[u8], size: usize) -> Option<Vec<u8>> {
        let packed = decompress_with_prefix(compressed, &[&self.0], size).ok()?;
        self.append_message(&packed);
        unpack_uuids(&packed)
    }

    fn append_message(&mut self, packed: &[u8]) {
        let max_size = (HISTORY_MULTIPLE * packed.len()).clamp(MIN_HISTORY_BYTES, MAX_HISTORY_BYTES);
        let max_size = max_size.max(self.0.len() / 8 * 7);
        let packed = &packed[packed.len().saturating_sub(max_size)..];
        self.0 = [&self.0[(self.0.len() + packed.len()).saturating_sub(max_size)..], packed].concat();
    }
}

/// zstd needs about 24 bytes for a new UUID among other text.
fn pack_uuids(mut message: &[u8]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(message.len());
    while let Some(&byte) = message.first() {
        let text = message.first_chunk::<{ Hyphenated::LENGTH }>().filter(|text| text[8] == b'-' && text[13] == b'-');
        let uuid = text.filter(|text| !text.iter().any(u8::is_ascii_uppercase));
        if let Some(uuid) = uuid.and_then(|text| Uuid::try_parse_ascii(text).ok()) {
            packed.push(UUID_MARKER);
            packed.extend(uuid.as_bytes());
            message = &message[Hyphenated::LENGTH..];
        } else {
            packed.extend((byte >= ESCAPE_MARKER).then_some(ESCAPE_MARKER));
            packed.push(byte);
            message = &message[1..];
        }
    }
    packed
}

fn unpack_uuids(mut packed: &[u8]) -> Option<Vec<u8>> {
    let mut message = Vec::with_capacity(packed.len() / 4 * 5);
    while let Some(index) = memchr::memchr2(UUID_MARKER, ESCAPE_MARKER, packed) {
        let (marker, rest) = (packed[index], &packed[index + 1..]);
        message.extend_from_slice(&packed[..index]);
        if marker == UUID_MARKER {
            let bytes;
            (bytes, packed) = rest.split_first_chunk()?;
            message.extend(Uuid::from_bytes(*bytes).hyphenated().encode_lower(&mut Uuid::encode_buffer()).bytes());
        } else {
            message.push(*rest.first()?);
            packed = &rest[1..];
        }
    }
    message.extend_from_slice(packed);
    Some(message)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const UUID: &str = "330f3645-dff3-4487-8237-27b038a372f6";

    #[test]
    fn a_stream_restores_every_message_within_a_bounded_history() {
        let (mut rng, mut sender, mut receiver) =
            (StdRng::seed_from_u64(1), StreamHistory::default(), StreamHistory::default());
        let uppercase = UUID.to_uppercase();
        let pieces = [UUID.as_bytes(), uppercase.as_bytes(), &UUID.as_bytes()[..30], b"\xff", b"\xfe", b"-", b"text"];
        for _ in 0..100 {
            let piece_count = [0, 5, 500, 30_000][rng.random_range(0..4)];
            let message = Vec::from_iter((0..piece_count).flat_map(|_| pieces[rng.random_range(0..7)]).copied());
            let (compressed, size) = sender.compress(&message);
            assert_eq!(receiver.decompress(&compressed, size), Some(message));
            assert!(receiver.0.len() <= MAX_HISTORY_BYTES);
        }
    }

    #[test]
    fn a_repeated_message_takes_a_few_bytes() {
        let (mut rng, mut history) = (StdRng::seed_from_u64(1), StreamHistory::default());
        let message = String::from_iter((0..100).map(|_| Uuid::from_u128(rng.random()).to_string()));
        let sizes = [(); 2].map(|()| history.compress(message.as_bytes()).0.len());
        assert!(sizes[0] < 1_800 && sizes[1] < 30, "{sizes:?}");
    }

    #[test]
    fn packed_text_keeps_its_encoding() {
        let packed = pack_uuids(&[b"a\xff", UUID.as_bytes()].concat());
        assert_eq!(hex::encode(&packed), "61feffff330f3645dff34487823727b038a372f6");
        assert_eq!([2, 10].map(|length| unpack_uuids(&packed[..length])), [None, None]);
    }
}

//! Identifiers of 64 to 128 bits: UUIDs, ULIDs and hexadecimal strings such as object ids.
//!
//! The value is left-aligned in 128 bits, so it sorts like the text.

/// The lengths of a hexadecimal identifier. A shorter one is a number, and a longer one is a byte string.
pub const HEX_LENGTHS: std::ops::RangeInclusive<usize> = 16..=32;
const UUID_LENGTH: usize = uuid::fmt::Hyphenated::LENGTH;
/// The distance from the last hyphen of a UUID to its end.
const UUID_LAST_HYPHEN_DISTANCE: usize = 13;
const ULID_LENGTH: usize = 26;
const ULID_DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";

pub const PART_COUNT: usize = 6;
/// The shift and bit count of each part: the head, which is ascending in sorted keys and is the time in a ULID or a
/// UUID of version 7; the UUID version; 12 bits; the UUID variant; and the rest in two parts.
const PARTS: [(u32, u32); PART_COUNT] = [(80, 48), (76, 4), (64, 12), (62, 2), (32, 30), (0, 32)];

#[inline]
pub fn split_parts(identifier: u128) -> [i64; PART_COUNT] {
    PARTS.map(|(shift, bit_count)| (identifier >> shift) as i64 & ((1 << bit_count) - 1))
}

#[inline]
pub fn join_parts(parts: [i64; PART_COUNT]) -> u128 {
    parts.into_iter().zip(PARTS).fold(0, |identifier, (part, (shift, _))| identifier | (part as u128) << shift)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdentifierFormat {
    Uuid { is_uppercase: bool },
    Hex { length: u8, is_uppercase: bool },
    Ulid,
}

impl IdentifierFormat {
    /// Parses all of `text`, if rendering the result restores it.
    pub fn parse(text: &[u8]) -> Option<(Self, u128)> {
        parse_hexadecimal(text).or_else(|| Some((Self::Ulid, parse_ulid(text)?)))
    }

    /// Parses the start of `text`, whose first run of letters and digits has `run_length` bytes. Returns the length too.
    pub fn parse_prefix(text: &[u8], run_length: usize) -> Option<((Self, u128), usize)> {
        let length = if run_length == 8 { UUID_LENGTH } else { run_length };
        Some((Self::parse(text.get(..length)?)?, length))
    }

    /// Appends the text of `value`. Returns `None` if the format is invalid.
    #[inline]
    pub fn render(self, value: u128, output: &mut Vec<u8>) -> Option<()> {
        let (uuid, buffer, start) = (uuid::Uuid::from_u128(value), &mut [0; UUID_LENGTH], output.len());
        match self {
            Self::Uuid { .. } => output.extend_from_slice(uuid.hyphenated().encode_lower(buffer).as_bytes()),
            Self::Hex { length, .. } => {
                output.extend(uuid.simple().encode_lower(buffer).as_bytes().get(..length.into())?)
            }
            Self::Ulid => {
                output.extend((0..ULID_LENGTH).rev().map(|index| ULID_DIGITS[(value >> (5 * index)) as usize % 32]))
            }
        }
        if let Self::Uuid { is_uppercase: true } | Self::Hex { is_uppercase: true, .. } = self {
            output[start..].make_ascii_uppercase();
        }
        Some(())
    }
}

fn parse_hexadecimal(text: &[u8]) -> Option<(IdentifierFormat, u128)> {
    let mut padded = [b'0'; *HEX_LENGTHS.end()];
    let digits = match text.len() {
        UUID_LENGTH => text,
        length if HEX_LENGTHS.contains(&length) => {
            padded[..length].copy_from_slice(text);
            &padded
        }
        _ => return None,
    };
    let value = uuid::Uuid::try_parse_ascii(digits).ok()?.as_u128();
    // Without an early exit, the loop is vectorized.
    let contains_any = |predicate: fn(&u8) -> bool| text.iter().fold(false, |found, byte| found | predicate(byte));
    let is_uppercase = contains_any(u8::is_ascii_uppercase);
    let format = match text.len() {
        _ if is_uppercase && contains_any(u8::is_ascii_lowercase) => return None,
        UUID_LENGTH => IdentifierFormat::Uuid { is_uppercase },
        length => IdentifierFormat::Hex { length: length as u8, is_uppercase },
    };
    Some((format, value))
}

fn parse_ulid(text: &[u8]) -> Option<u128> {
    let append_digit = |value: u128, &byte| Some(value.checked_mul(32)? + memchr::memchr(byte, ULID_DIGITS)? as u128);
    (text.len() == ULID_LENGTH).then(|| text.iter().try_fold(0, append_digit))?
}

/// Returns the end of `text` if it has the length of an identifier.
#[inline]
fn find_candidate_suffix(text: &[u8]) -> Option<&[u8]> {
    let length = match text[text.len().checked_sub(UUID_LAST_HYPHEN_DISTANCE)?] {
        b'-' => UUID_LENGTH,
        _ => text.iter().rev().take(UUID_LENGTH).take_while(|byte| byte.is_ascii_alphanumeric()).count(),
    };
    text.get(text.len().checked_sub(length)?..).filter(|_| length >= *HEX_LENGTHS.start())
}

/// Parses the identifier at the end of `text`, which may have a prefix such as `Patient/`.
pub fn parse_suffix(text: &[u8]) -> Option<u128> {
    Some(IdentifierFormat::parse(find_candidate_suffix(text)?)?.1)
}

/// Passes each end of a string in `json` that may be an identifier to `visit_candidate`, after the string before it,
/// which is usually its member's name. It does not parse the JSON.
pub fn find_identifiers<'a>(json: &'a [u8], mut visit_candidate: impl FnMut(&[u8], &'a [u8])) {
    // The texts between the last quotes, the latest first.
    let (mut start, mut texts) = (0, [&json[..0]; 3]);
    for end in memchr::memchr_iter(b'"', json) {
        texts = [&json[start..end], texts[0], texts[1]];
        if end - start >= *HEX_LENGTHS.start()
            && let Some(candidate) = find_candidate_suffix(texts[0])
        {
            visit_candidate(texts[2], candidate);
        }
        start = end + 1;
    }
}

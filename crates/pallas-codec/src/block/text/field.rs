//! The kinds of field, and their placeholders in a template.

use base64::engine::{GeneralPurpose, general_purpose};

use super::identifier::IdentifierFormat;
use super::number::NumberFormat;
use super::timestamp::TimestampFormat;

/// Starts a placeholder. Valid UTF-8 never contains this byte.
pub const PLACEHOLDER_MARKER: u8 = 0xFF;
/// The marker, the kind and two parameters.
pub const PLACEHOLDER_SIZE: usize = 4;

/// Returns the offset of the first placeholder in `template`. The commonest cases need no search.
#[inline(always)]
pub fn find_placeholder(template: &[u8]) -> Option<usize> {
    match *template.first()? {
        PLACEHOLDER_MARKER => Some(0),
        _ => memchr::memchr(PLACEHOLDER_MARKER, template),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldKind {
    /// The text of one integer.
    Number(NumberFormat),
    /// The text of up to 128 bits.
    Identifier(IdentifierFormat),
    /// The text of a byte string.
    Bytes(BytesFormat),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BytesFormat {
    Hex { is_uppercase: bool },
    Base64 { is_url_safe: bool },
}

impl FieldKind {
    pub fn to_placeholder(self) -> [u8; PLACEHOLDER_SIZE] {
        let (code, first, second) = match self {
            Self::Number(NumberFormat::Decimal { scale, min_scale }) => (b'd', scale, min_scale),
            Self::Number(NumberFormat::ZeroPadded { width }) => (b'z', width, 0),
            Self::Number(NumberFormat::Hex { width, is_uppercase }) => (b'x', width, is_uppercase.into()),
            Self::Number(NumberFormat::Timestamp(format)) => (b't', format.length, format.has_space.into()),
            Self::Identifier(IdentifierFormat::Uuid { is_uppercase }) => (b'u', 0, is_uppercase.into()),
            Self::Identifier(IdentifierFormat::Hex { length, is_uppercase }) => (b'i', length, is_uppercase.into()),
            Self::Identifier(IdentifierFormat::Ulid) => (b'l', 0, 0),
            Self::Bytes(BytesFormat::Hex { is_uppercase }) => (b'h', 0, is_uppercase.into()),
            Self::Bytes(BytesFormat::Base64 { is_url_safe }) => (b'b', 0, is_url_safe.into()),
        };
        [PLACEHOLDER_MARKER, code, first, second]
    }

    #[inline]
    pub fn from_placeholder([_, code, first, second]: [u8; PLACEHOLDER_SIZE]) -> Option<Self> {
        let flag = second != 0;
        Some(match code {
            b'd' => Self::Number(NumberFormat::Decimal { scale: first, min_scale: second }),
            b'z' => Self::Number(NumberFormat::ZeroPadded { width: first }),
            b'x' => Self::Number(NumberFormat::Hex { width: first, is_uppercase: flag }),
            b't' => Self::Number(NumberFormat::Timestamp(TimestampFormat { length: first, has_space: flag })),
            b'u' => Self::Identifier(IdentifierFormat::Uuid { is_uppercase: flag }),
            b'i' => Self::Identifier(IdentifierFormat::Hex { length: first, is_uppercase: flag }),
            b'l' => Self::Identifier(IdentifierFormat::Ulid),
            b'h' => Self::Bytes(BytesFormat::Hex { is_uppercase: flag }),
            b'b' => Self::Bytes(BytesFormat::Base64 { is_url_safe: flag }),
            _ => return None,
        })
    }
}

impl BytesFormat {
    /// Parses all of `text`, if rendering the result restores it.
    pub fn parse(self, text: &[u8]) -> Option<Vec<u8>> {
        let bytes = match self {
            Self::Hex { .. } => hex::decode(text).ok()?,
            Self::Base64 { is_url_safe } => base64::Engine::decode(select_base64_engine(is_url_safe), text).ok()?,
        };
        (self.render(&bytes).as_bytes() == text).then_some(bytes)
    }

    pub fn render(self, bytes: &[u8]) -> String {
        match self {
            Self::Hex { is_uppercase: false } => hex::encode(bytes),
            Self::Hex { is_uppercase: true } => hex::encode_upper(bytes),
            Self::Base64 { is_url_safe } => base64::Engine::encode(select_base64_engine(is_url_safe), bytes),
        }
    }
}

fn select_base64_engine(is_url_safe: bool) -> &'static GeneralPurpose {
    if is_url_safe { &general_purpose::URL_SAFE } else { &general_purpose::STANDARD }
}

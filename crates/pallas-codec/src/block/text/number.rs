//! The ways in which one integer is written as text.

use super::parse_digits;
use super::timestamp::TimestampFormat;

/// Every number with this many decimal digits fits in an `i64`.
pub const MAX_DECIMAL_DIGITS: usize = 18;
/// Every number with this many hexadecimal digits fits in an `i64`.
pub const MAX_HEX_DIGITS: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberFormat {
    /// The value divided by 10^`scale`. Trailing zeros of the fraction are omitted down to `min_scale` digits.
    Decimal {
        scale: u8,
        min_scale: u8,
    },
    ZeroPadded {
        width: u8,
    },
    Hex {
        width: u8,
        is_uppercase: bool,
    },
    Timestamp(TimestampFormat),
}

impl NumberFormat {
    /// Returns whether values of both formats have the same unit, and can share a column.
    #[inline]
    pub fn is_compatible_with(self, other: Self) -> bool {
        match (self, other) {
            (Self::Decimal { scale, .. }, Self::Decimal { scale: other_scale, .. }) => scale == other_scale,
            _ => self == other,
        }
    }

    /// Parses the start of `text`. Returns the value and the length of the text that rendering it restores.
    pub fn parse(self, text: &[u8]) -> Option<(i64, usize)> {
        match self {
            Self::Decimal { scale, min_scale } => parse_decimal(text, scale.into(), min_scale.into()),
            Self::ZeroPadded { width } => Some((parse_digits(text.get(..width.into())?)?, width.into())),
            Self::Hex { width, is_uppercase } => {
                Some((parse_hex(text.get(..width.into())?, is_uppercase)?, width.into()))
            }
            Self::Timestamp(format) => Some((format.parse(text)?, format.length.into())),
        }
    }

    /// Appends the text of `value`. Returns `None` if this format cannot represent it.
    #[inline]
    pub fn render(self, value: i64, output: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Decimal { scale, min_scale } => render_decimal(value, scale.into(), min_scale.into(), output),
            Self::ZeroPadded { width } => render_digits(value.try_into().ok()?, width.into(), output),
            Self::Hex { width, is_uppercase } => {
                let get_digit = |index| get_hex_digits(is_uppercase)[value.unbounded_shr(4 * index) as usize % 16];
                output.extend((0..u32::from(width)).rev().map(get_digit));
            }
            Self::Timestamp(format) => format.render(value, output)?,
        }
        Some(())
    }
}

/// The parts of the decimal number at the start of a text.
pub struct DecimalText<'a> {
    pub is_negative: bool,
    pub integer: &'a [u8],
    pub fraction: &'a [u8],
}

impl<'a> DecimalText<'a> {
    pub fn split(text: &'a [u8]) -> Self {
        let take_digits = |text: &'a [u8]| &text[..text.iter().take_while(|byte| byte.is_ascii_digit()).count()];
        let unsigned = text.strip_prefix(b"-").unwrap_or(text);
        let integer = take_digits(unsigned);
        let fraction = unsigned[integer.len()..].strip_prefix(b".").map(take_digits).unwrap_or_default();
        Self { is_negative: unsigned.len() < text.len(), integer, fraction }
    }

    pub fn has_leading_zero(&self) -> bool {
        matches!(self.integer, [b'0', _, ..])
    }
}

fn parse_decimal(text: &[u8], scale: usize, min_scale: usize) -> Option<(i64, usize)> {
    let parts @ DecimalText { is_negative, integer, fraction } = DecimalText::split(text);
    let is_trimmed = fraction.len() == min_scale || (fraction.len() > min_scale && !fraction.ends_with(b"0"));
    if integer.is_empty() || parts.has_leading_zero() || !is_trimmed {
        return None;
    }
    let shift_left = |value: i64, digit_count: usize| value.checked_mul(10i64.checked_pow(digit_count as u32)?);
    let fraction_value = shift_left(parse_digits(fraction)?, scale.checked_sub(fraction.len())?)?;
    let magnitude = shift_left(parse_digits(integer)?, scale)?.checked_add(fraction_value)?;
    let length = usize::from(is_negative) + integer.len() + usize::from(!fraction.is_empty()) + fraction.len();
    match (is_negative, magnitude) {
        (true, 0) => None,
        (true, _) => Some((-magnitude, length)),
        (false, _) => Some((magnitude, length)),
    }
}

fn parse_hex(digits: &[u8], is_uppercase: bool) -> Option<i64> {
    let append_digit =
        |value: i64, &byte: &u8| Some(value * 16 + memchr::memchr(byte, get_hex_digits(is_uppercase))? as i64);
    (digits.len() <= MAX_HEX_DIGITS).then(|| digits.iter().try_fold(0, append_digit))?
}

fn get_hex_digits(is_uppercase: bool) -> &'static [u8; 16] {
    if is_uppercase { b"0123456789ABCDEF" } else { b"0123456789abcdef" }
}

#[inline]
fn render_decimal(value: i64, mut scale: usize, min_scale: usize, output: &mut Vec<u8>) {
    if value < 0 {
        output.push(b'-');
    }
    let mut magnitude = value.unsigned_abs();
    while scale > min_scale && magnitude.is_multiple_of(10) {
        (magnitude, scale) = (magnitude / 10, scale - 1);
    }
    render_digits(magnitude, scale + 1, output);
    if scale > 0 {
        output.insert(output.len() - scale, b'.');
    }
}

#[inline]
fn render_digits(value: u64, min_width: usize, output: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value).as_bytes();
    output.extend(std::iter::repeat_n(b'0', min_width.saturating_sub(digits.len())));
    output.extend_from_slice(digits);
}

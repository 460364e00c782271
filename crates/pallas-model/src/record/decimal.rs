//! Exact sums of JSON numbers.

/// The most decimal places whose unit fits into 128 bits.
const MAX_SCALE: u32 = 38;

/// The number `mantissa` / 10^`scale`. Trailing zeros count, so `40.00` minus `1` is `39.00`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Decimal {
    mantissa: i128,
    scale: u32,
}

impl Decimal {
    /// Parses one valid JSON value. Returns `None` unless it is a number whose digits fit into 128 bits.
    pub fn parse(json: &[u8]) -> Option<Self> {
        let text = str::from_utf8(json).ok().filter(|text| text.ends_with(|last: char| last.is_ascii_digit()))?;
        if let Ok(mantissa) = text.parse() {
            return Some(Self { mantissa, scale: 0 });
        }
        let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let mantissa = format!("{integer}{fraction}").parse().ok()?;
        let scale = i32::try_from(fraction.len()).ok()?.checked_sub(exponent.parse().ok()?)?;
        match u32::try_from(scale) {
            Ok(scale) => (scale <= MAX_SCALE).then_some(Self { mantissa, scale }),
            Err(_) => Some(Self { mantissa: shift_left(mantissa, scale.unsigned_abs())?, scale: 0 }),
        }
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        let (left, right) = self.align_mantissas(other)?;
        Some(Self { mantissa: left.checked_add(right)?, scale: self.scale.max(other.scale) })
    }

    pub fn is_multiple_of(self, divisor: Self) -> bool {
        self.align_mantissas(divisor).and_then(|(number, divisor)| number.checked_rem(divisor)) == Some(0)
    }

    /// Returns both mantissas at the higher scale.
    fn align_mantissas(self, other: Self) -> Option<(i128, i128)> {
        let scale = self.scale.max(other.scale);
        let align = |number: Self| shift_left(number.mantissa, scale - number.scale);
        align(self).zip(align(other))
    }
}

impl std::fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.scale == 0 {
            return self.mantissa.fmt(formatter);
        }
        let (magnitude, unit, width) = (self.mantissa.unsigned_abs(), 10u128.pow(self.scale), self.scale as usize);
        let sign = if self.mantissa < 0 { "-" } else { "" };
        write!(formatter, "{sign}{}.{:0width$}", magnitude / unit, magnitude % unit)
    }
}

fn shift_left(mantissa: i128, digit_count: u32) -> Option<i128> {
    mantissa.checked_mul(10i128.checked_pow(digit_count)?)
}

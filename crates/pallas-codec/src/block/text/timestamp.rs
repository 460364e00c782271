//! ISO 8601 dates and times as integers. A time zone suffix is not part of the field.

use std::ops::Range;

use jiff::SignedDuration;
use jiff::civil::{Date, date};

use super::parse_digits;

/// Every format is a prefix of this pattern.
const PATTERN: [u8; 29] = *b"0000-00-00T00:00:00.000000000";
const YEAR: Range<usize> = 0..4;
const MONTH: Range<usize> = 5..7;
const DAY: Range<usize> = 8..10;
/// The hour, minute and second, each with its number of values.
const TIME_COMPONENTS: [(Range<usize>, i64); 3] = [(11..13, 24), (14..16, 60), (17..19, 60)];
const FRACTION_START: usize = 20;
const UNIX_EPOCH: Date = date(1970, 1, 1);
const SECONDS_PER_DAY: i64 = 86_400;

/// The value counts units of the last digit since 1970: days, minutes, seconds or fractions of a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimestampFormat {
    pub length: u8,
    /// Whether a space instead of `T` precedes the time.
    pub has_space: bool,
}

impl TimestampFormat {
    /// Returns the longest format whose digits and separators match the start of `text`.
    pub fn detect(text: &[u8]) -> Option<Self> {
        let has_space = text.get(DAY.end) == Some(&b' ');
        let is_match =
            |(byte, expected): &(&u8, u8)| if *expected == b'0' { byte.is_ascii_digit() } else { *byte == expected };
        let matched_length = text.iter().zip(get_pattern(has_space)).take_while(is_match).count();
        let component_ends = [TIME_COMPONENTS[2].0.end, TIME_COMPONENTS[1].0.end, DAY.end];
        let length = match matched_length > FRACTION_START {
            true => matched_length,
            false => component_ends.into_iter().find(|&end| end <= matched_length)?,
        };
        Some(Self { length: length as u8, has_space: has_space && length > DAY.end })
    }

    pub fn parse(self, text: &[u8]) -> Option<i64> {
        let text = text.get(..self.length.into()).filter(|text| Self::detect(text) == Some(self))?;
        let date = Date::new(
            parse_digits(&text[YEAR])? as i16,
            parse_digits(&text[MONTH])? as i8,
            parse_digits(&text[DAY])? as i8,
        );
        let day_count = date.ok()?.duration_since(UNIX_EPOCH).as_secs() / SECONDS_PER_DAY;
        self.iterate_time_components()?.try_fold(day_count, |value, (range, radix)| {
            let component = parse_digits(&text[range]).filter(|&component| component < radix)?;
            value.checked_mul(radix)?.checked_add(component)
        })
    }

    pub fn render(self, mut value: i64, output: &mut Vec<u8>) -> Option<()> {
        let mut text = get_pattern(self.has_space);
        self.iterate_time_components()?.rev().for_each(|(range, radix)| {
            fill_digits(&mut text[range], value.rem_euclid(radix) as u32);
            value = value.div_euclid(radix);
        });
        let date = UNIX_EPOCH.checked_add(SignedDuration::from_secs(value.checked_mul(SECONDS_PER_DAY)?)).ok()?;
        fill_digits(&mut text[YEAR], date.year().try_into().ok()?);
        fill_digits(&mut text[MONTH], date.month() as u32);
        fill_digits(&mut text[DAY], date.day() as u32);
        output.extend_from_slice(&text[..self.length.into()]);
        Some(())
    }

    /// Returns the digit range and radix of each component after the day, or `None` if `length` is too large.
    #[inline]
    fn iterate_time_components(self) -> Option<impl DoubleEndedIterator<Item = (Range<usize>, i64)>> {
        let length = Some(usize::from(self.length)).filter(|&length| length <= PATTERN.len())?;
        let fraction = Some(FRACTION_START..length).filter(|range| !range.is_empty());
        let fraction = fraction.map(|range| (range.clone(), 10i64.pow(range.len() as u32)));
        Some(TIME_COMPONENTS.into_iter().filter(move |(range, _)| range.end <= length).chain(fraction))
    }
}

fn get_pattern(has_space: bool) -> [u8; PATTERN.len()] {
    let mut pattern = PATTERN;
    if has_space {
        pattern[DAY.end] = b' ';
    }
    pattern
}

#[inline]
fn fill_digits(digits: &mut [u8], mut value: u32) {
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (value % 10) as u8;
        value /= 10;
    }
}

//! The ways in which spreadsheets spell numbers, dates and booleans.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::LazyLock;

use clap::ValueEnum;
use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;
use iso_currency::{Currency, IntoEnumIterator};
use jiff::civil::Date;
use unicode_normalization::UnicodeNormalization;

use crate::export::table::{is_json, quote_string};

/// A longer integer does not survive the doubles of spreadsheets and JavaScript, so it must be an identifier.
const MAX_INTEGER_DIGITS: usize = 15;

/// The separators of thousands besides the point or comma.
const GROUP_SEPARATORS: [char; 4] = ['\u{a0}', '\u{202f}', '\'', '’'];

const FULL_WIDTH_MARKS: [char; 4] = ['，', '－', '．', '／'];

/// The codes and symbols of currencies. One letter is more likely part of a code, such as `P10`.
static CURRENCY_NAMES: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let symbols = Currency::iter().map(|currency| currency.symbol().symbol.trim_end_matches('.').to_owned());
    let codes = Currency::iter().map(|currency| currency.code().to_owned());
    symbols.filter(|symbol| symbol.chars().count() > 1).chain(codes).collect()
});

/// How spreadsheets in other languages than English save `true` and `false`.
const TRANSLATED_BOOLEANS: &str = "WAHR FALSCH VRAI FAUX VERDADERO FALSO VERDADEIRO VERO WAAR ONWAAR SANT FALSKT SAND \
    FALSK SANN USANN TOSI EPÄTOSI PRAWDA FAŁSZ PRAVDA NEPRAVDA IGAZ HAMIS DOĞRU YANLIŞ ИСТИНА ЛОЖЬ";

const UNAMBIGUOUS_DATE_FORMATS: [&str; 5] = ["%Y-%m-%d", "%d-%b-%Y", "%d-%B-%Y", "%b-%d-%Y", "%B-%d-%Y"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DecimalSeparator {
    Point,
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DateOrder {
    /// Day, month, year
    Dmy,
    /// Month, day, year
    Mdy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellType {
    Text,
    Boolean,
    Number(DecimalSeparator),
    Date(DateOrder),
}

impl std::fmt::Display for CellType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Text => "text",
            Self::Boolean => "booleans",
            Self::Number(_) => "numbers",
            Self::Date(_) => "dates",
        })
    }
}

impl CellType {
    /// Returns the JSON text of `cell`, or `None` if it is not of this type.
    pub fn convert_cell(self, cell: &str) -> Option<Cow<'_, str>> {
        match self {
            Self::Text => Some(quote_string(cell).into()),
            Self::Boolean => {
                ["true", "false"].into_iter().find(|text| cell.trim().eq_ignore_ascii_case(text)).map(Cow::from)
            }
            Self::Number(separator) => convert_number(&convert_numerals(cell.trim()), separator).map(Cow::from),
            Self::Date(order) => Some(format!("\"{}\"", parse_date(&convert_numerals(cell.trim()), order)?).into()),
        }
    }
}

/// Replaces the decimal digits of every script, and the full-width marks between them, with those of ASCII.
fn convert_numerals(cell: &str) -> Cow<'_, str> {
    convert_digits(cell, &FULL_WIDTH_MARKS)
}

fn convert_digits<'a>(cell: &'a str, marks: &[char]) -> Cow<'a, str> {
    let convert_digit = |character: char| match CodePointMapData::<GeneralCategory>::new().get(character) {
        category if category != GeneralCategory::DecimalNumber && !marks.contains(&character) => character,
        _ => any_ascii::any_ascii_char(character).parse().unwrap_or(character),
    };
    if cell.is_ascii() { cell.into() } else { cell.chars().map(convert_digit).collect() }
}

/// Removes the differences of encoding that another program leaves when it saves the same text.
///
/// Generated ids depend on this function and on [`normalize_cell`], so no release may change their results.
pub fn normalize_text(cell: &str) -> Cow<'_, str> {
    // A no-break space within a number groups its thousands.
    let has_words = || cell.contains(char::is_alphabetic);
    let text = convert_digits(cell, &[]);
    if !cell.is_ascii() && has_words() { text.nfkc().collect() } else { text }
}

/// Returns one text for the spellings of a value that need no other cell to be understood, such as `1,50` and `1.5`.
pub fn normalize_cell(cell: &str) -> Cow<'_, str> {
    if !cell.contains(|character: char| character.is_ascii_digit()) {
        return CellType::Boolean.convert_cell(cell).unwrap_or(cell.into());
    }
    let convert_date = |order| CellType::Date(order).convert_cell(cell).filter(|_| !cell.contains(FULL_WIDTH_MARKS));
    match convert_number(cell, DecimalSeparator::Point).or_else(|| convert_number(cell, DecimalSeparator::Comma)) {
        Some(number) if number.contains('.') && !number.contains(['e', 'E']) => {
            number.trim_end_matches('0').trim_end_matches('.').to_owned().into()
        }
        Some(number) => number.into(),
        None => convert_date(DateOrder::Dmy).or_else(|| convert_date(DateOrder::Mdy)).unwrap_or(cell.into()),
    }
}

/// Keeps every digit. A leading zero or plus sign marks a code or a phone number, which is not a number.
fn convert_number(cell: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_mark, group_mark) = if separator == DecimalSeparator::Point { ('.', ',') } else { (',', '.') };
    // Without a fraction, `(555)` and `5-` are more likely codes than an accountant's negative numbers.
    let accounting_negative = cell.strip_suffix('-').or_else(|| cell.strip_prefix('(')?.strip_suffix(')'));
    let negated = cell.strip_prefix(['-', '−']).or(accounting_negative.filter(|text| text.contains(decimal_mark)));
    let (sign, unsigned) = negated.map_or(("", cell), |unsigned| ("-", unsigned));
    let exponent_start = unsigned.find(['e', 'E']).filter(|_| is_scientific_notation(unsigned));
    let (mantissa, exponent) = unsigned.split_at(exponent_start.unwrap_or(unsigned.len()));
    let (integer, fraction) = mantissa.split_at(mantissa.find(decimal_mark).unwrap_or(mantissa.len()));
    let groups: Vec<_> = integer.split(|mark| mark == group_mark || GROUP_SEPARATORS.contains(&mark)).collect();
    let is_grouped = (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|group| group.len() == 3);
    let digits = groups.concat();
    let number = format!("{sign}{digits}{}{exponent}", fraction.replace(decimal_mark, "."));
    let has_only_digits = digits.bytes().chain(fraction.bytes().skip(1)).all(|byte| byte.is_ascii_digit());
    let is_valid = has_only_digits && (groups.len() == 1 || is_grouped) && digits.len() <= MAX_INTEGER_DIGITS;
    (is_valid && is_json(&number)).then_some(number)
}

/// Returns whether `cell` is a number in a display format that [`CellType`] does not convert, such as `$1,234.50`,
/// `12.5%`, `1 234,50` or `1,23,456`.
pub fn is_formatted_number(cell: &str) -> bool {
    let is_unit = |character: char| {
        character == '%' || CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::CurrencySymbol
    };
    let is_mark =
        |character: char| character.is_numeric() || character.is_whitespace() || ".,'’()-".contains(character);
    let currency = Some(cell.trim_matches(is_mark)).filter(|&word| CURRENCY_NAMES.contains(word));
    let text = currency.map_or_else(|| cell.replace(is_unit, ""), |word| cell.replacen(word, "", 1));
    let text = text.trim();
    let is_number = |text: &str| {
        [DecimalSeparator::Point, DecimalSeparator::Comma].iter().any(|&mark| convert_number(text, mark).is_some())
    };
    // Without a fraction or a unit, digits with spaces are more likely a phone number.
    let may_be_amount = cell.contains(is_unit)
        || currency.is_some() && cell.contains([' ', '\u{a0}', '.', ','])
        || text.contains(' ') && text.contains(['.', ',']);
    let group_lengths = Vec::from_iter(text.split('.').take(1).flat_map(|integer| integer.split(',')).map(str::len));
    let has_indian_groups = matches!(group_lengths[..], [1..=3, .., 2, 3]);
    may_be_amount && is_number(&text.replace(' ', "'")) || has_indian_groups && is_number(&text.replace(',', ""))
}

pub fn is_translated_boolean(cell: &str) -> bool {
    cell.starts_with(char::is_uppercase) && TRANSLATED_BOOLEANS.split(' ').any(|word| word == cell)
}

/// Recognizes `1.23457E+17`, but not a code such as `12E3`.
pub fn is_scientific_notation(text: &str) -> bool {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    text.split_once(['e', 'E']).is_some_and(|(mantissa, exponent)| {
        let (integer, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, "0"));
        let exponent = exponent.strip_prefix(['+', '-']).unwrap_or_default();
        integer.len() == 1 && exponent.len() >= 2 && [integer, fraction, exponent].into_iter().all(is_digits)
    })
}

/// Returns whether `cell` is a date with the year last, which may have two digits, and at most a time after it.
pub fn has_local_date(cell: &str) -> bool {
    let (date, time) = cell.trim().split_once(' ').unwrap_or((cell.trim(), ":"));
    let text = date.replace(['/', '.'], "-");
    let is_match = |format| Date::strptime(format, &text).is_ok();
    let has_year_last = text.split('-').next().is_some_and(|field| field.len() <= 2);
    let has_year = text.rsplit('-').next().is_some_and(|field| matches!(field.len(), 2 | 4));
    has_year_last && has_year && time.contains(':') && ["%d-%m-%Y", "%m-%d-%Y", "%d-%b-%Y"].into_iter().any(is_match)
}

/// A date needs a year of four digits, because no century can be assumed.
fn parse_date(cell: &str, order: DateOrder) -> Option<Date> {
    let fields: Vec<_> = cell.split(['-', '/', '.', ' ', ',']).filter(|field| !field.is_empty()).collect();
    let text = fields.join("-");
    let ordered_format = if order == DateOrder::Dmy { "%d-%m-%Y" } else { "%m-%d-%Y" };
    let formats = UNAMBIGUOUS_DATE_FORMATS.into_iter().chain([ordered_format]);
    formats.filter_map(|format| Date::strptime(format, &text).ok()).find(|date| (1800..2200).contains(&date.year()))
}

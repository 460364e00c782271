//! Times as an administrator types and reads them.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use jiff::civil::{Date, DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Span, Timestamp, ToSpan, ZonedDateTime};

/// Unix times in milliseconds have this many digits from 2001 to 2286.
const MILLISECOND_DIGIT_COUNT: usize = 13;

/// Returns the first and the last millisecond of the day, minute or second that `text` names.
pub fn parse_period(text: &str) -> Result<RangeInclusive<Timestamp>> {
    parse_period_at(text.trim(), &ZonedDateTime::now())
}

/// Formats a time in this computer's time zone, in a form that [`parse_period`] accepts.
pub fn format_time(time_ms: i64) -> String {
    let format_local = |time: Timestamp| time.to_zoned_datetime(TimeZone::system()).strftime("%FT%T%:z").to_string();
    Timestamp::from_millisecond(time_ms).map_or_else(|_| time_ms.to_string(), format_local)
}

fn parse_period_at(text: &str, now: &ZonedDateTime) -> Result<RangeInclusive<Timestamp>> {
    if text.len() == MILLISECOND_DIGIT_COUNT
        && let Ok(time_ms) = text.parse()
    {
        return Ok(Timestamp::from_millisecond(time_ms).map(|time| time..=time)?);
    }
    let (date, clock) = match text.split_once(['T', 't', ' ']) {
        Some((date, clock)) if date.contains('-') => (date.to_owned(), clock.replace(' ', "").replace("UTC", "Z")),
        _ if text.contains(':') => (now.date().to_string(), text.replace(' ', "").replace("UTC", "Z")),
        _ => (text.to_owned(), String::new()),
    };
    let (time, zone) = clock.split_at(clock.find(['+', '-', 'Z', 'z', '[']).unwrap_or(clock.len()));
    let time = if time.find(':') == Some(1) { format!("0{time}") } else { time.to_owned() };
    let parse_local = || {
        let time = if time.is_empty() { Time::midnight() } else { time.parse().ok().filter(|_| time.contains(':'))? };
        Some(date.parse::<Date>().ok().filter(|_| date.contains('-'))?.to_datetime(time))
    };
    let local = parse_local().context(
        "expected a time such as 10:00, 2027-01-31, \"2027-01-31 10:00\" or 2027-01-31T10:00:30+03:00, or a time_ms of an export",
    )?;
    let length = match time.matches([':', '.', ',']).count() {
        0 => 1.day(),
        1 => 1.minute(),
        2 => 1.second(),
        _ => Span::new().milliseconds(1),
    };
    let start = resolve_time(local, zone, now.time_zone(), time.is_empty())?;
    Ok(start.timestamp()..=start.checked_add(length)?.timestamp().checked_sub(1.millisecond())?)
}

/// `zone` is empty, an offset, or the name of a time zone in brackets.
fn resolve_time(local: DateTime, zone: &str, default_zone: &TimeZone, is_whole_day: bool) -> Result<ZonedDateTime> {
    let text = format!("{local}{zone}");
    let ambiguous = match zone {
        "" => default_zone.to_ambiguous_zoned_datetime(local),
        _ if zone.contains('[') => return Ok(text.parse()?),
        _ => return Ok(text.parse::<Timestamp>()?.to_zoned_datetime(TimeZone::UTC)),
    };
    if ambiguous.is_ambiguous() && !is_whole_day {
        bail!("the clocks of this computer's time zone skip or repeat that time; add an offset, such as +02:00");
    }
    Ok(ambiguous.compatible()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_in_central_europe(text: &str) -> Result<String> {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3")?;
        let period = parse_period_at(text, &"2027-01-31T23:30:00Z".parse::<Timestamp>()?.to_zoned_datetime(zone))?;
        Ok(format!("{} {}", period.start(), period.end().duration_since(*period.start()).as_millis() + 1))
    }

    #[test]
    fn a_time_names_its_whole_day_minute_or_second_in_the_local_zone_or_its_own() {
        for (text, expected) in [
            ("9:05", "2027-02-01T08:05:00Z 60000"),
            ("10:00:30 UTC", "2027-02-01T10:00:30Z 1000"),
            ("2027-07-01 10:00", "2027-07-01T08:00:00Z 60000"),
            ("2027-03-28", "2027-03-27T23:00:00Z 82800000"),
            ("2027-01-31T10:00:30.250-05:00", "2027-01-31T15:00:30.25Z 1"),
            ("2027-01-31 10:00 +0300", "2027-01-31T07:00:00Z 60000"),
            ("2027-10-31t02:30z", "2027-10-31T02:30:00Z 60000"),
            ("1800000000001", "2027-01-15T08:00:00.001Z 1"),
        ] {
            assert_eq!(parse_in_central_europe(text).unwrap(), expected, "for {text}");
        }
    }

    #[test]
    fn an_ambiguous_time_is_refused() {
        for text in
            ["", "10", "1800000000", "20270131", "01/02/2027", "01/02/2027 10:00", "4:00 pm", "25:00", "10:00 EAT"]
        {
            assert!(parse_in_central_europe(text).is_err(), "for {text:?}");
        }
        assert!(parse_in_central_europe("2027-10-31 02:30").unwrap_err().to_string().contains("add an offset"));
    }
}

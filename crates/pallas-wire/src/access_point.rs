//! The Wi-Fi access point of a device, as its host reports it. It is a hint for the schedule, and never affects safety.

use serde::{Deserialize, Serialize};

pub type Bssid = [u8; 6];

/// Android reports the first without the location permission, and the second while it is not associated.
const PLACEHOLDER_BSSIDS: [Bssid; 2] = [[2, 0, 0, 0, 0, 0], [0; 6]];

/// Each field is `None` if the host does not know it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccessPoint {
    pub frequency_mhz: Option<u16>,
    pub bssid: Option<Bssid>,
}

/// Devices of different cells never contend for the same airtime.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CellId {
    /// All devices of a site on which most report nothing. They may be in any number of cells.
    #[default]
    Unknown,
    Frequency(u16),
    /// An access point for which no device has reported a frequency. iOS reports none.
    Bssid(Bssid),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidAccessPoint {
    #[error("frequency_mhz is {0}, but must be a frequency in MHz from 700 to 65535, such as 5180")]
    Frequency(i32),
    #[error("bssid is {0:?}, but must be six hexadecimal bytes, such as \"a4:2b:b0:01:02:03\"")]
    Bssid(String),
}

impl AccessPoint {
    /// Accepts the values as Android and iOS return them, including their placeholders for an unknown one.
    pub fn parse(frequency_mhz: Option<i32>, bssid: Option<&str>) -> Result<Self, InvalidAccessPoint> {
        let parse_frequency = |value: i32| {
            u16::try_from(value).ok().filter(|&value| value >= 700).ok_or(InvalidAccessPoint::Frequency(value))
        };
        let parse_bssid = |text: &str| {
            let bytes: Option<Vec<u8>> = text.split([':', '-']).map(|byte| u8::from_str_radix(byte, 16).ok()).collect();
            bytes.and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| InvalidAccessPoint::Bssid(text.to_owned()))
        };
        let bssid = bssid.map(str::trim).filter(|text| !text.is_empty()).map(parse_bssid).transpose()?;
        Ok(Self {
            frequency_mhz: frequency_mhz.filter(|&value| value > 0).map(parse_frequency).transpose()?,
            bssid: bssid.filter(|bssid| !PLACEHOLDER_BSSIDS.contains(bssid)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_bssid_gives_the_same_access_point() {
        let expected = AccessPoint { frequency_mhz: Some(5180), bssid: Some([0xa4, 0x2b, 0xb0, 1, 2, 3]) };
        for text in ["a4:2b:b0:01:02:03", "A4-2B-B0-01-02-03", " a4:2b:b0:1:2:3\n"] {
            assert_eq!(AccessPoint::parse(Some(5180), Some(text)), Ok(expected));
        }
    }

    #[test]
    fn placeholders_are_unknown_and_malformed_values_are_refused() {
        for text in ["02:00:00:00:00:00", "00:00:00:00:00:00", ""] {
            assert_eq!(AccessPoint::parse(Some(-1), Some(text)), Ok(AccessPoint::default()));
        }
        assert_eq!(AccessPoint::parse(Some(36), None), Err(InvalidAccessPoint::Frequency(36)));
        assert_eq!(AccessPoint::parse(None, Some("a4:2b")), Err(InvalidAccessPoint::Bssid("a4:2b".into())));
    }
}

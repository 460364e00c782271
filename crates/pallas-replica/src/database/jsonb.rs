//! Adapts valid JSON to PostgreSQL's `jsonb`, which refuses some. One such value would otherwise stop its site for good.

/// Precedes the text in the binary format.
const VERSION: u8 = 1;
/// `numeric` has 16,383 decimals. A number within both limits needs fewer.
const MAX_NUMBER_BYTES: usize = 5_000;
const MAX_EXPONENT: u32 = 10_000;

/// Replaces NUL and unpaired surrogates in strings by U+FFFD, and turns numbers that are out of range into strings.
pub fn encode_jsonb(json: &str) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(json.len() + 1);
    encoded.push(VERSION);
    let (mut rest, mut is_in_string) = (json.as_bytes(), false);
    while let Some(&first) = rest.first() {
        let count_bytes = |is_included: fn(&u8) -> bool| rest.iter().take_while(|&byte| is_included(byte)).count();
        let length = match (first, is_in_string) {
            (b'"', _) => {
                is_in_string = !is_in_string;
                1
            }
            (b'\\', true) => match (parse_code_unit(rest), rest.get(6..).and_then(parse_code_unit)) {
                (Some(0xd800..=0xdbff), Some(0xdc00..=0xdfff)) => 12,
                (Some(0 | 0xd800..=0xdfff), _) => {
                    encoded.extend(br"\ufffd");
                    rest = &rest[6..];
                    continue;
                }
                _ => rest.len().min(2),
            },
            (_, true) => count_bytes(|byte| !matches!(byte, b'"' | b'\\')),
            (b'-' | b'0'..=b'9', false) => {
                let number =
                    &rest[..count_bytes(|byte| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E'))];
                if !is_in_range(number) {
                    encoded.extend([b"\"", number, b"\""].concat());
                    rest = &rest[number.len()..];
                    continue;
                }
                number.len()
            }
            (_, false) => 1,
        };
        encoded.extend_from_slice(rest.split_off(..length).unwrap_or_default());
    }
    encoded
}

fn parse_code_unit(text: &[u8]) -> Option<u16> {
    u16::from_str_radix(str::from_utf8(text.strip_prefix(br"\u")?.get(..4)?).ok()?, 16).ok()
}

fn is_in_range(number: &[u8]) -> bool {
    let parse_exponent = |text| str::from_utf8(text).ok()?.parse::<i32>().ok();
    let exponent = number.split(|byte| matches!(byte, b'e' | b'E')).nth(1).map_or(Some(0), parse_exponent);
    number.len() <= MAX_NUMBER_BYTES && exponent.is_some_and(|exponent| exponent.unsigned_abs() <= MAX_EXPONENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_postgresql_refuses_is_changed() {
        let accepted = r#"{"1e99999\"":[-1.5E+300,true,"\\u0000 \ud83d\ude00 \u00e9 é"]}"#;
        let refused = r#"{"\u0000":["\ud83d","\uDE00\ud83d\u0041",-1e99999,2E-99999999999]}"#;
        let replacement = r#"{"\ufffd":["\ufffd","\ufffd\ufffd\u0041","-1e99999","2E-99999999999"]}"#;
        for (json, expected) in [(accepted, accepted), (refused, replacement)] {
            assert_eq!(str::from_utf8(&encode_jsonb(json)[1..]), Ok(expected));
        }
    }
}

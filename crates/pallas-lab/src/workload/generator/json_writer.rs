//! Appends compact JSON to a buffer. Building a `serde_json::Value` per write would cost an allocation per member.

use super::random::Random;

/// The `name` of an array element or of a top-level value.
pub const UNNAMED: &str = "";
pub const HEXADECIMAL: &[u8] = b"0123456789abcdef";

/// Names and strings are copied verbatim: callers pass text that is already escaped.
#[derive(Default)]
pub struct JsonWriter {
    pub bytes: Vec<u8>,
}

impl JsonWriter {
    pub fn push_text(&mut self, text: &str) {
        self.bytes.extend_from_slice(text.as_bytes());
    }

    /// Appends `value`, zero-padded to `width` digits.
    pub fn push_digits(&mut self, value: u64, width: usize) {
        let mut buffer = itoa::Buffer::new();
        let digits = buffer.format(value);
        self.bytes.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
        self.push_text(digits);
    }

    pub fn push_random_characters(&mut self, alphabet: &[u8], length: usize, random: &mut Random) {
        self.bytes.extend((0..length).map(|_| alphabet[random.draw_below(alphabet.len() as u64) as usize]));
    }

    /// Appends the version 4 UUID that `random` determines.
    pub fn push_uuid(&mut self, mut random: Random) {
        let mut bits = u128::from(random.draw_u64()) << 64 | u128::from(random.draw_u64());
        self.bytes.extend(b"xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx".map(|placeholder| {
            let nibble = match placeholder {
                b'x' => bits & 15,
                b'y' => 8 | bits & 3,
                literal => return literal,
            };
            bits >>= 4;
            HEXADECIMAL[nibble as usize]
        }));
    }

    /// Appends the separator and the member name. The caller appends the value.
    pub fn begin_value(&mut self, name: &str) {
        if !matches!(self.bytes.last(), None | Some(b'{' | b'[' | b':' | b'\n')) {
            self.bytes.push(b',');
        }
        if name != UNNAMED {
            self.bytes.push(b'"');
            self.push_text(name);
            self.push_text("\":");
        }
    }

    fn add_delimited(&mut self, name: &str, delimiters: &[u8; 2], write_content: impl FnOnce(&mut Self)) {
        self.begin_value(name);
        self.bytes.push(delimiters[0]);
        write_content(self);
        self.bytes.push(delimiters[1]);
    }

    pub fn add_object(&mut self, name: &str, write_members: impl FnOnce(&mut Self)) {
        self.add_delimited(name, b"{}", write_members);
    }

    pub fn add_array<T>(
        &mut self,
        name: &str,
        items: impl IntoIterator<Item = T>,
        mut write_item: impl FnMut(&mut Self, T),
    ) {
        self.add_delimited(name, b"[]", |json| items.into_iter().for_each(|item| write_item(json, item)));
    }

    pub fn add_objects<T>(
        &mut self,
        name: &str,
        items: impl IntoIterator<Item = T>,
        mut write_members: impl FnMut(&mut Self, T),
    ) {
        self.add_array(name, items, |json, item| json.add_object(UNNAMED, |json| write_members(json, item)));
    }

    pub fn add_string_with(&mut self, name: &str, write_characters: impl FnOnce(&mut Self)) {
        self.add_delimited(name, b"\"\"", write_characters);
    }

    pub fn add_string(&mut self, name: &str, text: &str) {
        self.add_string_with(name, |json| json.push_text(text));
    }

    /// Adds a string of `prefix` and a zero-padded number.
    pub fn add_code(&mut self, name: &str, prefix: &str, number: u64, width: usize) {
        self.add_string_with(name, |json| {
            json.push_text(prefix);
            json.push_digits(number, width);
        });
    }

    pub fn add_uuid(&mut self, name: &str, random: Random) {
        self.add_string_with(name, |json| json.push_uuid(random));
    }

    pub fn add_literal(&mut self, name: &str, json_text: &str) {
        self.begin_value(name);
        self.push_text(json_text);
    }

    pub fn add_boolean(&mut self, name: &str, value: bool) {
        self.add_literal(name, if value { "true" } else { "false" });
    }

    pub fn add_integer(&mut self, name: &str, value: impl itoa::Integer) {
        self.add_literal(name, itoa::Buffer::new().format(value));
    }

    /// Adds the number `scaled_value` / 10^`fraction_digits`.
    pub fn add_decimal(&mut self, name: &str, scaled_value: i64, fraction_digits: u32) {
        let scale = 10u64.pow(fraction_digits);
        self.add_literal(name, if scaled_value < 0 { "-" } else { "" });
        self.push_digits(scaled_value.unsigned_abs() / scale, 1);
        self.bytes.push(b'.');
        self.push_digits(scaled_value.unsigned_abs() % scale, fraction_digits as usize);
    }
}

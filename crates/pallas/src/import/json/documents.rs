//! Streams JSON that has not one object per line: arrays, indented documents, and rows inside an envelope.

use std::io::{self, BufRead, Read};

use anyhow::{Result, anyhow, bail, ensure};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;

use super::MAX_LINE_BYTES;
use crate::import::input::Text;

/// Reads the punctuation around the documents, and leaves each of them to `serde_json`.
pub struct DocumentReader {
    text: Text,
    /// The line of the next byte.
    pub line: u64,
    /// The members that lead to the array of documents in each top-level value. Empty without an envelope.
    array_path: Vec<String>,
    /// The number of elements read from the current array, or `None` outside an array.
    element_count: Option<u64>,
}

impl Read for DocumentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.text.read(buffer)?;
        self.line += buffer[..length].iter().filter(|&&byte| byte == b'\n').count() as u64;
        Ok(length)
    }
}

impl DocumentReader {
    pub fn new(text: Text, array_path: Vec<String>) -> Self {
        Self { text, line: 1, array_path, element_count: None }
    }

    /// Returns the first line of the next document, and its text without white space.
    pub fn read_document(&mut self) -> Result<Option<(u64, String)>> {
        loop {
            match (self.element_count, self.peek_byte()?) {
                (None, None) => return Ok(None),
                (None, Some(byte)) if byte != b'[' && self.array_path.is_empty() => break,
                (None, Some(_)) => self.enter_array()?,
                (Some(_), Some(b']')) => self.leave_array()?,
                (Some(count), _) => {
                    if count > 0 {
                        self.expect_byte(b',')?;
                    }
                    self.element_count = Some(count + 1);
                    break;
                }
            }
        }
        self.peek_byte()?;
        Ok(Some((self.line, remove_white_space(self.read_value::<Box<RawValue>>()?.get()))))
    }

    fn enter_array(&mut self) -> Result<()> {
        for name in self.array_path.clone() {
            self.expect_byte(b'{')?;
            while self.read_member_name()? != name {
                self.skip_value()?;
                ensure!(self.peek_byte()? != Some(b'}'), "line {}: the object has no member {name:?}", self.line);
                self.expect_byte(b',')?;
            }
        }
        self.element_count = Some(0);
        self.expect_byte(b'[')
    }

    fn leave_array(&mut self) -> Result<()> {
        self.element_count = None;
        self.expect_byte(b']')?;
        for _ in 0..self.array_path.len() {
            while self.peek_byte()? == Some(b',') {
                self.expect_byte(b',')?;
                self.read_member_name()?;
                self.skip_value()?;
            }
            self.expect_byte(b'}')?;
        }
        Ok(())
    }

    fn read_member_name(&mut self) -> Result<String> {
        let name = self.read_value()?;
        self.expect_byte(b':').map(|()| name)
    }

    fn skip_value(&mut self) -> Result<()> {
        if !matches!(self.peek_byte()?, Some(b'0'..=b'9' | b'-')) {
            return self.read_value::<IgnoredAny>().map(drop);
        }
        // `serde_json` would consume the byte after a number too.
        while matches!(self.peek_byte()?, Some(b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E')) {
            self.text.consume(1);
        }
        Ok(())
    }

    fn read_value<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut limited = self.by_ref().take(MAX_LINE_BYTES as u64);
        let result = T::deserialize(&mut serde_json::Deserializer::from_reader(&mut limited));
        ensure!(limited.limit() > 0, "line {}: a document has over {MAX_LINE_BYTES} bytes", self.line);
        // The parser counts lines from the start of the value.
        let get_cause = |message: String| message.split(" at line ").next().unwrap_or_default().to_owned();
        result.map_err(|error| anyhow!("line {}: invalid JSON: {}", self.line, get_cause(error.to_string())))
    }

    fn expect_byte(&mut self, expected: u8) -> Result<()> {
        match self.peek_byte()? {
            Some(actual) if actual == expected => self.text.consume(1),
            Some(_) => bail!("line {}: invalid JSON: expected {:?}", self.line, char::from(expected)),
            None => bail!("line {}: invalid JSON: the file is truncated", self.line),
        }
        Ok(())
    }

    /// Skips white space.
    pub fn peek_byte(&mut self) -> io::Result<Option<u8>> {
        loop {
            match self.text.fill_buf()?.first().copied() {
                Some(byte) if byte.is_ascii_whitespace() => self.read_exact(&mut [0])?,
                byte => return Ok(byte),
            }
        }
    }
}

/// Keeps every number and string of the valid `json` as it is written, which parsing and printing it would not.
pub fn remove_white_space(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_kept = |&character: &char| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    };
    json.chars().filter(is_kept).collect()
}

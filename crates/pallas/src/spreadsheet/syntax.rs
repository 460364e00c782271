//! Normalizes line ends, and refuses the malformed text in which the `csv` crate would silently join rows or cells.

use std::io::{self, BufRead, Read};

use super::SpreadsheetError;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CellState {
    Start,
    Unquoted,
    Quoted,
    /// After a quotation mark that closes the cell, unless another follows.
    AfterQuote,
}

impl CellState {
    fn consume_byte(self, byte: u8, separator: u8) -> Self {
        match (self, byte) {
            (Self::Quoted, b'"') => Self::AfterQuote,
            (Self::Quoted, _) | (Self::Start | Self::AfterQuote, b'"') => Self::Quoted,
            _ if [separator, b'\r', b'\n'].contains(&byte) => Self::Start,
            _ => Self::Unquoted,
        }
    }
}

/// Returns the byte that ends most rows of `text`.
pub fn detect_terminator(text: &[u8], separator: u8) -> u8 {
    let (mut state, mut line_feed_count, mut carriage_return_count) = (CellState::Start, 0, 0);
    for (index, &byte) in text.iter().enumerate() {
        state = state.consume_byte(byte, separator);
        if state == CellState::Start {
            let ends_cell = text.get(index + 1).is_some_and(|next| [separator, b'\r', b'\n'].contains(next));
            line_feed_count += usize::from(byte == b'\n');
            carriage_return_count += usize::from(byte == b'\r' && !ends_cell);
        }
    }
    if carriage_return_count >= line_feed_count { b'\r' } else { b'\n' }
}

/// Yields its input with a line feed after each row, and without the byte-order marks of concatenated files.
pub struct SyntaxFilter<Input> {
    input: io::Bytes<Input>,
    output: io::Cursor<Vec<u8>>,
    separator: u8,
    terminator: u8,
    state: CellState,
    previous_byte: u8,
    line: u64,
    cell_line: u64,
    /// The bytes of the current row so far.
    row_bytes: usize,
    /// Whether the current cell has a quoted separator or line break.
    has_quoted_delimiter: bool,
}

impl<Input: BufRead> SyntaxFilter<Input> {
    pub fn new(input: Input, separator: u8, terminator: u8) -> Self {
        Self {
            input: input.bytes(),
            output: io::Cursor::default(),
            separator,
            terminator,
            state: CellState::Start,
            previous_byte: 0,
            line: 1,
            cell_line: 1,
            row_bytes: 0,
            has_quoted_delimiter: false,
        }
    }

    fn filter_byte(&mut self, byte: u8, output: &mut Vec<u8>) -> Result<(), SpreadsheetError> {
        let follows_carriage_return = self.previous_byte == b'\r' && self.state == CellState::Start;
        (self.state, self.previous_byte) = (self.state.consume_byte(byte, self.separator), byte);
        if self.state == CellState::Start {
            let byte = if byte == self.terminator { b'\n' } else { byte };
            if !(self.terminator == b'\r' && follows_carriage_return && self.previous_byte == b'\n') {
                self.line += u64::from(byte == b'\n');
                output.push(byte);
            }
            self.row_bytes = if byte == b'\n' { 0 } else { self.row_bytes + 1 };
            (self.cell_line, self.has_quoted_delimiter) = (self.line, false);
            return Ok(());
        }
        if follows_carriage_return && self.terminator == b'\n' {
            return Err(SpreadsheetError::MixedLineEnds { line: self.line });
        }
        if self.state == CellState::Unquoted && self.has_quoted_delimiter && !byte.is_ascii_whitespace() {
            return Err(SpreadsheetError::UnclosedQuote { line: self.cell_line });
        }
        self.has_quoted_delimiter |= [self.separator, b'\r', b'\n'].contains(&byte);
        self.line += u64::from(byte == b'\n');
        self.row_bytes += 1;
        output.push(byte);
        if self.row_bytes == BYTE_ORDER_MARK.len() && output.ends_with(BYTE_ORDER_MARK) {
            output.truncate(output.len() - BYTE_ORDER_MARK.len());
            (self.state, self.row_bytes) = (CellState::Start, 0);
        }
        Ok(())
    }
}

impl<Input: BufRead> Read for SyntaxFilter<Input> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.output.fill_buf()?.is_empty() {
            let mut output = Vec::with_capacity(BUFFER_BYTES);
            // The buffer must not end within a byte-order mark.
            while (output.len() < BUFFER_BYTES || (1..BYTE_ORDER_MARK.len()).contains(&self.row_bytes))
                && let Some(byte) = self.input.next()
            {
                self.filter_byte(byte?, &mut output).map_err(io::Error::other)?;
            }
            self.output = io::Cursor::new(output);
        }
        self.output.read(buffer)
    }
}

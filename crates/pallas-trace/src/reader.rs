//! Splits a trace, in one pass, into chunks of history and the live writes after them.

use std::collections::VecDeque;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::TraceLine;

const CHUNK_BYTES: u64 = 8_000_000;
/// Twice the largest write, so that a file without line breaks is refused quickly.
const MAX_LINE_BYTES: u64 = 32 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Consecutive whole lines of a trace.
pub struct TraceChunk {
    bytes: Vec<u8>,
    first_line_number: u64,
}

impl TraceChunk {
    /// The lines as they were read. The last one ends with a line feed.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Parses the non-blank lines in parallel. An error names the line number.
    pub fn parse_lines(&self) -> Result<Vec<TraceLine<'_>>> {
        let lines: Vec<_> = self.split_lines().collect();
        lines.into_par_iter().map(|(line_number, line)| parse_numbered_line(line_number, line)).collect()
    }

    fn split_lines(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut start = 0;
        let lines = memchr::memchr_iter(b'\n', &self.bytes)
            .map(move |end| &self.bytes[std::mem::replace(&mut start, end + 1)..end]);
        (self.first_line_number..).zip(lines).filter(|(_, line)| !line.trim_ascii().is_empty())
    }
}

fn parse_numbered_line(line_number: u64, line: &[u8]) -> Result<TraceLine<'_>> {
    TraceLine::parse(line).with_context(|| format!("line {line_number} of the trace is invalid"))
}

/// Reads a trace from a file, a pipe or a generator. A line that starts before byte `history_bytes` is history.
pub struct TraceReader {
    input: Box<dyn BufRead + Send>,
    history_bytes: u64,
    lookahead_bytes: u64,
    lookahead: VecDeque<TraceChunk>,
    consumed_bytes: u64,
    consumed_lines: u64,
    is_history_consumed: bool,
    /// `time_ms` of the first and the last history line consumed so far.
    time_range_ms: Option<(i64, i64)>,
}

impl TraceReader {
    pub fn new(input: impl BufRead + Send + 'static, history_bytes: u64) -> Self {
        Self {
            input: Box::new(input),
            history_bytes,
            lookahead_bytes: 0,
            lookahead: VecDeque::new(),
            consumed_bytes: 0,
            consumed_lines: 0,
            is_history_consumed: history_bytes == 0,
            time_range_ms: None,
        }
    }

    /// Buffers up to `lookahead_bytes` of history, within which [`Self::estimate_history_end_ms`] is exact.
    pub fn with_lookahead(self, lookahead_bytes: u64) -> Self {
        Self { lookahead_bytes, ..self }
    }

    /// Returns the next 8 MB of history, or `None` after its end.
    pub fn read_history_chunk(&mut self) -> Result<Option<TraceChunk>> {
        self.fill_lookahead()?;
        Ok(self.lookahead.pop_front())
    }

    /// Returns `time_ms` of the last history line, from which a scenario's negative times count, or `None` for an
    /// empty history. A pipe cannot seek, so beyond the lookahead the result is extrapolated from the bytes so far.
    pub fn estimate_history_end_ms(&mut self) -> Result<Option<i64>> {
        self.fill_lookahead()?;
        Ok(self.time_range_ms.map(|(first_ms, last_ms)| {
            if self.is_history_consumed {
                return last_ms;
            }
            let scale = self.history_bytes as f64 / self.consumed_bytes as f64;
            first_ms.saturating_add((last_ms.saturating_sub(first_ms) as f64 * scale) as i64)
        }))
    }

    /// Returns the next write after the history, skipping unread history, or `None` at the end of the trace.
    pub fn read_live_write(&mut self) -> Result<Option<TraceLine<'static>>> {
        while self.read_history_chunk()?.is_some() {}
        while let Some(chunk) = self.read_lines(1)? {
            if let Some((line_number, line)) = chunk.split_lines().next() {
                return Ok(Some(parse_numbered_line(line_number, line)?.into_owned()));
            }
        }
        Ok(None)
    }

    fn fill_lookahead(&mut self) -> Result<()> {
        while !self.is_history_consumed && self.lookahead.len() as u64 * CHUNK_BYTES <= self.lookahead_bytes {
            let chunk = self.read_lines(CHUNK_BYTES.min(self.history_bytes - self.consumed_bytes))?;
            self.is_history_consumed = chunk.is_none() || self.consumed_bytes >= self.history_bytes;
            if let Some(chunk) = chunk {
                self.extend_time_range(&chunk)?;
                self.lookahead.push_back(chunk);
            }
        }
        Ok(())
    }

    fn extend_time_range(&mut self, chunk: &TraceChunk) -> Result<()> {
        let mut lines = chunk.split_lines();
        for (line_number, line) in [lines.next(), lines.last()].into_iter().flatten() {
            let time_ms = parse_numbered_line(line_number, line)?.time_ms;
            self.time_range_ms.get_or_insert((time_ms, time_ms)).1 = time_ms;
        }
        Ok(())
    }

    /// Reads the lines that start within the next `byte_count` bytes, or `None` at the end of the input.
    fn read_lines(&mut self, byte_count: u64) -> Result<Option<TraceChunk>> {
        let mut bytes = Vec::with_capacity((byte_count + byte_count / 64) as usize);
        self.input.by_ref().take(byte_count - 1).read_to_end(&mut bytes).context("cannot read the trace")?;
        let remainder_bytes =
            self.input.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes).context("cannot read the trace")?;
        ensure!((remainder_bytes as u64) < MAX_LINE_BYTES, "a line of the trace exceeds {MAX_LINE_BYTES} bytes");
        if bytes.is_empty() {
            return Ok(None);
        }
        self.consumed_bytes += bytes.len() as u64;
        if self.consumed_lines == 0 && bytes.starts_with(BYTE_ORDER_MARK) {
            bytes.drain(..BYTE_ORDER_MARK.len());
        }
        if !bytes.ends_with(b"\n") {
            bytes.push(b'\n');
        }
        let first_line_number = self.consumed_lines + 1;
        self.consumed_lines += memchr::memchr_iter(b'\n', &bytes).count() as u64;
        Ok(Some(TraceChunk { bytes, first_line_number }))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    fn format_line(time_ms: i64, padding_bytes: usize) -> String {
        let id = "x".repeat(padding_bytes);
        format!("{{\"device\":0,\"time_ms\":{time_ms},\"collection\":\"c\",\"id\":\"{id}\",\"op\":\"delete\"}}\n")
    }

    /// Returns `time_ms` of the history lines and of the live lines.
    fn read_times(text: &str, history_bytes: usize) -> Result<(Vec<i64>, Vec<i64>)> {
        let mut reader = TraceReader::new(Cursor::new(text.to_owned()), history_bytes as u64);
        let (mut history, mut live) = (Vec::new(), Vec::new());
        while let Some(chunk) = reader.read_history_chunk()? {
            history.extend(chunk.parse_lines()?.iter().map(|line| line.time_ms));
        }
        while let Some(line) = reader.read_live_write()? {
            live.push(line.time_ms);
        }
        Ok((history, live))
    }

    #[test]
    fn history_ends_at_a_line_boundary() {
        let text: String = (1..=3).map(|time_ms| format_line(time_ms, 1)).collect();
        let line_bytes = text.len() / 3;
        assert_eq!(read_times(&text, 0).unwrap(), (vec![], vec![1, 2, 3]));
        assert_eq!(read_times(&text, line_bytes).unwrap(), (vec![1], vec![2, 3]));
        assert_eq!(read_times(&text, line_bytes + 1).unwrap(), (vec![1, 2], vec![3]));
        assert_eq!(read_times(&text, line_bytes * 9).unwrap(), (vec![1, 2, 3], vec![]));
    }

    #[test]
    fn byte_order_mark_blank_lines_and_crlf_are_accepted() {
        let text = format!("\u{feff}{}\n\n{}", format_line(1, 1), format_line(2, 1).trim_end()).replace('\n', "\r\n");
        assert_eq!(read_times(&text, 10).unwrap(), (vec![1], vec![2]));
    }

    #[test]
    fn error_names_the_line_number() {
        let text = format!("{}\nnot json\n{}", format_line(1, 1), format_line(2, 1));
        for history_bytes in [0, text.len()] {
            assert!(read_times(&text, history_bytes).unwrap_err().to_string().contains("line 3 "));
        }
    }

    #[test]
    fn history_end_is_exact_within_the_lookahead_and_extrapolated_beyond() {
        let text: String = (0..200).map(|index| format_line(index * 10, 100_000)).collect();
        let estimate_end = |lookahead_bytes| {
            let reader = TraceReader::new(Cursor::new(text.clone()), text.len() as u64);
            reader.with_lookahead(lookahead_bytes).estimate_history_end_ms().unwrap().unwrap()
        };
        assert_eq!(estimate_end(30_000_000), 1990);
        assert!((1950..2030).contains(&estimate_end(0)));
    }
}

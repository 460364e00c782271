//! Indexes the nodes of JSON text.
//!
//! A JSON library would discard whitespace, escapes and duplicate keys. This parser only finds boundaries, and does
//! not validate scalars, because any text that it accepts is restored exactly.

use super::{Document, Node};

/// The deepest nesting that is indexed. It bounds the recursion of the encoder and the decoder.
pub const MAX_DEPTH: usize = 130;
/// Bounds the memory of one document's index.
pub const MAX_NODE_COUNT: usize = 1 << 20;
/// Keeps each part of a container's style, which has two runs of whitespace, within `u16::MAX`.
const MAX_WHITESPACE_LENGTH: usize = 1 << 12;

impl Document {
    /// Replaces this document with `text`. It becomes a single scalar node if it is not JSON, exceeds a limit, or
    /// has a container whose separators differ.
    pub fn parse(&mut self, text: &[u8]) {
        self.clear();
        self.text.extend_from_slice(text);
        if (Parser { text, offset: 0, nodes: &mut self.nodes }).parse_root().is_none() {
            self.set_scalar(text);
        }
        self.nodes[0].value_length = text.len() as u32;
    }
}

struct Parser<'a> {
    text: &'a [u8],
    offset: usize,
    nodes: &'a mut Vec<Node>,
}

impl Parser<'_> {
    /// Whitespace around the root becomes part of its opening and closing.
    fn parse_root(&mut self) -> Option<()> {
        self.parse_node(0, 0)?;
        let trailing = &self.text[self.offset..];
        (trailing.len() <= MAX_WHITESPACE_LENGTH && trailing.trim_ascii().is_empty()).then_some(())
    }

    fn parse_node(&mut self, key_start: usize, depth: usize) -> Option<()> {
        let (index, value_start) = (self.nodes.len(), self.offset);
        if depth >= MAX_DEPTH || index >= MAX_NODE_COUNT {
            return None;
        }
        let mut node = Node { key_length: (value_start - key_start) as u32, ..Node::default() };
        self.nodes.push(node);
        match self.skip_whitespace()? {
            b'{' => self.parse_children(&mut node, value_start, b'}', depth)?,
            b'[' => self.parse_children(&mut node, value_start, b']', depth)?,
            b'"' => self.skip_string()?,
            _ => self.skip_literal()?,
        }
        node.value_length = (self.offset - value_start) as u32;
        node.descendant_count = (self.nodes.len() - index - 1) as u32;
        self.nodes[index] = node;
        Some(())
    }

    fn parse_children(&mut self, node: &mut Node, value_start: usize, closing_byte: u8, depth: usize) -> Option<()> {
        self.offset += 1;
        let mut is_closed = self.skip_whitespace()? == closing_byte;
        node.opening_length = if is_closed { 0 } else { (self.offset - value_start) as u16 };
        let mut first_separator = None;
        while !is_closed {
            let key_start = self.offset;
            if closing_byte == b'}' {
                self.skip_string()?;
                self.skip_punctuation(b':')?;
            }
            self.parse_node(key_start, depth + 1)?;
            node.child_count += 1;

            let child_end = self.offset;
            is_closed = self.skip_whitespace()? == closing_byte;
            if !is_closed {
                self.skip_punctuation(b',')?;
                let separator = &self.text[child_end..self.offset];
                node.separator_length =
                    first_separator.get_or_insert(separator).iter().eq(separator).then_some(separator.len() as u16)?;
            }
        }
        self.offset += 1;
        Some(())
    }

    /// Returns the byte after the whitespace.
    #[inline]
    fn skip_whitespace(&mut self) -> Option<u8> {
        let mut candidates = self.text[self.offset..].iter().take(MAX_WHITESPACE_LENGTH);
        self.offset += candidates.position(|byte| !byte.is_ascii_whitespace())?;
        Some(self.text[self.offset])
    }

    #[inline]
    fn skip_punctuation(&mut self, expected: u8) -> Option<()> {
        self.offset += (self.skip_whitespace()? == expected).then_some(1)?;
        self.skip_whitespace().map(drop)
    }

    fn skip_string(&mut self) -> Option<()> {
        self.offset += (self.text[self.offset] == b'"').then_some(1)?;
        loop {
            self.offset += memchr::memchr2(b'"', b'\\', self.text.get(self.offset..)?)? + 1;
            if self.text[self.offset - 1] == b'"' {
                return Some(());
            }
            self.offset += 1;
        }
    }

    fn skip_literal(&mut self) -> Option<()> {
        let is_literal = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'+' | b'.');
        self.offset +=
            Some(self.text[self.offset..].iter().take_while(is_literal).count()).filter(|&length| length > 0)?;
        Some(())
    }
}

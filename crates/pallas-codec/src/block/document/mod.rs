//! JSON text with an index of its nodes. The text is never normalized, so every byte survives.

pub mod diff;
mod parser;
mod record_state;

pub use self::parser::{MAX_DEPTH, MAX_NODE_COUNT};
pub use self::record_state::RecordState;

/// One value, with its key if it is a member. All sizes are relative, so a subtree is copied without adjustment.
///
/// The text of a container is its opening, its children joined by its separator, and its closing. Each of the three
/// includes the adjacent whitespace. An empty container has no children, and is coded like a scalar.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Node {
    /// The length of the quoted key with its colon and whitespace, or 0 outside an object.
    pub key_length: u32,
    pub value_length: u32,
    /// The number of nodes after this one that belong to its subtree.
    pub descendant_count: u32,
    pub child_count: u32,
    pub opening_length: u16,
    pub separator_length: u16,
}

/// A value's text, and its nodes in preorder.
#[derive(Clone, Default)]
pub struct Document {
    pub text: Vec<u8>,
    pub nodes: Vec<Node>,
}

impl Document {
    pub fn get_root(&self) -> Option<Subtree<'_>> {
        (!self.nodes.is_empty()).then_some(Subtree { text: &self.text, nodes: &self.nodes })
    }

    /// Replaces this document with a single node.
    pub fn set_scalar(&mut self, text: &[u8]) {
        self.clear();
        self.text.extend_from_slice(text);
        self.nodes.push(Node { value_length: text.len() as u32, ..Node::default() });
    }

    pub fn clear(&mut self) {
        self.text.clear();
        self.nodes.clear();
    }

    /// Starts a node whose key, if any, is the text from `key_start`. Its value's text and its children follow.
    #[inline]
    pub fn open_node(&mut self, key_start: usize) -> OpenNode {
        self.nodes.push(Node { key_length: (self.text.len() - key_start) as u32, ..Node::default() });
        OpenNode { index: self.nodes.len() - 1, value_start: self.text.len(), child_count: 0 }
    }

    /// Appends the opening or separator that precedes the next `count` children of `parent`.
    #[inline]
    pub fn begin_children(&mut self, parent: &mut OpenNode, style: Style, count: usize) {
        self.append_punctuation(if parent.child_count == 0 { style.opening } else { style.separator });
        parent.child_count += count;
    }

    /// A single byte, the usual case, needs no call of `memcpy`.
    #[inline(always)]
    fn append_punctuation(&mut self, punctuation: &[u8]) {
        match *punctuation {
            [byte] => self.text.push(byte),
            _ => self.text.extend_from_slice(punctuation),
        }
    }

    /// Moves the next `count` of `children`, which have the separator of `style`, into `parent`.
    #[inline]
    pub fn copy_children(&mut self, parent: &mut OpenNode, style: Style, children: &mut Children, count: usize) {
        let start = children.clone();
        if count > 0 && children.nth(count - 1).is_some() {
            self.begin_children(parent, style, count);
            let trailing_length = children.text.len() + if children.len() > 0 { children.separator_length } else { 0 };
            self.text.extend_from_slice(&start.text[..start.text.len() - trailing_length]);
            self.nodes.extend_from_slice(&start.nodes[..start.nodes.len() - children.nodes.len()]);
        }
    }

    #[inline]
    pub fn close_container(&mut self, node: OpenNode, style: Style) {
        if node.child_count > 0 {
            let stored = &mut self.nodes[node.index];
            stored.opening_length = style.opening.len() as u16;
            stored.separator_length = if node.child_count > 1 { style.separator.len() as u16 } else { 0 };
        }
        self.append_punctuation(style.closing);
        self.close_node(node);
    }

    #[inline]
    pub fn close_node(&mut self, node: OpenNode) {
        let descendant_count = self.nodes.len() - node.index - 1;
        let stored = &mut self.nodes[node.index];
        stored.value_length = (self.text.len() - node.value_start) as u32;
        (stored.descendant_count, stored.child_count) = (descendant_count as u32, node.child_count as u32);
    }

    /// Appends the value of `source` as a node whose key, if any, is the text from `key_start`.
    pub fn copy_value(&mut self, key_start: usize, source: Subtree) {
        self.nodes.push(Node { key_length: (self.text.len() - key_start) as u32, ..source.nodes[0] });
        self.nodes.extend_from_slice(&source.nodes[1..]);
        self.text.extend_from_slice(source.get_value());
    }
}

/// A node that is being appended to a [`Document`].
pub struct OpenNode {
    index: usize,
    value_start: usize,
    pub child_count: usize,
}

/// The punctuation and whitespace of a container. No part is longer than `u16::MAX`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Style<'a> {
    pub opening: &'a [u8],
    /// Empty if it is unknown, because the container has one child.
    pub separator: &'a [u8],
    pub closing: &'a [u8],
}

impl<'a> Style<'a> {
    /// Stands for a child in the text of a style.
    const CHILD_MARKER: u8 = b'_';

    /// Appends the text of a container with two children, such as `{_, _}`.
    pub fn render(self, output: &mut Vec<u8>) {
        let marker = &[Self::CHILD_MARKER][..];
        [self.opening, marker, self.separator, marker, self.closing].iter().for_each(|part| output.extend(*part));
    }

    pub fn parse(text: &'a [u8]) -> Option<Self> {
        let mut parts = text.split(|&byte| byte == Self::CHILD_MARKER).filter(|part| u16::try_from(part.len()).is_ok());
        Some(Self { opening: parts.next()?, separator: parts.next()?, closing: parts.next()? })
    }

    pub fn is_object(self) -> bool {
        self.opening.trim_ascii() == b"{"
    }
}

/// The text of one node, key included, and the nodes of its subtree.
#[derive(Clone, Copy)]
pub struct Subtree<'a> {
    pub text: &'a [u8],
    nodes: &'a [Node],
}

impl<'a> Subtree<'a> {
    #[inline]
    pub fn get_key(self) -> &'a [u8] {
        &self.text[..self.nodes[0].key_length as usize]
    }

    #[inline]
    pub fn get_value(self) -> &'a [u8] {
        &self.text[self.nodes[0].key_length as usize..]
    }

    #[inline]
    pub fn has_children(self) -> bool {
        self.nodes.len() > 1
    }

    #[inline]
    pub fn has_members(self) -> bool {
        self.nodes.get(1).is_some_and(|child| child.key_length > 0)
    }

    #[inline]
    pub fn iterate_children(self) -> Children<'a> {
        let node = self.nodes[0];
        Children {
            text: &self.get_value()[node.opening_length.into()..],
            nodes: &self.nodes[1..],
            remaining_count: node.child_count as usize,
            separator_length: node.separator_length.into(),
        }
    }

    pub fn get_style(self) -> Style<'a> {
        let mut children = self.iterate_children();
        let after_opening = children.text;
        let first_length = children.next().map_or(0, |first| first.text.len());
        let separator = &after_opening[first_length..][..children.separator_length];
        children.by_ref().for_each(drop);
        Style { opening: &self.get_value()[..self.nodes[0].opening_length.into()], separator, closing: children.text }
    }
}

impl Children<'_> {
    /// Returns whether runs of these children can be copied into a container of `style`.
    pub fn is_copyable_to(&self, style: Style) -> bool {
        self.len() <= 1 || self.separator_length == style.separator.len()
    }
}

#[derive(Clone)]
pub struct Children<'a> {
    /// From the next child to the end of the container.
    text: &'a [u8],
    nodes: &'a [Node],
    remaining_count: usize,
    separator_length: usize,
}

impl<'a> Iterator for Children<'a> {
    type Item = Subtree<'a>;

    #[inline]
    fn next(&mut self) -> Option<Subtree<'a>> {
        let node = self.nodes.first()?;
        let text = self.text.split_off(..node.key_length as usize + node.value_length as usize)?;
        let nodes = self.nodes.split_off(..=node.descendant_count as usize)?;
        self.remaining_count -= 1;
        if self.remaining_count > 0 {
            self.text = &self.text[self.separator_length..];
        }
        Some(Subtree { text, nodes })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining_count, Some(self.remaining_count))
    }
}

impl ExactSizeIterator for Children<'_> {}

//! A sorted list of byte strings. It is stored with the prefix that each shares with its predecessor left out.

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "StoredStrings", try_from = "StoredStrings")]
pub struct SortedStrings {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredStrings {
    /// For each string, the length of the shared prefix and that of the rest.
    lengths: Vec<(usize, usize)>,
    suffixes: Vec<u8>,
}

pub fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

impl SortedStrings {
    /// `string` must not precede the last one.
    pub fn push_string(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as u32);
    }

    pub fn count_strings(&self) -> usize {
        self.ends.len()
    }

    pub fn get_string(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[index] as usize]
    }

    /// Returns the number of leading strings that `is_leading` accepts. It gets each with its index.
    pub fn count_leading_strings(&self, is_leading: impl Fn(usize, &[u8]) -> bool) -> usize {
        let (mut start, mut end) = (0, self.ends.len());
        while start < end {
            let middle = start.midpoint(end);
            (start, end) =
                if is_leading(middle, self.get_string(middle)) { (middle + 1, end) } else { (start, middle) };
        }
        start
    }
}

impl From<SortedStrings> for StoredStrings {
    fn from(strings: SortedStrings) -> Self {
        let (mut stored, mut previous) = (Self::default(), &[][..]);
        for string in (0..strings.count_strings()).map(|index| strings.get_string(index)) {
            let shared_length = count_shared_bytes(previous, string);
            stored.lengths.push((shared_length, string.len() - shared_length));
            stored.suffixes.extend_from_slice(&string[shared_length..]);
            previous = string;
        }
        stored
    }
}

impl TryFrom<StoredStrings> for SortedStrings {
    type Error = &'static str;

    fn try_from(stored: StoredStrings) -> Result<Self, Self::Error> {
        let (mut strings, mut string, mut suffixes) = (Self::default(), Vec::new(), &stored.suffixes[..]);
        for (shared_length, suffix_length) in stored.lengths {
            string.truncate(shared_length);
            string.extend_from_slice(suffixes.split_off(..suffix_length).ok_or("`lengths` exceed `suffixes`")?);
            strings.push_string(&string);
        }
        Ok(strings)
    }
}

//! The stored form of a block, in both format versions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::dictionary::language::WordStream;
use crate::hash::Hash;
use crate::versioned::{DecodeError, Format, migrate};

pub const FORMAT: Format = Format::new("segment block", 2);

#[derive(Serialize, Deserialize)]
pub enum Layout {
    /// The entries in postcard, compressed with zstd.
    Rows(Bytes),
    /// Large sections with adaptive models.
    Adaptive { dictionary_hash: Option<Hash>, sections: Vec<Section> },
    /// Small sections with the dictionary's static models.
    Static { dictionary_hash: Option<Hash>, sections: Vec<Section> },
}

/// Entries that are decoded together, and need nothing else but the dictionary.
#[derive(Default, Serialize, Deserialize)]
pub struct Section {
    pub entry_count: usize,
    pub raw_size: usize,
    pub cell_stream: Bytes,
    pub word_stream: Bytes,
    /// Empty if the raw stream is.
    pub compressed_raw_stream: Bytes,
    /// Set in a section of format version 1, where they replace `word_stream`.
    #[serde(skip)]
    pub version_1_streams: Option<Vec<WordStream>>,
}

impl Layout {
    pub fn decode(block: &[u8]) -> Result<Self, DecodeError> {
        FORMAT.decode_migrating(block, &[migrate::<LayoutV1, _>])
    }
}

#[derive(Deserialize)]
enum LayoutV1 {
    Rows(Bytes),
    Columns { dictionary_hash: Option<Hash>, sections: Vec<(usize, usize, Bytes, Vec<WordStream>, Bytes)> },
}

impl From<LayoutV1> for Layout {
    fn from(layout: LayoutV1) -> Self {
        let convert_section = |(entry_count, raw_size, cell_stream, word_streams, compressed_raw_stream)| Section {
            entry_count,
            raw_size,
            cell_stream,
            word_stream: Bytes::new(),
            compressed_raw_stream,
            version_1_streams: Some(word_streams),
        };
        match layout {
            LayoutV1::Rows(rows) => Self::Rows(rows),
            LayoutV1::Columns { dictionary_hash, sections } => {
                Self::Adaptive { dictionary_hash, sections: sections.into_iter().map(convert_section).collect() }
            }
        }
    }
}

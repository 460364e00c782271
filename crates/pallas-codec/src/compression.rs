//! zstd compression with a bound on the decompressed size.

use std::cell::RefCell;
use std::io::Write;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 3;
/// On a backlog, this saves 8% against level 3 at thrice the time. Level 12 saves 4% more at twice that.
const STREAM_LEVEL: i32 = 6;
const TABLE_LEVEL: i32 = 19;

/// The input is not zstd data, or decompresses to more than the limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("decompression failed: the input is not zstd data of at most {max_size} bytes")]
pub struct DecompressionError {
    max_size: usize,
}

thread_local! {
    // Creating a context takes longer than compressing a small batch.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("LEVEL is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    static PREFIX_DECOMPRESSOR: RefCell<zstd::zstd_safe::DCtx<'static>> = RefCell::default();
}

/// Compresses `data` at zstd level 3.
pub fn compress(data: &[u8]) -> Vec<u8> {
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(data)).expect("the output buffer has zstd's bound")
}

pub fn compress_at_level(data: &[u8], level: i32) -> Vec<u8> {
    zstd::bulk::compress(data, level).expect("the output buffer has zstd's bound")
}

/// Decompresses `compressed`, allocating at most `max_size` bytes.
pub fn decompress(compressed: &[u8], max_size: usize) -> Result<Vec<u8>, DecompressionError> {
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(compressed, max_size))
        .map_err(|_| DecompressionError { max_size })
}

/// A first byte of 0 keeps zstd from parsing `parts` as a trained dictionary.
fn join_prefix(parts: &[&[u8]]) -> Vec<u8> {
    [&[&[0][..]], parts].concat().concat()
}

/// Compresses `data` as if the concatenation of `prefix_parts` preceded it.
pub fn compress_with_prefix(data: &[u8], prefix_parts: &[&[u8]]) -> Vec<u8> {
    let (mut output, prefix) =
        (Vec::with_capacity(zstd::zstd_safe::compress_bound(data.len())), join_prefix(prefix_parts));
    COMPRESSOR
        .with_borrow_mut(|compressor| {
            compressor.context_mut().compress_using_dict(&mut output, data, &prefix, STREAM_LEVEL)
        })
        .expect("the output buffer has zstd's bound");
    output
}

/// Reverses [`compress_with_prefix`], allocating `max_size` bytes.
pub fn decompress_with_prefix(
    compressed: &[u8],
    prefix_parts: &[&[u8]],
    max_size: usize,
) -> Result<Vec<u8>, DecompressionError> {
    let (mut output, prefix) = (Vec::with_capacity(max_size), join_prefix(prefix_parts));
    PREFIX_DECOMPRESSOR
        .with_borrow_mut(|context| context.decompress_using_dict(&mut output, compressed, &prefix))
        .map_err(|_| DecompressionError { max_size })?;
    Ok(output)
}

/// Compresses items into one frame until that has reached a size.
pub struct BoundedCompressor {
    encoder: zstd::stream::Encoder<'static, Vec<u8>>,
    max_size: usize,
    unflushed_size: usize,
}

impl BoundedCompressor {
    pub fn new(max_size: usize) -> Self {
        let encoder = zstd::stream::Encoder::new(Vec::new(), STREAM_LEVEL).expect("STREAM_LEVEL is valid");
        Self { encoder, max_size, unflushed_size: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.encoder.get_ref().len() > self.max_size
    }

    pub fn push_bytes(&mut self, data: &[u8]) {
        self.encoder.write_all(data).expect("writing to a vector cannot fail");
        self.unflushed_size += data.len();
        // A flush costs a few bytes, so the exact size is determined only once it may exceed the limit.
        if self.encoder.get_ref().len() + self.unflushed_size > self.max_size {
            self.encoder.flush().expect("writing to a vector cannot fail");
            self.unflushed_size = 0;
        }
    }

    pub fn finish(self) -> Vec<u8> {
        self.encoder.finish().expect("writing to a vector cannot fail")
    }
}

/// A small table in postcard, compressed at zstd's highest regular level.
#[derive(Serialize, Deserialize)]
pub(crate) struct Compressed<T>(bytes::Bytes, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Compressed<T> {
    pub(crate) fn new(table: &T) -> Self {
        let serialized = postcard::to_stdvec(table).expect("postcard supports the table");
        Self(zstd::bulk::compress(&serialized, TABLE_LEVEL).expect("TABLE_LEVEL is valid").into(), PhantomData)
    }

    /// Returns `None` if the table is corrupt or takes more than `max_size` bytes in postcard.
    pub(crate) fn decode(&self, max_size: usize) -> Option<T> {
        postcard::from_bytes(&decompress(&self.0, max_size).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enforces_the_size_limit() {
        let data = vec![7; 10_000];
        let compressed = compress(&data);
        assert_eq!(decompress(&compressed, data.len()).unwrap(), data);
        assert!(decompress(&compressed, data.len() - 1).is_err());
    }

    #[test]
    fn allocates_the_content_size_instead_of_the_limit() {
        assert!(decompress(&compress(b"short"), 1 << 30).unwrap().capacity() < 100);
    }
}

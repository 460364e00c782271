//! Segment format, encryption, erasure coding, hashes and signatures.

pub mod block;
pub mod cipher;
pub mod compression;
pub mod delta;
pub mod entry;
pub mod erasure;
#[cfg(test)]
mod fuzzing;
pub mod hash;
pub mod key_wrapping;
pub mod keyring;
pub mod mutation;
#[cfg(test)]
mod property_testing;
pub mod rekey;
pub mod seekable;
pub mod signing;
pub mod stream_compression;
pub mod versioned;

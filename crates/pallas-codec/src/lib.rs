//! Segment format, encryption, erasure coding, hashes and signatures.

pub mod entry;
pub mod hash;
pub mod signing;

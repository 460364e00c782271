//! Content hashes, and the definition of fixed-size identifiers.

/// Defines a newtype over `[u8; $length]` that displays as hexadecimal.
#[macro_export]
macro_rules! define_byte_id {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
        pub struct $name(pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
            }
        }

        /// Abbreviates the identifier to its first four bytes, to keep traces readable.
        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.iter().take(4).try_for_each(|byte| write!(formatter, "{byte:02x}"))
            }
        }
    };
}

define_byte_id!(
    /// A BLAKE3 hash.
    Hash,
    32
);

impl Hash {
    pub fn compute(data: &[u8]) -> Self {
        Self(*blake3::hash(data).as_bytes())
    }
}

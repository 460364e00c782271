//! What nodes of different releases may send to each other, and what a site may store (rules U1 and U2).

use serde::{Deserialize, Serialize};

/// A release series that extended protocol version 2. A handshake selects the newest one that both sides know.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display, strum::VariantArray,
)]
pub enum Release {
    #[strum(to_string = "0.2")]
    V0_2,
    #[strum(to_string = "0.3")]
    V0_3,
    #[strum(to_string = "0.4")]
    V0_4,
    #[strum(to_string = "0.5")]
    V0_5,
}

impl Release {
    pub const CURRENT: Self = Self::V0_5;
    pub const OLDEST_SUPPORTED: Self = Self::V0_4;

    /// Returns whether a node of this release may take part in a site. An older one only completes the handshake, so that
    /// the status can name it.
    pub fn is_supported(self) -> bool {
        self >= Self::OLDEST_SUPPORTED
    }

    /// Returns whether a node of this release can decode the register values of a site of `level`.
    pub fn can_decode_values(self, level: FormatLevel) -> bool {
        !level.has_sections() || self >= Self::V0_5
    }

    /// Returns whether a device of this release may be a voter or an ensemble member of a site of `level`.
    pub fn can_vote_at_level(self, level: FormatLevel) -> bool {
        level < FormatLevel::V0_5 || self >= Self::V0_5
    }

    pub fn iter_newest_first() -> impl Iterator<Item = Self> {
        <Self as strum::VariantArray>::VARIANTS.iter().rev().copied()
    }

    /// Returns the highest level of a site that a server of this release can rebuild.
    pub const fn get_format_level(self) -> FormatLevel {
        match self {
            Self::V0_2 => FormatLevel::V0_2,
            Self::V0_3 => FormatLevel::V0_3,
            Self::V0_4 => FormatLevel::V0_4,
            Self::V0_5 => FormatLevel::V0_5,
        }
    }
}

/// Bounds the formats that a site's servers store on its devices: batches, stripes, blocks and the manifest.
///
/// Devices hold all of these as ciphertext, so a level excludes only servers. From level 5 on, it also keeps the
/// devices of release 0.4 out of the voter sets and the ensemble.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatLevel(pub u32);

impl FormatLevel {
    /// The level of a genesis value. The site's first commit replaces it.
    pub const UNSET: Self = Self(0);
    pub const V0_2: Self = Self(2);
    pub const V0_3: Self = Self(3);
    /// The lowest level that this build writes. The first commit of an epoch raises a lower one to it.
    pub const V0_4: Self = Self(4);
    pub const V0_5: Self = Self(5);
    pub const CURRENT: Self = Release::CURRENT.get_format_level();

    /// Returns whether the register values of this level end with sections. Those of level 5 do not, because a device of
    /// release 0.4 may be their only surviving witness.
    pub fn has_sections(self) -> bool {
        self > Self::V0_5
    }

    /// Returns the oldest release that can rebuild a site of this level.
    pub fn get_first_release(self) -> Release {
        Release::iter_newest_first()
            .filter(|release| release.is_supported() && release.get_format_level() >= self)
            .min()
            .unwrap_or(Release::CURRENT)
    }
}

//! The kinds of data that the generator produces. Their output is frozen: add a profile instead of changing one.

mod attachments;
mod counters;
mod field;
mod held_out;
mod irregular;
mod text;
mod tiny;

/// What the definition of a profile uses.
mod prelude {
    pub use crate::workload::generator::clock::{DAY_MS, HOUR_MS};
    pub use crate::workload::generator::json_writer::{HEXADECIMAL, JsonWriter, UNNAMED};
    pub use crate::workload::generator::language::Language;
    pub use crate::workload::generator::population::Revision;
    pub use crate::workload::generator::population::schema::{
        Collection, HotKeys, PartialWrite, Schema, Section, render_uuid,
    };
    pub use crate::workload::generator::random::Random;
}

use serde::{Deserialize, Serialize};

use self::prelude::Schema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// Patient cards, visit forms, supply ledgers and transfer logs
    #[default]
    Field,
    /// Writes of about 200 bytes
    Tiny,
    /// Tiny writes, half of them to one key
    HotKey,
    /// Documents with random member names and no common shape
    Irregular,
    /// Long reports in several scripts
    Text,
    /// Incompressible base64 photos
    Attachments,
    /// Kept out of all tuning; use it only to report results
    HeldOut,
    /// Stock counters with long chains of increments and patches
    Counters,
}

impl Profile {
    pub(super) fn get_schema(self) -> &'static Schema {
        match self {
            Self::Field => &field::SCHEMA,
            Self::Tiny => &tiny::SCHEMA,
            Self::HotKey => &tiny::HOT_KEY_SCHEMA,
            Self::Irregular => &irregular::SCHEMA,
            Self::Text => &text::SCHEMA,
            Self::Attachments => &attachments::SCHEMA,
            Self::HeldOut => &held_out::SCHEMA,
            Self::Counters => &counters::SCHEMA,
        }
    }
}

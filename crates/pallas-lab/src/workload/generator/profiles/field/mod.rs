//! The reference profile: patient cards, visit forms, supply ledgers and transfer logs of a field clinic.

mod catalog;
mod common;
mod ledger;
mod patient;
mod transfer;
mod visit;

use super::prelude::*;

pub static SCHEMA: Schema = Schema {
    collections: &[(&patient::PATIENTS, 25), (&visit::VISITS, 52), (&ledger::LEDGERS, 10), (&transfer::TRANSFERS, 13)],
    hot_keys: HotKeys { collection: &ledger::HOT_LEDGERS, count: 24, write_ratio: 0.03 },
};

//! The one account of the devices' space for fragments (rules B2 and B3). See journal/space-ledger.md.
//!
//! The [`SpaceLedger`] records what admitted writes and running jobs have reserved. [`Balances`] subtracts that from
//! the devices' reports, and decides every request for space by its [`SpaceUse`].

mod advice;
mod balances;
mod ledger;
mod redundancy;

pub(super) use self::advice::advise_storage;
pub(super) use self::balances::DeviceBalance;
pub(crate) use self::balances::{Balances, FRAGMENT_OVERHEAD_BYTES, MAX_DEVICE_BYTES, SpaceUse};
pub(crate) use self::ledger::SpaceLedger;
pub(super) use self::redundancy::{Redundancy, get_safe_holder_count};

//! What the server knows about each device, and which devices it selects as voters and ensemble members.

pub mod ensemble_rank;
pub(crate) mod member_status;
pub mod presence;
pub(crate) mod roster;
pub mod selection;
#[cfg(test)]
mod tests;

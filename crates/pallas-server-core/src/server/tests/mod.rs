//! Scripted races on an in-memory site. The simulator explores random schedules; these pin down the known hard ones.

mod backlogs;
mod cluster;
mod connections;
mod credentials;
mod custody;
mod device_node;
mod erasure;
mod forced_recovery;
mod format_levels;
mod identity;
mod rekeys;
mod returns;
mod revocation_lists;
mod server_node;
mod shared_keys;
mod snapshots;
mod succession;
mod tail_recovery;
mod upgrades;
mod write_path;

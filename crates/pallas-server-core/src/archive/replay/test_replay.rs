//! Runs replays on logs in memory.

use std::ops::RangeInclusive;

use pallas_codec::entry::WritePosition;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::register::fork::Fork;

use super::{Replay, SalvagedWrite, read_writes};
use crate::erasure::test_log::TestLog;

pub fn read_stripes(branch: &TestLog, positions: RangeInclusive<u64>) -> Vec<SalvagedWrite> {
    let positions = WritePosition(*positions.start())..=WritePosition(*positions.end());
    read_writes(&|query| Ok(branch.run_query(query)), &positions).unwrap()
}

/// Salvages one source with a new replay, as after a restart.
pub fn salvage_source(log: &mut TestLog, fork_position: WritePosition, writes: Vec<SalvagedWrite>, level: FormatLevel) {
    let mut replay = Replay::new(Fork { branch: 0, position: fork_position }, level);
    replay.push_writes(writes);
    replay.finish_source();
    while replay.has_work() {
        let planned = replay.plan_writes(&|query| Ok(log.run_query(query))).unwrap();
        log.append_writes(&planned);
    }
}

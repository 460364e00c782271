//! Runs replays on logs in memory.

mod adoption;
mod decisions;
mod erasures;

use std::ops::RangeInclusive;

use pallas_codec::entry::WritePosition;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::register::fork::Fork;

use super::{AdoptionOptions, AdoptionReport, Replay, SalvagedWrite, read_writes};
use crate::erasure::test_log::TestLog;

fn read_stripes(branch: &TestLog, positions: RangeInclusive<u64>) -> Vec<SalvagedWrite> {
    let positions = WritePosition(*positions.start())..=WritePosition(*positions.end());
    read_writes(&|query| Ok(branch.run_query(query)), &positions).unwrap()
}

fn run_replay(log: &mut TestLog, replay: &mut Replay) {
    while replay.has_work() {
        let planned = replay.plan_writes(&|query| Ok(log.run_query(query))).unwrap();
        log.append_writes(&planned);
    }
}

/// Salvages one source with a new replay, as after a restart.
fn salvage_source(log: &mut TestLog, fork_position: WritePosition, writes: Vec<SalvagedWrite>, level: FormatLevel) {
    let mut replay = Replay::new(Fork { branch: 0, position: fork_position }, level);
    replay.push_writes(writes);
    replay.finish_source(false);
    run_replay(log, &mut replay);
}

fn adopt_branch(log: &mut TestLog, fork_position: WritePosition, options: AdoptionOptions) -> AdoptionReport {
    let mut replay = Replay::new(Fork { branch: 0, position: fork_position }, FormatLevel::CURRENT);
    replay.start_adoption(options);
    run_replay(log, &mut replay);
    replay.take_adoption_report().unwrap()
}

//! Judges a history. The change feed gives the commit order, so no check has to search for a linearization.

mod copies;
mod corruption;
mod devices;
mod downloads;
mod frontier;
mod lists;
mod log;
mod overlay;
mod read;
mod reads;
mod record_history;
mod servers;
mod streams;
mod versions;
mod writes;

use self::frontier::Frontier;
use self::lists::ListJudge;
use self::log::Log;
use self::reads::ReadJudge;
use self::servers::Servers;
use self::versions::Versions;
use self::writes::Writes;
use super::event::Event;
use super::history::History;
use super::preload::PreloadModel;
use super::promise::Check;
use super::verdict::{Observations, Verdict};

pub fn judge_history(history: &History, preload: &PreloadModel) -> Verdict {
    let mut observations = Observations::default();
    check_completeness(history, &mut observations);
    check_storage(history, &mut observations);
    let log = Log::assemble(history, preload.get_last_position(), &mut observations);
    let servers = Servers::analyze(history, &log, &mut observations);
    let mut writes = Writes::collect(history, &mut observations);
    writes.match_log(&log, &mut observations);
    writes.check_receipts(&log, &servers, &mut observations);
    copies::check_copied_writes(history, &writes, &log, &mut observations);
    let (reads, listings) = devices::check_devices(history, &writes, &log, &servers, &mut observations);
    let versions = Versions::replay(&log, &writes, &reads, &listings, preload, &mut observations);
    ReadJudge::new(&log, &writes, &versions, &servers).check_operations(&reads, &mut observations);
    let lists = ListJudge { log: &log, writes: &writes, versions: &versions, catalog: &preload.catalog };
    lists.check_pages(&listings, Frontier::new(&writes, &servers), &mut observations);
    downloads::check_downloads(history, &log, &versions, Frontier::new(&writes, &servers), &mut observations);
    streams::check_streams(history, &log, &mut observations);
    record_history::check_histories(history, &log, preload, &mut observations);
    observations.into_verdict()
}

fn check_completeness(history: &History, observations: &mut Observations) {
    let missing_shards = history.list_missing_shards();
    observations.add(Check::AllShardsPresent, missing_shards.is_empty(), || {
        format!("the record lacks the shards {missing_shards:?}")
    });
    let mut has_failure = false;
    for (_, event) in &history.events {
        if let Event::Failure { message } = event {
            has_failure = true;
            observations.add(Check::NoLabFailure, false, || message.clone());
        }
    }
    if !has_failure {
        observations.add(Check::NoLabFailure, true, String::new);
    }
}

fn check_storage(history: &History, observations: &mut Observations) {
    for (time, event) in &history.events {
        if let Event::StorageUse { node, used_bytes, cap_bytes } = event {
            observations.add(Check::StorageWithinCap, used_bytes <= cap_bytes, || {
                format!("{node} used {used_bytes} bytes at time_us {}; its cap is {cap_bytes}", time.us)
            });
        }
    }
}

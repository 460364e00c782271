//! Compares the histories of sampled records with the trace and the log: promise 3 covers old versions too.

use super::log::Log;
use crate::checker::history::History;
use crate::checker::sample::{PreloadedWrite, SampledRecord};
use crate::checker::verdict::Observations;
use crate::checker::{Check, Event, LogItem, LogPage, Outcome, PreloadModel};
use crate::workload::Key;

pub fn check_histories(history: &History, log: &Log<'_>, preload: &PreloadModel, observations: &mut Observations) {
    for (time, event) in &history.events {
        if let Event::History { key, page } = event {
            let difference = find_difference(key, page, log, preload);
            observations.add(Check::RecordHistory, difference.is_none(), || {
                format!("the history of {key} at time_us {} has {}", time.us, difference.unwrap_or_default())
            });
        }
    }
}

fn find_difference(key: &Key, page: &LogPage, log: &Log<'_>, preload: &PreloadModel) -> Option<String> {
    let preloaded_count = page.items.iter().take_while(|item| item.position <= log.preload_position).count();
    let (preloaded_items, live_items) = page.items.split_at(preloaded_count);
    let is_preload_complete = page.next.is_none() || !live_items.is_empty();
    let record = preload.get_sampled_record(key);
    record
        .and_then(|record| find_preload_difference(preloaded_items, is_preload_complete, record))
        .or_else(|| find_live_difference(live_items, key, log))
}

fn find_preload_difference(items: &[LogItem], is_complete: bool, record: &SampledRecord) -> Option<String> {
    if let Some((actual, expected)) =
        items.iter().zip(&record.oldest_writes).find(|(item, write)| !is_equal(item, write))
    {
        return Some(format!("{actual:?}; expected {expected:?}"));
    }
    let is_count_wrong = items.len() > record.write_count || (is_complete && items.len() < record.write_count);
    is_count_wrong.then(|| format!("{} preloaded writes; expected {}", items.len(), record.write_count))
}

fn is_equal(item: &LogItem, write: &PreloadedWrite) -> bool {
    (item.position, item.time_ms, item.op, item.value) == (write.position, write.time_ms, Some(write.op), write.value)
        && item.device == format!("device-{}", write.device)
        && write.is_effective.is_none_or(|is_effective| is_effective == item.outcome.is_effective())
}

fn find_live_difference(items: &[LogItem], key: &Key, log: &Log<'_>) -> Option<String> {
    let strip_identity = |item: &LogItem| LogItem { key: None, write_id: None, ..item.clone() };
    let mut expected_items = log.get_items_of(key).iter().copied().map(strip_identity);
    let mut items =
        items.iter().filter(|item| item.position <= log.get_last_position() && item.outcome != Outcome::Lost);
    items.find_map(|actual| {
        let expected = expected_items.next();
        (Some(strip_identity(actual)) != expected).then(|| format!("{actual:?}; expected {expected:?}"))
    })
}

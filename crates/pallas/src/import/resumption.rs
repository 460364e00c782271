//! Recognizes the rows of a record that an interrupted run of the same import has committed.

use std::time::Duration;

use pallas_server::admin::record_history::{IMPORT_DEVICE_NAME, WriteSummary, compute_fingerprint};
use pallas_server::admin::{AdminClient, AdminError, ArchiveError, SegmentLayout};

use super::Row;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The server finishes the commit of an interrupted run. A comparison that began earlier would take its rows for the
/// edits of devices.
pub fn wait_for_other_import(client: &mut AdminClient) -> Result<(), AdminError> {
    begin_bulk_load(client)?;
    client.commit_staged_writes(SegmentLayout::Single).map(drop)
}

/// Waits until no other bulk load is open.
pub fn begin_bulk_load(client: &mut AdminClient) -> Result<(), AdminError> {
    let mut has_waited = false;
    loop {
        match client.stage_writes(Vec::new()) {
            Err(AdminError::Archive(ArchiveError::ImportInProgress)) => {
                if !std::mem::replace(&mut has_waited, true) {
                    eprintln!("waiting for another import to commit its rows");
                }
                std::thread::sleep(RETRY_INTERVAL);
            }
            result => return result.map(drop),
        }
    }
}

pub fn compute_row_fingerprint(row: &Row) -> u128 {
    let (device, time_ms) = row.origin.as_ref().map_or((IMPORT_DEVICE_NAME, 0), |(device, time_ms)| (device, *time_ms));
    compute_fingerprint(device, time_ms, row.change.operation, &row.change.value)
}

/// Returns how many of `row_fingerprints` are committed, if the first of them created the record or, with `may_restore`,
/// followed its deletion, and `site_history` has no other write since.
pub fn count_committed_rows(
    site_history: &[WriteSummary],
    row_fingerprints: &[u128],
    may_restore: bool,
) -> Option<usize> {
    (site_history.len().saturating_sub(row_fingerprints.len())..site_history.len())
        .filter(|&start| is_run_start(site_history, start, may_restore))
        .map(|start| &site_history[start..])
        .find(|suffix| suffix.iter().zip(row_fingerprints).all(is_same_write))
        .map(<[_]>::len)
}

/// Returns whether the first one or more of `row_fingerprints` are committed, and no deletion has followed them.
pub fn has_committed_rows(site_history: &[WriteSummary], row_fingerprints: &[u128], may_restore: bool) -> bool {
    (0..site_history.len()).filter(|&start| is_run_start(site_history, start, may_restore)).any(|start| {
        let count = site_history[start..].iter().zip(row_fingerprints).take_while(|&pair| is_same_write(pair)).count();
        count > 0 && !site_history[start + count..].iter().any(|write| write.is_deletion)
    })
}

fn is_run_start(site_history: &[WriteSummary], index: usize, may_restore: bool) -> bool {
    index == 0 || (may_restore && site_history[index - 1].is_deletion)
}

fn is_same_write((write, row_fingerprint): (&WriteSummary, &u128)) -> bool {
    [write.fingerprint, write.untimed_fingerprint].contains(row_fingerprint)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_committed_first_row_counts_until_a_device_deletes_the_record() {
        let create_write = |fingerprint, is_deletion| WriteSummary {
            position: Default::default(),
            fingerprint,
            untimed_fingerprint: 0,
            is_deletion,
        };
        let has_rows = |history: &[WriteSummary]| has_committed_rows(history, &[1, 2], false);

        assert!(has_rows(&[create_write(1, false), create_write(9, false)]));
        assert!(!has_rows(&[create_write(1, false), create_write(9, true)]));
        assert!(!has_rows(&[create_write(9, false)]));
    }
}

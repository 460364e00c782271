use super::site::*;
use crate::archive::status::JobKind;

#[test]
fn an_absent_device_deletes_merged_inputs_when_it_returns() {
    let mut site = Site::start(120);
    for _ in 0..4 {
        site.save_entries(5);
        site.archive.request_seal(site.now, &mut site.presence, &mut site.link);
        site.run_until(Site::is_sealed);
    }
    site.disconnect(0..20);
    site.run_for(2 * MINUTE);
    assert_eq!(site.manifest().segments.len(), 1);
    assert!(!site.is_storage_exact());

    site.connect(0..20);
    site.run_until(Site::is_storage_exact);
    assert_eq!(site.live.files.stripes.len(), site.manifest().iter_stripes().len());
}

#[test]
fn nothing_is_deleted_before_the_commit_and_audits_delete_what_was_abandoned() {
    let mut site = Site::start(12);
    for _ in 0..4 {
        site.save_entries(5);
        site.run_until(Site::is_sealed);
    }
    site.is_holding_commits = true;
    site.run_for(30 * MINUTE);
    assert!(site.get_status().traffic.contains_key(&JobKind::Merge));

    site.is_holding_commits = false;
    site.rebuild_from_devices();
    site.run_until(Site::is_storage_exact);
}

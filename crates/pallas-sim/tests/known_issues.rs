//! Seeds that still fail. A change of the schedule moves them, so script a seed's case before you change the state machines.

use pallas_sim::Options;
use pallas_sim::campaign::run_seed;

fn check_seed(seed: u64, options: Options) {
    assert_eq!(run_seed(seed, options).violations, [].into());
}

#[test]
#[should_panic(expected = "the content of an unsealed write is deleted")]
fn the_content_of_an_unsealed_write_is_kept() {
    check_seed(650_854_831, Options::default());
}

#[test]
#[should_panic(expected = "follows a read of")]
fn a_put_over_an_unseen_deletion_is_listed() {
    check_seed(650_790_222, Options::default());
}

#[test]
#[should_panic(expected = "overrides a later write")]
fn an_upload_overrides_no_later_write() {
    check_seed(650_911_005, Options::default());
}

#[test]
#[should_panic(expected = "follows each erasure")]
fn a_write_that_follows_each_erasure_is_kept() {
    check_seed(651_013_041, Options::default());
}

#[test]
#[should_panic(expected = "until every write is saved")]
fn every_write_is_saved_after_the_faults() {
    check_seed(650_991_103, Options::default());
}

#[test]
#[should_panic(expected = "until a server is serving")]
fn a_server_resumes_under_the_policy_on_demand() {
    check_seed(651_041_662, Options { is_on_demand_forced: true, ..Options::default() });
}

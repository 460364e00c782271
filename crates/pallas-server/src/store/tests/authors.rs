//! Which logged writes belong to a store that has been upgraded.

use pallas_codec::entry::{Operation, Outcome, ProducerId, WriteId, WritePosition};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Write};

use super::fixture::Fixture;
use super::writes::create_change;

fn save_write(fixture: &mut Fixture, producer: ProducerId, change: Change) -> Outcome {
    let id = WriteId { producer, sequence: 1 };
    let write = Write { id, previous_producer_write: None, time_ms: 0, changes: vec![change] };
    let authorization = Authorization::default().upgrade_rules(FormatLevel::V0_4);
    let admitted = [AdmittedWrite { write, device: "tablet".into(), authorization, context: None, content: None }];
    let first_position = WritePosition(fixture.get_position().0 + 1);
    pallas_model::record::append_writes(&mut fixture.log, &admitted);
    fixture.store.apply(first_position, &admitted).unwrap()[0].outcome
}

#[test]
fn an_upgraded_store_owns_its_untagged_writes_in_the_tail_and_after_a_rebuild() {
    for (is_rebuilt, (store_tag, expected)) in
        itertools::iproduct!([false, true], [([2; 3], Outcome::Applied), ([3; 3], Outcome::Overwrote)])
    {
        let mut fixture = Fixture::new(0);
        let put = create_change("patients", "1", Operation::Put, r#"{"ward":1}"#);
        save_write(&mut fixture, ProducerId([1; 12]), put);
        save_write(&mut fixture, ProducerId([2; 12]), create_change("patients", "2", Operation::Put, "{}"));
        if is_rebuilt {
            fixture.rebuild_store();
        }
        let put =
            Change { read_version: Some(WritePosition(0)), ..create_change("patients", "1", Operation::Put, "{}") };
        assert_eq!(save_write(&mut fixture, ProducerId([4; 12]).with_store_tag(store_tag), put), expected);
    }
}

//! Transfer logs: a patient or a consignment in transit, with a growing list of checkpoints.

use super::common::{add_facility, add_flags, add_gps, add_header, add_notes, add_product, add_status, get_user};
use super::patient::PATIENTS;
use crate::workload::generator::profiles::prelude::*;

pub const TRANSFERS: Collection = Collection {
    name: "transfers",
    edit_weight: 0.9,
    max_lifetime_days: 5,
    delete_percent: 3,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 12, render_value: render_status }),
    increment: None,
};

const CHECKPOINTS: Section = Section::new("checkpoints", 85);
const VEHICLE: Section = Section::new("vehicle", 6);

fn render_status(json: &mut JsonWriter, revision: Revision<'_>) {
    add_status(json, revision, &["in_transit", "delivered", "requested", "approved", "delayed"]);
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    add_header(json, revision, "transfer_log");
    add_consignment(json, revision);
    let vehicle_index = revision.find_last_change(VEHICLE).1.draw_zipf(31);
    json.add_object("vehicle", |json| {
        let mut vehicle = revision.get_entity("vehicle", vehicle_index);
        json.add_string("type", vehicle.draw_item(&["pickup", "ambulance", "truck", "motorcycle", "boat"]));
        json.add_code("plate", "RL-", vehicle.draw_below(100_000), 5);
        json.add_string("driver", revision.get_first().get_language().draw_name(&mut vehicle));
    });
    add_gps(json, revision);
    json.add_objects("checkpoints", revision.list_changes(CHECKPOINTS, 8), |json, (change, mut random)| {
        json.add_string("event", random.draw_item(&["checkpoint_passed", "departed", "arrived", "handed_over"]));
        json.add_decimal("distance_km", random.draw_integer(0..=400), 1);
        json.add_integer("reported_at", change.get_time_ms());
        json.add_uuid("reported_by", get_user(change));
    });
    add_notes(json, revision, 28);
    render_status(json, revision);
}

fn add_consignment(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut random = revision.record.get_random("consignment");
    json.add_code("waybill_number", "WB-", revision.record.index, 8);
    json.add_string("priority", random.draw_item(&["routine", "urgent", "routine", "life_saving"]));
    add_facility(json, "destination", revision, random.draw_u64());
    if random.draw_boolean(40) {
        json.add_uuid("patient_id", revision.record.draw_older_record(&PATIENTS, &mut random).get_random("id"));
        revision.get_first().get_language().add_sentence(json, "referral_reason", 10, &mut random);
        add_flags(json, "needs", &["oxygen", "stretcher", "medical_escort", "isolation"], 20, &mut random);
    } else {
        json.add_objects("items", 0..=random.draw_zipf(7), |json, _| {
            add_product(json, revision, &mut random);
            json.add_integer("quantity", 50 * (1 + random.draw_zipf(63)));
        });
    }
}

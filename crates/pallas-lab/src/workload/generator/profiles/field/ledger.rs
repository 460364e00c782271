//! Supply ledgers: one for each lot of a product, with a counter and the latest movements.

use super::common::{add_date, add_flags, add_header, add_notes, add_product, add_status, get_user};
use super::transfer::TRANSFERS;
use crate::workload::generator::profiles::prelude::*;

pub const LEDGERS: Collection = Collection {
    name: "supply_ledgers",
    edit_weight: 1.3,
    max_lifetime_days: 120,
    delete_percent: 5,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 5, render_value: render_status }),
    increment: Some(PartialWrite { percent: 15, render_value: render_increment }),
};

/// The dispensary's stock, which every prescription decrements.
pub const HOT_LEDGERS: Collection =
    Collection { increment: Some(PartialWrite { percent: 75, render_value: render_increment }), ..LEDGERS };

const MOVEMENTS: Section = Section::new("movements", 90);
const STORAGE: Section = Section::new("storage", 8);

fn render_status(json: &mut JsonWriter, revision: Revision<'_>) {
    add_status(json, revision, &["in_stock", "low_stock", "reserved", "quarantined"]);
}

fn render_increment(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("quantity_on_hand", -revision.get_delta());
    json.add_integer("quantity_dispensed", revision.get_delta());
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    add_header(json, revision, "supply_ledger");
    add_lot(json, revision);
    let mut random = revision.find_last_change(STORAGE).1;
    json.add_code("shelf", "S-", random.draw_below(120), 3);
    add_flags(json, "handling", &["cold_chain", "controlled_substance", "damaged_packaging"], 7, &mut random);
    json.add_objects("movements", revision.list_changes(MOVEMENTS, 8), |json, (change, mut random)| {
        json.add_string("type", random.draw_item(&["issue", "receipt", "adjustment", "return", "loss"]));
        json.add_integer("quantity", 10 * (1 + random.draw_zipf(100)));
        if random.draw_boolean(40) {
            json.add_uuid("transfer_id", change.record.draw_older_record(&TRANSFERS, &mut random).get_random("id"));
        }
        json.add_integer("recorded_at", change.get_time_ms());
        json.add_uuid("recorded_by", get_user(change));
    });
    add_notes(json, revision, 24);
    render_status(json, revision);
}

fn add_lot(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut random = revision.record.get_random("lot");
    let (received, dispensed) = (100 * random.draw_integer(20..=200), revision.sum_deltas());
    add_product(json, revision, &mut random);
    json.add_code("lot_number", "L", random.draw_below(10_000_000), 7);
    add_date(json, "expiry_date", 2027 + random.draw_below(4), &mut random);
    json.add_uuid("supplier_id", revision.get_entity("supplier", random.draw_zipf(31)));
    json.add_code("funding_code", "GRANT-2026-", random.draw_zipf(15), 3);
    json.add_decimal("unit_cost_usd", 1 + random.draw_zipf(1023) as i64, 2);
    json.add_integer("quantity_received", received);
    json.add_integer("quantity_on_hand", received - dispensed);
    json.add_integer("quantity_dispensed", dispensed);
    json.add_integer("reorder_level", received / 5);
}

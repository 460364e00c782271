//! Writes of about 200 bytes: ration cards that are scanned at distribution points.

use super::prelude::*;

pub static SCHEMA: Schema = Schema {
    collections: &[(&RATIONS, 100)],
    hot_keys: HotKeys { collection: &RATIONS, count: 16, write_ratio: 0.03 },
};

/// Half of all writes go to one counter, from all devices.
pub static HOT_KEY_SCHEMA: Schema =
    Schema { collections: &[(&RATIONS, 100)], hot_keys: HotKeys { collection: &COUNTERS, count: 1, write_ratio: 1.0 } };

const RATIONS: Collection = Collection {
    name: "rations",
    edit_weight: 1.0,
    max_lifetime_days: 200,
    delete_percent: 2,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 10, render_value: render_scan }),
    increment: Some(PartialWrite { percent: 15, render_value: render_increment }),
};

const COUNTERS: Collection = Collection {
    name: "distribution_totals",
    creator_edit_percent: 0,
    increment: Some(PartialWrite { percent: 70, render_value: render_increment }),
    ..RATIONS
};

fn render_scan(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("scanned_at", revision.get_time_ms() - revision.get_random("scan").draw_below(2000));
    json.add_integer("gate", revision.get_device() % 8);
}

fn render_increment(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("collected_kg", revision.get_delta());
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_string("item", revision.get_random("item").draw_item(&["flour", "rice", "oil", "lentils", "soap"]));
    json.add_integer("household_size", revision.record.get_random("size").draw_measurement(1..=11));
    json.add_integer("collected_kg", revision.sum_deltas());
    render_scan(json, revision);
}

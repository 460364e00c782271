//! Stock counters with long chains of increments and patches.

use super::prelude::*;

pub static SCHEMA: Schema =
    Schema { collections: &[(&STOCK, 100)], hot_keys: HotKeys { collection: &STOCK, count: 128, write_ratio: 1.0 } };

const STOCK: Collection = Collection {
    name: "stock",
    edit_weight: 1.0,
    max_lifetime_days: 600,
    delete_percent: 0,
    creator_edit_percent: 0,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 10, render_value: render_bin }),
    increment: Some(PartialWrite { percent: 90, render_value: render_increment }),
};

fn render_bin(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("bin", revision.get_random("bin").draw_below(90));
}

fn render_increment(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("on_hand", revision.get_delta());
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_integer("on_hand", revision.sum_deltas());
    render_bin(json, revision);
}

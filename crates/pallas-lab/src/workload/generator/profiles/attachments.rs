//! Incompressible photos as base64 strings. Most puts repeat the photo and change only its caption.

use super::prelude::*;

pub static SCHEMA: Schema =
    Schema { collections: &[(&PHOTOS, 100)], hot_keys: HotKeys { collection: &PHOTOS, count: 2, write_ratio: 0.01 } };

const PHOTOS: Collection = Collection {
    name: "photos",
    edit_weight: 1.0,
    max_lifetime_days: 60,
    delete_percent: 10,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 50, render_value: render_caption }),
    increment: None,
};

const CAPTION: Section = Section::new_patched("caption", 100);
const IMAGE: Section = Section::new("image", 25);
const BASE64: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

fn render_caption(json: &mut JsonWriter, revision: Revision<'_>) {
    let (change, mut random) = revision.find_last_change(CAPTION);
    change.get_language().add_sentence(json, "caption", 8, &mut random);
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    let (change, mut random) = revision.find_last_change(IMAGE);
    // From 3 kB thumbnails to 380 kB photos, in groups of three bytes; one more byte follows.
    let group_count = 1000 * (1 + random.draw_zipf(127)) + random.draw_below(1000);
    render_caption(json, revision);
    json.add_string("content_type", "image/jpeg");
    json.add_integer("taken_at", change.get_time_ms());
    json.add_integer("size_bytes", group_count * 3 + 1);
    json.add_string_with("checksum", |json| json.push_random_characters(HEXADECIMAL, 64, &mut random));
    json.add_string_with("data", |json| {
        json.push_random_characters(BASE64, group_count as usize * 4, &mut random);
        json.push_text("2Q==");
    });
}

//! Held out of all tuning: use this profile only to report results, and do not read its output while designing a
//! format. It shows whether gains on the other profiles carry over to data with different conventions.

use std::time::{Duration, SystemTime};

use super::prelude::*;

pub static SCHEMA: Schema = Schema {
    collections: &[(&SURVEYS, 70), (&WATER_POINTS, 30)],
    hot_keys: HotKeys { collection: &WATER_POINTS, count: 12, write_ratio: 0.08 },
};

const SURVEYS: Collection = Collection {
    name: "HouseholdSurvey",
    edit_weight: 0.5,
    max_lifetime_days: 45,
    delete_percent: 4,
    creator_edit_percent: 60,
    render_id,
    render_put: render_survey,
    patch: Some(PartialWrite { percent: 25, render_value: render_revision }),
    increment: None,
};

const WATER_POINTS: Collection = Collection {
    name: "WaterPoint",
    edit_weight: 2.2,
    max_lifetime_days: 280,
    render_put: render_water_point,
    ..SURVEYS
};

const QUESTION_GROUPS: [Section; 4] =
    [Section::new("shelter", 15), Section::new("food", 30), Section::new("wash", 20), Section::new("income", 10)];
const QUESTIONS_PER_GROUP: u64 = 14;
const READINGS: Section = Section::new("readings", 95);
const OUTLINE: Section = Section::new("outline", 5);
const BASE32: &[u8] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";

/// A ULID: 48 bits of time and 80 random bits.
fn render_id(json: &mut JsonWriter, revision: Revision<'_>) {
    let time_ms = revision.get_first().get_time_ms();
    json.bytes.extend((0..10).rev().map(|index| BASE32[(time_ms >> (5 * index)) as usize % BASE32.len()]));
    json.push_random_characters(BASE32, 16, &mut revision.record.get_random("id"));
}

fn add_timestamp(json: &mut JsonWriter, name: &str, time_ms: u64) {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
    json.add_string(name, &humantime::format_rfc3339_millis(time).to_string());
}

fn render_revision(json: &mut JsonWriter, revision: Revision<'_>) {
    json.add_string_with("_rev", |json| {
        json.push_digits(revision.number + 1, 1);
        json.push_text("-");
        json.push_random_characters(HEXADECIMAL, 32, &mut revision.get_random("revision"));
    });
    add_timestamp(json, "lastModified", revision.get_time_ms());
}

fn render_survey(json: &mut JsonWriter, revision: Revision<'_>) {
    let first = revision.get_first();
    render_revision(json, revision);
    add_timestamp(json, "startTime", first.get_time_ms() - first.get_random("start").draw_below(HOUR_MS));
    json.add_code("deviceId", "imei:35", first.get_entity("imei", first.get_device()).draw_below(10u64.pow(13)), 13);
    for section in QUESTION_GROUPS {
        let (change, mut random) = revision.find_last_change(section);
        let skipped_mask = random.draw_u64() & random.draw_u64();
        let questions = (0..QUESTIONS_PER_GROUP).filter(|index| skipped_mask >> index & 1 == 0);
        json.add_objects(section.name, questions, |json, index| {
            json.add_code("linkId", section.name, index, 2);
            match change.get_entity(section.name, index).draw_below(8) {
                0 => change.get_language().add_sentence(json, "valueText", 5, &mut random),
                1 | 2 => json.add_code("valueNumber", "", random.draw_zipf(500), 1),
                _ => json.add_string("valueChoice", random.draw_item(&["no", "yes", "sometimes", "dontKnow"])),
            }
        });
    }
}

fn render_water_point(json: &mut JsonWriter, revision: Revision<'_>) {
    render_revision(json, revision);
    json.add_string("type", "Feature");
    json.add_object("geometry", |json| {
        let mut random = revision.find_last_change(OUTLINE).1;
        let mut point = [-725_000_000, 185_000_000].map(|origin| origin + random.draw_integer(0..=2_000_000));
        json.add_string("type", "LineString");
        json.add_array("coordinates", 0..random.draw_integer(4..=24), |json, _| {
            point = point.map(|coordinate| coordinate + random.draw_measurement(-900..=900));
            json.add_array(UNNAMED, point, |json, coordinate| json.add_decimal(UNNAMED, coordinate, 7));
        });
    });
    json.add_objects("loggerDownloads", revision.list_changes(READINGS, 4), |json, (change, mut random)| {
        let mut level = random.draw_integer(2000..=9000);
        add_timestamp(json, "downloadedAt", change.get_time_ms());
        json.add_decimal("freeChlorineMgL", random.draw_measurement(0..=120), 2);
        json.add_array("waterLevelM", 0..48, |json, _| {
            level += random.draw_measurement(-20..=20);
            json.add_decimal(UNNAMED, level, 3);
        });
    });
}

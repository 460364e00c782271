//! Members that all collections of the field profile share.

use super::catalog::{FACILITIES, PRODUCTS, ROLES};
use crate::workload::generator::profiles::prelude::*;

const STATUS: Section = Section::new_patched("status", 30);
const NOTES: Section = Section::new("notes", 30);
const GPS: Section = Section::new("gps", 10);
const MAX_NOTE_SENTENCES: usize = 8;
const SHIFT_MS: u64 = 12 * HOUR_MS;
const SESSION_MS: u64 = 7 * DAY_MS;
const APP_RELEASE_INTERVAL_MS: u64 = 45 * DAY_MS;

/// The members that a patch replaces. Every put has them too.
pub fn add_status(json: &mut JsonWriter, revision: Revision<'_>, statuses: &[&str]) {
    json.add_string("status", revision.find_last_change(STATUS).1.draw_item(statuses));
    json.add_integer("updated_at", revision.get_time_ms());
    json.add_uuid("updated_by", get_user(revision));
}

/// The author: each device has one user for each of two shifts.
pub fn get_user(revision: Revision<'_>) -> Random {
    revision.get_entity("user", revision.get_device() * 2 + revision.get_time_ms() / SHIFT_MS % 2)
}

pub fn add_header(json: &mut JsonWriter, revision: Revision<'_>, form: &str) {
    let first = revision.get_first();
    json.add_uuid("id", revision.record.get_random("id"));
    json.add_object("form", |json| {
        let release = revision.get_time_ms() / APP_RELEASE_INTERVAL_MS % 100;
        json.add_string("name", form);
        json.add_code("app_version", "4.2.", release, 1);
        json.add_string("language", first.get_language().code);
    });
    json.add_integer("created_at", first.get_time_ms());
    json.add_object("created_by", |json| {
        json.add_uuid("user_id", get_user(first));
        json.add_string("role", get_user(first).derive_named("role").draw_item(ROLES));
        json.add_uuid("device_id", first.get_entity("device", first.get_device()));
        json.add_uuid("session_id", get_user(first).derive_indexed(first.get_time_ms() / SESSION_MS));
    });
    add_facility(json, "facility", revision, first.get_device());
}

pub fn add_facility(json: &mut JsonWriter, name: &str, revision: Revision<'_>, selector: u64) {
    let index = selector % FACILITIES.len() as u64;
    json.add_object(name, |json| {
        json.add_uuid("id", revision.get_entity("facility", index));
        json.add_string("name", FACILITIES[index as usize]);
    });
}

pub fn add_product(json: &mut JsonWriter, revision: Revision<'_>, random: &mut Random) {
    let index = random.draw_zipf(PRODUCTS.len() as u64);
    let (name, unit) = PRODUCTS[index as usize];
    json.add_uuid("product_id", revision.get_entity("product", index));
    json.add_string("name", name);
    json.add_string("unit", unit);
}

/// A reading within about 5 km of the site.
pub fn add_gps(json: &mut JsonWriter, revision: Revision<'_>) {
    let (change, mut random) = revision.find_last_change(GPS);
    let mut site = revision.get_entity("site", 0);
    json.add_object("gps", |json| {
        for name in ["latitude", "longitude"] {
            let microdegrees = site.draw_integer(10_100_000..=35_000_000) + random.draw_measurement(-45_000..=45_000);
            json.add_decimal(name, microdegrees, 6);
        }
        json.add_decimal("altitude_m", random.draw_measurement(4100..=4700), 1);
        json.add_decimal("accuracy_m", 30 + random.draw_zipf(255) as i64, 1);
        json.add_integer("captured_at", change.get_time_ms() - random.draw_below(30_000));
    });
}

/// Free text to which an edit appends a sentence in its author's language.
pub fn add_notes(json: &mut JsonWriter, revision: Revision<'_>, first_word_count: u64) {
    json.add_string_with("notes", |json| {
        for (change, mut random) in revision.list_changes(NOTES, MAX_NOTE_SENTENCES) {
            let mean_word_count = if change.number == 0 { first_word_count } else { 16 };
            change.get_language().push_sentence(json, mean_word_count, &mut random);
        }
    });
}

/// An object of checkboxes, each set with the probability `percent`.
pub fn add_flags(json: &mut JsonWriter, name: &str, flags: &[&str], percent: u64, random: &mut Random) {
    json.add_object(name, |json| flags.iter().for_each(|flag| json.add_boolean(flag, random.draw_boolean(percent))));
}

pub fn add_date(json: &mut JsonWriter, name: &str, year: u64, random: &mut Random) {
    json.add_string_with(name, |json| {
        json.push_digits(year, 4);
        for bound in [12, 28] {
            json.push_text("-");
            json.push_digits(1 + random.draw_below(bound), 2);
        }
    });
}

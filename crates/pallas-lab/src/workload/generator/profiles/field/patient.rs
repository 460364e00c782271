//! Patient cards: registered once, then amended for months.

use super::catalog::{DIAGNOSES, VACCINES};
use super::common::{add_date, add_flags, add_gps, add_header, add_notes, add_status, get_user};
use crate::workload::generator::profiles::prelude::*;

pub const PATIENTS: Collection = Collection {
    name: "patients",
    edit_weight: 1.2,
    max_lifetime_days: 240,
    delete_percent: 2,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 9, render_value: render_status }),
    increment: None,
};

const IDENTITY: Section = Section::new("identity", 4);
const RESIDENCE: Section = Section::new("residence", 12);
const SCREENING: Section = Section::new("screening", 35);
const VACCINATIONS: Section = Section::new("vaccinations", 25);

fn render_status(json: &mut JsonWriter, revision: Revision<'_>) {
    add_status(json, revision, &["active", "follow_up_due", "admitted", "discharged", "moved_away"]);
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    add_header(json, revision, "patient_card");
    json.add_code("registration_number", "REG-", revision.record.index, 8);
    add_identity(json, revision);
    add_residence(json, revision);
    add_gps(json, revision);
    add_screening(json, revision);
    json.add_objects("vaccinations", revision.list_changes(VACCINATIONS, 8), |json, (change, mut random)| {
        let vaccine = random.draw_item(VACCINES);
        let lot = change.get_entity(vaccine, change.get_time_ms() / (20 * DAY_MS)).draw_below(1_000_000);
        json.add_string("vaccine", vaccine);
        json.add_integer("dose_number", 1 + random.draw_zipf(3));
        json.add_code("lot_number", "V", lot, 6);
        json.add_integer("given_at", change.get_time_ms());
        json.add_uuid("given_by", get_user(change));
    });
    add_notes(json, revision, 40);
    render_status(json, revision);
}

fn add_identity(json: &mut JsonWriter, revision: Revision<'_>) {
    let language = revision.get_first().get_language();
    let mut constant = revision.record.get_random("person");
    let mut corrected = revision.find_last_change(IDENTITY).1;
    json.add_object("name", |json| {
        json.add_string("given", language.draw_name(&mut constant));
        json.add_string("father", language.draw_name(&mut corrected));
        json.add_string("family", language.draw_name(&mut constant));
    });
    json.add_string("sex", if constant.draw_boolean(54) { "female" } else { "male" });
    add_date(json, "birth_date", 2025 - constant.draw_zipf(80), &mut corrected);
    json.add_boolean("birth_date_estimated", corrected.draw_boolean(35));
    json.add_string("displacement_status", constant.draw_item(&["internally_displaced", "refugee", "host_community"]));
    json.add_object("emergency_contact", |json| {
        json.add_string("name", language.draw_name(&mut constant));
        json.add_string("relationship", constant.draw_item(&["mother", "spouse", "father", "sibling", "neighbour"]));
        if constant.draw_boolean(60) {
            json.add_code("phone", "+9997", constant.draw_below(100_000_000), 8);
        }
    });
    json.add_boolean("consent", constant.draw_boolean(95));
}

fn add_residence(json: &mut JsonWriter, revision: Revision<'_>) {
    let offset = revision.find_last_change(RESIDENCE).1.draw_zipf(1023);
    let household = revision.get_entity("household", (revision.record.index / 16).saturating_sub(offset));
    let mut random = household.derive_named("address");
    json.add_object("residence", |json| {
        json.add_uuid("household_id", household);
        json.add_uuid("case_worker_id", revision.get_entity("case worker", random.draw_below(2000)));
        json.add_integer("household_size", random.draw_measurement(1..=11));
        json.add_code("sector", "Sector ", 1 + random.draw_below(12), 1);
        json.add_code("block", "B-", random.draw_below(40), 2);
        json.add_integer("shelter_number", random.draw_integer(1..=250));
    });
}

fn add_screening(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut constant = revision.record.get_random("conditions");
    let vulnerabilities = ["pregnant", "unaccompanied", "disability"];
    add_flags(json, "vulnerabilities", &vulnerabilities, 8, &mut constant);
    json.add_array("allergies", 0..constant.draw_zipf(2), |json, _| {
        json.add_string(UNNAMED, constant.draw_item(&["penicillin", "sulfonamides", "peanut", "latex"]));
    });
    json.add_objects("known_conditions", 0..constant.draw_zipf(3), |json, _| {
        let (code, display) = constant.draw_item(DIAGNOSES);
        json.add_string("code", code);
        json.add_string("display", display);
    });
    let (change, mut random) = revision.find_last_change(SCREENING);
    json.add_object("last_screening", |json| {
        json.add_decimal("weight_kg", constant.draw_integer(60..=800) + random.draw_measurement(-15..=15), 1);
        json.add_integer("muac_mm", constant.draw_integer(110..=280) + random.draw_measurement(-6..=6));
        json.add_integer("screened_at", change.get_time_ms());
    });
}

//! Visit forms: opened at triage and completed within days.

use super::catalog::DIAGNOSES;
use super::common::{add_flags, add_gps, add_header, add_notes, add_product, add_status};
use super::ledger::LEDGERS;
use super::patient::PATIENTS;
use crate::workload::generator::profiles::prelude::*;

pub const VISITS: Collection = Collection {
    name: "visits",
    edit_weight: 0.9,
    max_lifetime_days: 14,
    delete_percent: 3,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 9, render_value: render_status }),
    increment: None,
};

const VITALS: Section = Section::new("vitals", 25);
const DIAGNOSIS: Section = Section::new("diagnosis", 20);
const PRESCRIPTIONS: Section = Section::new("prescriptions", 35);
const TESTS: Section = Section::new("tests", 20);

fn render_status(json: &mut JsonWriter, revision: Revision<'_>) {
    add_status(json, revision, &["completed", "in_consultation", "awaiting_results", "at_pharmacy", "reviewed"]);
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    add_header(json, revision, "outpatient_visit");
    add_triage(json, revision);
    add_gps(json, revision);
    add_vitals(json, revision);
    add_findings(json, revision);
    json.add_objects("prescriptions", revision.list_changes(PRESCRIPTIONS, 6), |json, (_, mut random)| {
        add_product(json, revision, &mut random);
        json.add_uuid("ledger_id", revision.record.draw_older_record(&LEDGERS, &mut random).get_random("id"));
        json.add_integer("doses_per_day", random.draw_item(&[2, 3, 1]));
        json.add_integer("duration_days", random.draw_item(&[5, 3, 7, 14, 30]));
    });
    add_notes(json, revision, 40);
    render_status(json, revision);
}

fn add_triage(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut random = revision.record.get_random("triage");
    json.add_uuid("patient_id", revision.record.draw_older_record(&PATIENTS, &mut random).get_random("id"));
    json.add_string("visit_type", random.draw_item(&["new_complaint", "follow_up", "antenatal", "emergency"]));
    json.add_string("triage", random.draw_item(&["green", "yellow", "green", "red"]));
    revision.get_first().get_language().add_sentence(json, "chief_complaint", 6, &mut random);
    json.add_integer("onset_days", 1 + random.draw_zipf(21));
    let symptoms = ["fever", "cough", "diarrhoea", "rash"];
    add_flags(json, "symptoms", &symptoms, 20, &mut random);
}

fn add_vitals(json: &mut JsonWriter, revision: Revision<'_>) {
    let (change, mut random) = revision.find_last_change(VITALS);
    json.add_object("vitals", |json| {
        json.add_decimal("temperature_c", random.draw_measurement(352..=398), 1);
        json.add_integer("pulse", random.draw_measurement(50..=130));
        json.add_integer("respiration", random.draw_measurement(10..=34));
        if random.draw_boolean(60) {
            json.add_integer("systolic", random.draw_measurement(80..=170));
            json.add_integer("diastolic", random.draw_measurement(50..=105));
        }
        json.add_integer("spo2", 99 - random.draw_zipf(12));
        json.add_integer("measured_at", change.get_time_ms());
    });
}

fn add_findings(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut random = revision.find_last_change(TESTS).1;
    json.add_object("rapid_tests", |json| {
        for name in ["malaria", "urine"] {
            json.add_literal(name, random.draw_item(&["null", "\"negative\"", "\"positive\""]));
        }
    });
    json.add_objects("diagnoses", revision.list_changes(DIAGNOSIS, 4), |json, (_, mut random)| {
        let (code, display) = random.draw_item(DIAGNOSES);
        json.add_string("code", code);
        json.add_string("display", display);
        json.add_string("certainty", random.draw_item(&["presumed", "confirmed"]));
    });
}

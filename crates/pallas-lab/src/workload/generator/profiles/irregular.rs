//! Documents without a common shape: random member names, mixed types, deep nesting and long arrays.

use super::prelude::*;

pub static SCHEMA: Schema = Schema {
    collections: &[(&DOCUMENTS, 100)],
    hot_keys: HotKeys { collection: &DOCUMENTS, count: 8, write_ratio: 0.03 },
};

const DOCUMENTS: Collection = Collection {
    name: "documents",
    edit_weight: 1.0,
    max_lifetime_days: 90,
    delete_percent: 8,
    creator_edit_percent: 60,
    render_id,
    render_put,
    patch: Some(PartialWrite { percent: 15, render_value: render_label }),
    increment: None,
};

/// Each is one top-level member, whose subtree an edit replaces.
const SUBTREES: [Section; 6] = [
    Section::new("subtree 0", 50),
    Section::new("subtree 1", 30),
    Section::new("subtree 2", 20),
    Section::new("subtree 3", 10),
    Section::new("subtree 4", 10),
    Section::new("subtree 5", 5),
];
const LABEL: Section = Section::new_patched("label", 10);
const MAX_BRANCHING_DEPTH: u32 = 3;
const MAX_CHAIN_DEPTH: u64 = 24;

/// Path-like Unicode ids, which need percent-encoding in URLs.
fn render_id(json: &mut JsonWriter, revision: Revision<'_>) {
    json.push_text(revision.get_first().get_language().draw_word(&mut revision.record.get_random("id")));
    json.push_text("/# ");
    json.push_digits(revision.record.index, 1);
}

fn render_label(json: &mut JsonWriter, revision: Revision<'_>) {
    let (change, mut random) = revision.find_last_change(LABEL);
    change.get_language().add_sentence(json, "label", 2, &mut random);
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    let mut names = revision.record.get_random("names");
    let language = revision.get_first().get_language();
    let subtree_count = 2 + names.draw_below(SUBTREES.len() as u64 - 1);
    for (index, section) in (0..subtree_count).zip(SUBTREES) {
        add_member_name(json, language, index, &mut names);
        add_value(json, language, MAX_BRANCHING_DEPTH, &mut revision.find_last_change(section).1);
    }
    render_label(json, revision);
}

/// `index` makes the names of one object distinct.
fn add_member_name(json: &mut JsonWriter, language: &Language, index: u64, random: &mut Random) {
    json.add_string_with(UNNAMED, |json| {
        match random.draw_below(4) {
            0 => return json.push_uuid(Random::new(random.draw_u64())),
            1 => json.push_random_characters(HEXADECIMAL, 7, random),
            _ => json.push_text(language.draw_word(random)),
        }
        json.push_digits(index, 1);
    });
    json.push_text(":");
}

fn add_value(json: &mut JsonWriter, language: &Language, depth: u32, random: &mut Random) {
    if !random.draw_boolean(u64::from(depth) * 30) {
        return add_scalar(json, language, random);
    }
    match random.draw_below(20) {
        0 => add_chain(json, language, random.draw_below(MAX_CHAIN_DEPTH), random),
        1 => json.add_array(UNNAMED, 0..random.draw_zipf(1023), |json, _| {
            json.add_integer(UNNAMED, random.draw_zipf(4095));
        }),
        2..7 => {
            json.add_array(UNNAMED, 0..random.draw_below(6), |json, _| add_value(json, language, depth - 1, random))
        }
        _ => json.add_object(UNNAMED, |json| {
            for index in 0..random.draw_below(7) {
                add_member_name(json, language, index, random);
                add_value(json, language, depth - 1, random);
            }
        }),
    }
}

/// Nests `depth` objects of one member each.
fn add_chain(json: &mut JsonWriter, language: &Language, depth: u64, random: &mut Random) {
    if depth == 0 {
        return add_scalar(json, language, random);
    }
    json.add_object(UNNAMED, |json| {
        json.begin_value(language.draw_word(random));
        add_chain(json, language, depth - 1, random);
    });
}

fn add_scalar(json: &mut JsonWriter, language: &Language, random: &mut Random) {
    const LITERALS: &[&str] = &[
        "null",
        "true",
        "false",
        "\"\"",
        "-0",
        "1E+3",
        "0.10",
        "2.5e-7",
        "1180591620717411303424",
        r#""line\nbreak \"quoted\" \\ \/""#,
        r#""\u00e9\ud83d\ude91""#,
    ];
    match random.draw_below(6) {
        0 => json.add_integer(UNNAMED, random.draw_zipf(u64::from(u32::MAX))),
        1 => json.add_decimal(UNNAMED, random.draw_integer(-99_999..=99_999), 1 + random.draw_below(5) as u32),
        2 => json.add_string(UNNAMED, language.draw_word(random)),
        3 => language.add_sentence(json, UNNAMED, 4, random),
        _ => json.add_literal(UNNAMED, random.draw_item(LITERALS)),
    }
}

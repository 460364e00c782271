//! Situation reports of several kilobytes of prose. An edit rewrites or extends paragraphs inside one long string.

use super::prelude::*;

pub static SCHEMA: Schema =
    Schema { collections: &[(&REPORTS, 100)], hot_keys: HotKeys { collection: &REPORTS, count: 4, write_ratio: 0.02 } };

const REPORTS: Collection = Collection {
    name: "reports",
    edit_weight: 1.0,
    max_lifetime_days: 30,
    delete_percent: 2,
    creator_edit_percent: 60,
    render_id: render_uuid,
    render_put,
    patch: Some(PartialWrite { percent: 10, render_value: render_title }),
    increment: None,
};

const TITLE: Section = Section::new_patched("title", 10);
const PARAGRAPHS: [Section; 5] = [
    Section::new("summary", 40),
    Section::new("context", 5),
    Section::new("needs", 20),
    Section::new("response", 20),
    Section::new("gaps", 15),
];
const UPDATES: Section = Section::new("updates", 60);

fn render_title(json: &mut JsonWriter, revision: Revision<'_>) {
    revision.get_first().get_language().add_sentence(json, "title", 8, &mut revision.find_last_change(TITLE).1);
    json.add_integer("edited_at", revision.get_time_ms());
}

fn render_put(json: &mut JsonWriter, revision: Revision<'_>) {
    let language = revision.get_first().get_language();
    render_title(json, revision);
    json.add_string("language", language.code);
    json.add_string_with("body", |json| {
        let paragraphs = PARAGRAPHS.into_iter().map(|section| revision.find_last_change(section));
        for (_, mut random) in paragraphs.chain(revision.list_changes(UPDATES, 6)) {
            for _ in 0..=random.draw_below(9) {
                language.push_sentence(json, 16, &mut random);
            }
            json.push_text("\\n\\n");
        }
    });
}

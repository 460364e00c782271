//! The staff card: what to do when the server has died, and about each headline. docs/staff-card.md is its English text.

use maud::html;
use strum::IntoEnumIterator;

use super::PageContext;
use crate::finding::{Headline, Label};

const STEPS: [Label; 4] = [Label::CardStepCheck, Label::CardStepPlugIn, Label::CardStepKeepOn, Label::CardStepWatch];
const CLOSING_NOTES: [Label; 3] = [Label::CardLostDevices, Label::CardNeverReset, Label::CardSafeToRestart];
const BLANK_FIELDS: [Label; 3] = [Label::CardSpareLocation, Label::CardStatusAddress, Label::CardHeadquarters];

pub fn render_staff_card(page: PageContext) -> String {
    let rows = Headline::iter().map(|headline| (None, page.language.format_card_row(headline)));
    let content = html! {
        .card {
            p { (page.format_text(Label::CardPrint)) }
            p { strong { (page.format_text(Label::CardKeepWorking)) } }
            ol { @for step in STEPS { li { (page.format_text(step)) } } }
            (page.render_table([Label::CardPageSays, Label::CardWhatToDo], rows))
            @for note in CLOSING_NOTES { p { strong { (page.format_text(note)) } } }
            table { @for field in BLANK_FIELDS { tr { th { (page.format_text(field)) } td {} } } }
        }
    };
    page.render_page(&page.format_text(Label::CardTitle), content)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::language::Language;

    #[test]
    fn the_manual_has_the_text_of_the_english_card() {
        let (manual, english) = (include_str!("../../../../docs/staff-card.md"), Language::get_english());
        let actual = Vec::from_iter(manual.lines().filter(|line| line.starts_with("| \"")));
        let rows = Headline::iter().map(|headline| english.format_card_row(headline));
        let expected = Vec::from_iter(rows.map(|[text, action]| format!("| \"{text}\" | {action} |")));
        assert!(actual == expected, "expected this table in docs/staff-card.md:\n{}", expected.join("\n"));

        let plain_text = Vec::from_iter(manual.split_whitespace()).join(" ").replace("**", "");
        for label in [Label::CardTitle, Label::CardKeepWorking].iter().chain(&STEPS).chain(&CLOSING_NOTES) {
            assert!(plain_text.contains(&english.format_text(label)), "docs/staff-card.md lacks {label:?}");
        }
    }
}

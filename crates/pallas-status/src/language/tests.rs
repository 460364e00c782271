use std::collections::BTreeSet;

use super::catalogues::TRANSLATIONS;
use super::*;
use crate::finding::Finding;

fn format_in(tag: &str, text: impl Serialize) -> String {
    Catalogues::default().select_language(tag).format_text(text).replace(['\u{2068}', '\u{2069}'], "")
}

/// Gives each number of `message` the value `number`, and each text its parameter's name in brackets.
fn fill_parameters(mut message: Message, number: u64) -> Message {
    for (name, value) in &mut message.parameters {
        *value = if value.is_number() { number.into() } else { format!("[{name}]").into() };
    }
    message
}

#[test]
fn every_catalogue_has_every_message_with_all_its_parameters() {
    for language in Catalogues::default().list_languages() {
        let missing = language.list_untranslated_messages();
        assert!(missing.is_empty(), "catalogues/{}.ftl lacks {missing:?}", language.get_tag());
        for (message, _) in list_patterns().into_iter().filter(|(_, attribute)| attribute.is_none()) {
            // These numbers reach every plural category of the four languages.
            let texts = [0, 1, 2, 3, 11, 100].map(|number| {
                let text = language.format_without_fallback(&fill_parameters(message.clone(), number), None);
                text.unwrap_or_else(|| panic!("{language:?} cannot format {} for {number}", message.code))
            });
            for (name, value) in &message.parameters {
                let expected = if value.is_number() { "11".to_owned() } else { format!("[{name}]") };
                assert!(texts[4].contains(&expected), "{} of {language:?} lacks ${name}", message.code);
            }
        }
    }
}

#[test]
fn codes_are_unique_and_catalogues_have_no_unused_message() {
    let messages = list_patterns().into_iter().filter(|(_, attribute)| attribute.is_none());
    let mut codes = BTreeSet::new();
    messages.for_each(|(message, _)| assert!(codes.insert(message.code.clone()), "{} is ambiguous", message.code));
    for (tag, source) in TRANSLATIONS.into_iter().chain([("en", include_str!("../../catalogues/en.ftl"))]) {
        let entries = source.lines().filter(|line| line.starts_with(char::is_alphabetic));
        for (id, _) in entries.filter_map(|line| line.split_once(" =")) {
            assert!(codes.contains(id) || source.contains(&format!("{{ {id} }}")), "{tag}.ftl does not use {id}");
        }
    }
}

#[test]
fn arabic_findings_start_with_an_arabic_letter() {
    let catalogues = Catalogues::default();
    for message in Headline::iter().map(Message::new).chain(Detail::iter().map(Message::new)) {
        let text = catalogues.select_language("ar").format_message(&fill_parameters(message, 3), None).unwrap();
        assert!(!text.chars().find(|character| character.is_alphabetic()).unwrap().is_ascii(), "{text}");
    }
}

#[test]
fn plurals_durations_sizes_and_lists_follow_the_language() {
    assert_eq!(format_in("ar", Headline::DevicesNeeded { count: 2 }), "يحتاج الخادم إلى جهازين إضافيين.");
    assert_eq!(format_in("es", Headline::DevicesNeeded { count: 1 }), "El servidor necesita 1 dispositivo más.");
    assert_eq!(format_in("fr", Detail::TimeLeft { seconds: 7300 }), "Encore environ 2 heures.");
    assert_eq!(format_in("fr", Label::ToUpload { bytes: 1_500_000 }), "1,5 Mo à envoyer");
    let names = vec!["{ $names }".into(), "B".into()];
    assert_eq!(format_in("ar", Detail::BringDevices { names }), "أعد هذه الأجهزة أو شغّلها: { $names }، B.");
}

#[test]
fn preferences_select_the_best_available_language() {
    for (preferences, expected) in [
        ("fr-CA,fr;q=0.9,en;q=0.8", "fr"),
        ("de, es-419;q=0.5, ar-EG;q=0.7", "ar"),
        ("en-GB,ar;q=0.9", "en"),
        ("ES_mx", "es"),
        ("fr;q=0, es ; q=0.1", "es"),
        ("fr;q=NaN,*;q=0.5,<b>,;,", "en"),
        ("", "en"),
    ] {
        assert_eq!(Catalogues::default().select_language(preferences).get_tag(), expected, "for {preferences:?}");
    }
}

#[test]
fn a_site_catalogue_adds_its_valid_messages_and_falls_back_for_the_others() {
    let directory = tempfile::tempdir().unwrap();
    for (name, source) in [
        ("sw.ftl", "\u{feff}saving = Kazi inahifadhiwa.\r\nready = { \r\ntime_left = { $unknown }\r\nminutes = dakika"),
        ("fr-CD.ftl", "saving = Tout va bien."),
        ("fa.FTL", ""),
        ("my translation.ftl", ""),
        ("notes.txt", ""),
    ] {
        std::fs::write(directory.path().join(name), source).unwrap();
    }
    let mut catalogues = Catalogues::default();
    let errors = Vec::from_iter(catalogues.add_directory(directory.path()).iter().map(ToString::to_string));
    assert!(errors.len() == 2 && errors[0].contains("lines [2]") && errors[1].contains("my translation"), "{errors:?}");

    let [swahili, regional, french] = ["sw-KE", "fr-CD", "fr"].map(|tag| catalogues.select_language(tag));
    assert_eq!(swahili.format_text(Headline::Saving), "Kazi inahifadhiwa.");
    assert_eq!(swahili.format_text(Detail::TimeLeft { seconds: 180 }), "About 3 minutes left.");
    assert!(swahili.list_untranslated_messages().contains(&"time_left".to_owned()));
    assert_eq!(regional.format_text(Headline::Saving), "Tout va bien.");
    assert_eq!(regional.format_text(Headline::Ready), french.format_text(Headline::Ready));
    assert_eq!(french.format_text(Headline::Saving), "Le travail est enregistré.");
    assert!(catalogues.select_language("fa").is_right_to_left());
}

#[test]
fn a_sentence_of_another_release_stays_as_its_server_wrote_it() {
    let finding = serde_json::json!({
        "level": "ok", "code": "later_code", "parameters": {"ratio": 0.5}, "headline": "A headline.",
        "details": ["A detail.", "No code."], "detail_messages": [{"code": "time_left"}], "device_names": [],
    });
    let finding = serde_json::from_value::<Finding>(finding).unwrap().with_details([Detail::ServerSilent]);
    let translated = finding.translate(Catalogues::default().select_language("es"));
    assert_eq!(translated.headline, "A headline.");
    assert_eq!(translated.details, ["A detail.", "No code.", "El servidor no responde."]);
}

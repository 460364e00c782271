//! What a word search finds.

use super::*;

fn create_matcher(condition: &IndexCondition) -> (IndexDefinition, TermMatcher) {
    let definition = IndexDefinition { collection: "notes".into(), field: "text".into(), text: TextMatching::Words };
    let matcher = definition.resolve_condition(condition).unwrap();
    (definition, matcher)
}

/// Returns whether `equal` and `prefix` with `search` find `text`.
fn search_text(text: &str, search: &str) -> [bool; 2] {
    let record = serde_json::json!({ "text": text }).to_string();
    [IndexCondition::Equal(serde_json::json!(search).to_string()), IndexCondition::Prefix(search.into())].map(
        |condition| {
            let (definition, matcher) = create_matcher(&condition);
            definition.find_matching_term(record.as_bytes(), &matcher).is_some()
        },
    )
}

#[test]
fn spellings_of_one_name_find_each_other() {
    let groups: &[&[&str]] = &[
        &["Ángela Ruiz", "ruiz angela", "RUIZ, Ángela", "Ruiz,Angela"],
        &["García-López", "garcia lopez", "Lopez–Garcia"],
        &["Al-Hassan", "alhassan", "Al Hassan"],
        &["Ana de la Cruz", "Delacruz Ana", "ana de-la-cruz"],
        &["عبدالله سالم", "عبد الله سالم", "سالم عبد الله"],
        &["أسماء", "اسما"],
        &["علی\u{200c}رضا", "علی رضا", "علیرضا"],
        &["ګل", "گل"],
        &["Moh\u{200b}ammed Ali", "Mohammed Ali", "\u{200b}Ali\u{200b} Mo\u{200b}ham\u{200b}m\u{200b}ed"],
        &["Ana\u{200b}Ruiz", "Ruiz Ana"],
        &["សុខ\u{200b}សាន្ត", "សុខសាន្ដ", "សុខ សាន្ត"],
        &["김민준", "김 민준"],
        &["陳張華", "陈张华"],
        &["渡邊 澤", "渡辺 沢"],
        &["山田太郎", "山田\u{3000}太郎"],
        &["ፀሐይ ኃይሉ ሥላሴ ዓለም", "ጸሀይ ሀይሉ ስላሴ አለም"],
        &["\u{101d}င်းနိုင်", "\u{1040}င်းနိုင်"],
        &["\u{101b}ဲ", "\u{1047}ဲ"],
        &["10", "\u{1041}\u{1040}", "\u{1041}\u{101d}"],
        &["แก้ว น้ำ", "เเก้ว น\u{e4d}\u{e49}า"],
        &["രാജൻ", "രാജന്\u{200d}"],
        &["आनंद चाँद", "आनन्द चांद"],
        &["Jürgen Müller", "Juergen Mueller", "MU\u{308}LLER Juergen"],
        &["Müller", "Muller"],
        &["N'Diaye", "N’Diaye", "Nʼdiaye", "N´Diaye", "Ndiaye"],
        &["Großmann", "GROSSMANN"],
        &["İbrahim Işık", "ibrahim isik"],
        &["Ɗanjuma Ɔpoku Søren Łukasz Đặng", "danjuma opoku soren lukasz dang"],
        &["ΟΔΥΣΣΕΥΣ", "Οδυσσεύς"],
        &["Пётр", "петр"],
        &["علي كريم", "کریم علی"],
        &["أَحْمَد فاطمة", "احمـد فاطمه"],
        &["ज़ाकिर", "जाकिर"],
        &["bed 123", "bed ١٢٣", "bed ۱۲۳", "bed १२३", "bed ১২৩", "bed ၁၂၃", "ｂｅｄ １２３"],
        &["タナカ", "たなか", "ﾀﾅｶ"],
        &["Mo\u{ad}ham\u{200d}med", "\u{200f}mohammed"],
    ];
    for (text, search) in
        groups.iter().flat_map(|group| group.iter().flat_map(|text| group.iter().map(move |search| (text, search))))
    {
        assert_eq!(search_text(text, search), [true; 2], "{search} in {text}");
    }
}

#[test]
fn words_are_found_beside_the_punctuation_of_any_script() {
    for (text, search) in [
        ("खोकी र ज्वरो।", "ज्वरो"),
        ("سعال، صداع", "سعال"),
        ("ንጹህ፡ውሃ", "ውሃ"),
        ("kit “cholera”", "cholera"),
        ("north–south", "south"),
        ("Fatou N'Diaye-Sow", "diaye"),
        ("Fatou N'Diaye-Sow", "ndiaye fatou"),
        ("患者王小明，发烧。", "小明"),
        ("ผู้ป่วยมีไข้สูง", "ไข้"),
        ("dose 1.5 mg", "1.5"),
        ("김민준", "민준"),
        ("أحمد الحسن", "حسن"),
        ("Gar\u{200b}cía-López", "garcia"),
    ] {
        assert_eq!(search_text(text, search), [true; 2], "{search} in {text}");
    }
}

#[test]
fn a_search_needs_every_word() {
    assert_eq!(search_text("Ángela Ruiz", "ru ang"), [false, true]);
    for (text, search) in [
        ("Ángela Ruiz", "angela diaz"),
        ("dose 1.5", "15"),
        ("王小明", "明小"),
        ("पानी", "पिना"),
        ("Ana", "-"),
        ("김민준", "준민"),
        ("bed 1 2", "12"),
        ("bed 12", "2 1"),
        ("Delacruz", "de la rosa"),
    ] {
        assert_eq!(search_text(text, search), [false; 2], "{search} in {text}");
    }
}

#[test]
fn a_search_covers_only_narrower_searches() {
    for (outer, inner, expected) in [
        ("", "ana ruiz", true),
        ("an", "ana ruiz", true),
        ("an", "ruiz ana", false),
        ("ana ruiz", "ana ruiz", true),
        ("ana ruiz", "ruiz", false),
        ("hassan", "al-hassan", false),
    ] {
        let [outer_matcher, inner_matcher] =
            [outer, inner].map(|text| create_matcher(&IndexCondition::Prefix(text.into())).1);
        assert_eq!(outer_matcher.covers_matcher(&inner_matcher), expected, "{outer:?} covers {inner:?}");
    }
}

#[test]
fn a_covering_search_finds_every_record_of_the_covered_one() {
    let texts = ["an", "ana", "ruiz", "ana ruiz", "ruiz ana", "ruizana", "ana-ruiz", "müller", "mueller", "mul", "mu"];
    let create_prefix_matcher = |text: &str| create_matcher(&IndexCondition::Prefix(text.into())).1;
    for (outer, inner) in texts.into_iter().flat_map(|outer| texts.map(|inner| (outer, inner))) {
        if create_prefix_matcher(outer).covers_matcher(&create_prefix_matcher(inner)) {
            for text in texts.into_iter().filter(|text| search_text(text, inner)[1]) {
                assert!(search_text(text, outer)[1], "{outer:?} covers {inner:?}, but does not find {text:?}");
            }
        }
    }
}

#[test]
fn a_folded_index_ignores_invisible_characters() {
    for invisible in ['\u{200b}', '\u{200c}', '\u{200d}', '\u{2060}', '\u{feff}', '\u{ad}'] {
        let actual =
            IndexTerm::from_text(&format!("{invisible}Moh{invisible}ammed {invisible} Ali"), TextMatching::Folded);
        assert_eq!(actual.as_text(), Some("mohammed ali"), "{invisible:?}");
    }
}

#[test]
fn an_unpaired_surrogate_hides_no_text_and_no_member() {
    let record = br#"{"note": {"\udc00": 1, "text": "penicillin allergy\ud83d"}}"#;
    for (text, condition) in [
        (TextMatching::Words, IndexCondition::Equal(r#""allergy""#.into())),
        (TextMatching::Words, IndexCondition::Equal(r#""penicillin allergy\ud83d""#.into())),
        (TextMatching::Folded, IndexCondition::Prefix("Penicillin".into())),
        (TextMatching::Exact, IndexCondition::Equal(r#""penicillin allergy\ud83d""#.into())),
    ] {
        let definition = IndexDefinition { collection: "notes".into(), field: "note.text".into(), text };
        let matcher = definition.resolve_condition(&condition).unwrap();
        assert!(definition.find_matching_term(record, &matcher).is_some(), "{text:?} {condition:?}");
    }
}

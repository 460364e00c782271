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
        &["Al-Hassan", "alhassan"],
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
    ] {
        assert_eq!(search_text(text, search), [true; 2], "{search} in {text}");
    }
}

#[test]
fn a_search_needs_every_word() {
    assert_eq!(search_text("Ángela Ruiz", "ru ang"), [false, true]);
    for (text, search) in
        [("Ángela Ruiz", "angela diaz"), ("dose 1.5", "15"), ("王小明", "明小"), ("पानी", "पिना"), ("Ana", "-")]
    {
        assert_eq!(search_text(text, search), [false; 2], "{search} in {text}");
    }
}

#[test]
fn a_search_covers_only_narrower_searches() {
    for (outer, inner, expected) in
        [("", "ana ruiz", true), ("an", "ruiz ana", true), ("ana ruiz", "ruiz", false), ("hassan", "al-hassan", false)]
    {
        let [outer_matcher, inner_matcher] =
            [outer, inner].map(|text| create_matcher(&IndexCondition::Prefix(text.into())).1);
        assert_eq!(outer_matcher.covers_matcher(&inner_matcher), expected, "{outer:?} covers {inner:?}");
    }
}

//! Fluent catalogues, the choice among them, and the formatting of their messages.

mod catalogues;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::{Arc, LazyLock};

use fluent_bundle::concurrent::FluentBundle;
use fluent_bundle::{FluentArgs, FluentResource, FluentValue};
use serde::Serialize;
use serde_json::Value;
use strum::IntoEnumIterator;
use unic_langid::{CharacterDirection, LanguageIdentifier};

pub use self::catalogues::{CatalogueError, Catalogues};
use crate::finding::{Headline, format_bytes};
use crate::message::{Detail, Label, Message};

/// The attribute of a headline that says what staff should do.
const ACTION: &str = "action";
/// The attribute of a headline with parameters that has `…` in their place.
const CARD: &str = "card";

static ENGLISH: LazyLock<Language> = LazyLock::new(|| {
    let english = Language { id: "en".parse().expect("the tag is valid"), bundles: Vec::new() };
    english.add_catalogue(english.id.clone(), include_str!("../../catalogues/en.ftl")).0
});

#[derive(Clone)]
pub struct Language {
    id: LanguageIdentifier,
    /// Each is the fallback of the one before it. The last is English.
    bundles: Vec<Arc<FluentBundle<FluentResource>>>,
}

impl fmt::Debug for Language {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(formatter)
    }
}

impl Language {
    pub fn get_english() -> &'static Self {
        &ENGLISH
    }

    /// Returns the BCP 47 tag, such as `fr`.
    pub fn get_tag(&self) -> String {
        self.id.to_string()
    }

    pub fn is_right_to_left(&self) -> bool {
        self.id.character_direction() == CharacterDirection::RTL
    }

    /// `text` is a [`Label`], a [`Detail`] or a [`Headline`].
    pub fn format_text(&self, text: impl Serialize) -> String {
        let message = Message::new(text);
        self.format_message(&message, None).unwrap_or(message.code)
    }

    /// Returns `None` if no catalogue can format `message`, which may be of a later release.
    pub(crate) fn format_message(&self, message: &Message, attribute: Option<&str>) -> Option<String> {
        (0..self.bundles.len()).find_map(|index| self.get_fallback(index).format_without_fallback(message, attribute))
    }

    /// Returns the text of `headline` without its parameters, and its action.
    pub(crate) fn format_card_row(&self, headline: Headline) -> [String; 2] {
        let message = Message::new(headline);
        [(!message.parameters.is_empty()).then_some(CARD), Some(ACTION)]
            .map(|attribute| self.format_message(&message, attribute).unwrap_or_default())
    }

    pub fn format_size(&self, bytes: u64) -> String {
        let english = format_bytes(bytes);
        let (number, unit) = english.split_once(' ').expect("a size has a unit");
        let number = number.replace('.', &self.format_text(Label::DecimalSeparator));
        self.format_text(Label::Size { number, unit: unit.to_owned() })
    }

    pub(crate) fn join_list(&self, items: impl IntoIterator<Item: AsRef<str>>) -> String {
        let items = Vec::from_iter(items);
        Vec::from_iter(items.iter().map(AsRef::as_ref)).join(&self.format_text(Label::ListSeparator))
    }

    /// Lists the messages that this language shows in English, because its catalogues lack them or refer to an
    /// unknown parameter.
    pub fn list_untranslated_messages(&self) -> Vec<String> {
        let translations = 0..self.bundles.len().saturating_sub(1).max(1);
        let is_translated = |message: &Message, attribute| {
            translations
                .clone()
                .any(|index| self.get_fallback(index).format_without_fallback(message, attribute).is_some())
        };
        let untranslated =
            list_patterns().into_iter().filter(|(message, attribute)| !is_translated(message, *attribute));
        untranslated
            .map(|(message, attribute)| message.code + &attribute.map_or(String::new(), |name| format!(".{name}")))
            .collect()
    }

    /// Returns the language `id` with this one as its fallback, and the line of each entry of `source` that is invalid.
    fn add_catalogue(&self, id: LanguageIdentifier, source: &str) -> (Self, Vec<usize>) {
        let source = source.trim_start_matches('\u{feff}');
        let (resource, errors) =
            FluentResource::try_new(source.to_owned()).map_or_else(|partial| partial, |whole| (whole, Vec::new()));
        let find_line = |offset| source.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        let invalid_lines =
            errors.iter().map(|error| find_line(error.slice.as_ref().unwrap_or(&error.pos).start)).collect();
        let mut language = Self { id: id.clone(), bundles: self.bundles.clone() };
        let mut bundle = FluentBundle::new_concurrent(vec![id]);
        // Isolation keeps a Latin name in its place in a right-to-left sentence.
        bundle.set_use_isolating(language.is_right_to_left());
        bundle.add_resource_overriding(resource);
        language.bundles.insert(0, Arc::new(bundle));
        (language, invalid_lines)
    }

    /// A sentence of a fallback has the units of that fallback.
    fn get_fallback(&self, index: usize) -> Self {
        Self { id: self.id.clone(), bundles: self.bundles[index..].to_vec() }
    }

    fn format_without_fallback(&self, message: &Message, attribute: Option<&str>) -> Option<String> {
        let entry = self.bundles[0].get_message(&message.code)?;
        let pattern = match attribute {
            Some(name) => entry.get_attribute(name)?.value(),
            None => entry.value()?,
        };
        let parameters =
            message.parameters.iter().map(|(name, value)| (name.as_str(), self.convert_parameter(name, value)));
        let (arguments, mut errors) = (FluentArgs::from_iter(parameters), Vec::new());
        let text = self.bundles[0].format_pattern(pattern, Some(&arguments), &mut errors);
        errors.is_empty().then(|| text.into_owned())
    }

    fn convert_parameter<'a>(&self, name: &str, value: &'a Value) -> FluentValue<'a> {
        match (value, value.as_u64()) {
            (_, Some(seconds)) if name.ends_with("seconds") => self.format_text(Label::from_duration(seconds)).into(),
            (_, Some(bytes)) if name.ends_with("bytes") => self.format_size(bytes).into(),
            (_, Some(number)) => number.into(),
            (Value::String(text), _) => text.as_str().into(),
            (Value::Array(names), _) => self.join_list(names.iter().filter_map(Value::as_str)).into(),
            (other, _) => other.to_string().into(),
        }
    }
}

/// Lists every message and attribute that a complete catalogue has.
fn list_patterns() -> Vec<(Message, Option<&'static str>)> {
    let headlines = Headline::iter().map(Message::new).flat_map(|message| {
        let attributes = [None, Some(ACTION)].into_iter().chain((!message.parameters.is_empty()).then_some(Some(CARD)));
        attributes.map(move |attribute| (message.clone(), attribute))
    });
    let others = Detail::iter().map(Message::new).chain(Label::iter().map(Message::new));
    headlines.chain(others.map(|message| (message, None))).collect()
}

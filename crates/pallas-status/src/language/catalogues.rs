//! The languages that a node offers.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::{fs, io};

use fluent_langneg::{NegotiationStrategy, negotiate_languages};
use unic_langid::LanguageIdentifier;

use super::Language;

pub(super) const TRANSLATIONS: [(&str, &str); 3] = [
    ("fr", include_str!("../../catalogues/fr.ftl")),
    ("es", include_str!("../../catalogues/es.ftl")),
    ("ar", include_str!("../../catalogues/ar.ftl")),
];
/// The entries of `Accept-Language` after this many are ignored.
const MAX_PREFERENCES: usize = 32;

static BUILT_IN: LazyLock<Catalogues> = LazyLock::new(|| {
    let mut catalogues = Catalogues { languages: Arc::new(vec![Language::get_english().clone()]) };
    for (tag, source) in TRANSLATIONS {
        catalogues.add_catalogue(tag, source).expect("the built-in catalogues are valid");
    }
    catalogues
});

#[derive(Debug, thiserror::Error)]
pub enum CatalogueError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("the name {0:?} of a catalogue is no language tag, such as sw or pt-BR")]
    InvalidTag(String),
    #[error("the catalogue {tag} is not valid Fluent in the entries at the lines {lines:?}")]
    Syntax { tag: String, lines: Vec<usize> },
}

/// The default has English, French, Spanish and Arabic.
#[derive(Clone, Debug)]
pub struct Catalogues {
    languages: Arc<Vec<Language>>,
}

impl Default for Catalogues {
    fn default() -> Self {
        BUILT_IN.clone()
    }
}

impl Catalogues {
    /// Adds each file `TAG.ftl` of `directory`, as far as it is valid, and returns what is wrong with them.
    pub fn add_directory(&mut self, directory: &Path) -> Vec<CatalogueError> {
        let report_failure = |path: &Path, cause| CatalogueError::Read { path: path.to_owned(), cause };
        let mut paths = match fs::read_dir(directory) {
            Ok(entries) => Vec::from_iter(entries.flatten().map(|entry| entry.path())),
            Err(cause) => return vec![report_failure(directory, cause)],
        };
        paths.retain(|path| path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("ftl")));
        // A language comes before its regional variants, which fall back to it.
        paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
        let mut add_file = |path: &Path| {
            let source = fs::read_to_string(path).map_err(|cause| report_failure(path, cause))?;
            self.add_catalogue(&path.file_stem().unwrap_or_default().to_string_lossy(), &source)
        };
        paths.iter().filter_map(|path| add_file(path).err()).collect()
    }

    /// Adds the Fluent text `source` for the language `tag`. Its valid messages are added even if others are not.
    /// Those that it lacks come from an earlier catalogue of that language, or else from the English one.
    pub fn add_catalogue(&mut self, tag: &str, source: &str) -> Result<(), CatalogueError> {
        let id = tag.parse::<LanguageIdentifier>().ok().filter(|id| (2..=3).contains(&id.language.as_str().len()));
        let id = id.ok_or_else(|| CatalogueError::InvalidTag(tag.to_owned()))?;
        let fallback = self.languages.iter().rfind(|other| other.id.matches(&id, true, false));
        let (language, lines) = fallback.unwrap_or(Language::get_english()).add_catalogue(id, source);
        let languages = Arc::make_mut(&mut self.languages);
        match languages.iter_mut().find(|other| other.id == language.id) {
            Some(earlier) => *earlier = language,
            None => languages.push(language),
        }
        if lines.is_empty() { Ok(()) } else { Err(CatalogueError::Syntax { tag: tag.to_owned(), lines }) }
    }

    pub fn list_languages(&self) -> &[Language] {
        &self.languages
    }

    /// Returns the best match for `preferences`: a language tag, or the value of `Accept-Language`.
    pub fn find_language(&self, preferences: &str) -> Option<&Language> {
        let parse_preference = |entry: &str| {
            let (tag, weight) = entry.split_once(';').unwrap_or((entry, "q=1"));
            let weight = weight.split_once('=')?.1.trim().parse::<f32>().ok().filter(|&weight| weight > 0.0)?;
            Some((tag.trim().parse::<LanguageIdentifier>().ok()?, weight))
        };
        let mut weighted = Vec::from_iter(preferences.split(',').take(MAX_PREFERENCES).filter_map(parse_preference));
        weighted.sort_by(|first, second| second.1.total_cmp(&first.1));
        let requested = Vec::from_iter(weighted.into_iter().map(|(id, _)| id));
        let available = Vec::from_iter(self.languages.iter().map(|language| &language.id));
        let best = **negotiate_languages(&requested, &available, None, NegotiationStrategy::Filtering).first()?;
        self.languages.iter().find(|language| language.id == *best)
    }

    /// Like [`Self::find_language`], with English as the default.
    pub fn select_language(&self, preferences: &str) -> &Language {
        self.find_language(preferences).unwrap_or(&self.languages[0])
    }
}

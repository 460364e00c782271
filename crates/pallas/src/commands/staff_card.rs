//! `pallas staff-card`, and the options that choose and add languages.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use itertools::Itertools;
use pallas_net::files;
use pallas_status::language::{CatalogueError, Catalogues, Language};
use pallas_status::page::{PageContext, render_staff_card};

/// The number of untranslated messages that a warning names.
const MAX_NAMED_MESSAGES: usize = 20;

#[derive(Args, Debug)]
pub struct CatalogueArguments {
    /// Directory with further translations of the pages: one Fluent file for each language, such as sw.ftl
    #[arg(long, value_name = "DIR")]
    catalogue_dir: Option<PathBuf>,
}

#[derive(Args, Debug)]
pub struct LanguageArguments {
    /// Language: en, fr, es, ar, or one of --catalogue-dir
    #[arg(long, value_name = "TAG", default_value = "en")]
    lang: String,
    #[command(flatten)]
    catalogues: CatalogueArguments,
}

#[derive(Args, Debug)]
pub struct StaffCardArguments {
    /// HTML file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    language: LanguageArguments,
}

impl CatalogueArguments {
    /// Only logs what is invalid, because a mistake in a translation must not keep a spare from starting.
    pub fn load_valid_messages(&self) -> Catalogues {
        let (catalogues, errors) = self.load_catalogues();
        errors.iter().for_each(|error| tracing::warn!(%error, "the pages lack some translations of --catalogue-dir"));
        catalogues
    }

    fn load_catalogues(&self) -> (Catalogues, Vec<CatalogueError>) {
        let mut catalogues = Catalogues::default();
        let errors = self.catalogue_dir.iter().flat_map(|directory| catalogues.add_directory(directory)).collect();
        (catalogues, errors)
    }
}

impl LanguageArguments {
    pub fn load_language(&self) -> anyhow::Result<Language> {
        let (catalogues, errors) = self.catalogues.load_catalogues();
        ensure!(errors.is_empty(), "{}", errors.iter().join("; "));
        catalogues.find_language(&self.lang).cloned().with_context(|| {
            let tags = catalogues.list_languages().iter().map(Language::get_tag).join(", ");
            format!(
                "no catalogue matches --lang {:?}; choose one of {tags}, or add one with --catalogue-dir",
                self.lang
            )
        })
    }
}

impl StaffCardArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let language = self.language.load_language()?;
        files::replace_file(&self.output, render_staff_card(PageContext::without_links(&language)).as_bytes())?;
        println!("Wrote {}. Open it in a browser, and print it.", self.output.display());
        let untranslated = language.list_untranslated_messages();
        if !untranslated.is_empty() {
            eprintln!(
                "warning: {} messages of the card and the pages are missing or name an unknown parameter, and stay in \
                 English, starting with: {}",
                untranslated.len(),
                untranslated.iter().take(MAX_NAMED_MESSAGES).join(", ")
            );
        }
        Ok(())
    }
}

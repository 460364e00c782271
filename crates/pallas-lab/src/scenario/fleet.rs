//! Reads a scenario file, which describes either one site or a fleet of `[[sites]]`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::validation::validate_name;
use super::{Event, Scenario};

/// The name of the site of a scenario without `[[sites]]`.
const SINGLE_SITE_NAME: &str = "site";
const MAX_SITE_COUNT: usize = 10_000;

/// All sites of a run.
#[derive(Clone, Debug)]
pub struct Fleet {
    pub sites: Vec<SiteSpec>,
    /// Whether the file has `[[sites]]`, in which case each site gets its own process and output directory.
    pub has_site_list: bool,
}

#[derive(Clone, Debug)]
pub struct SiteSpec {
    pub name: String,
    pub scenario: Scenario,
    pub seed: u64,
    pub trace: Option<PathBuf>,
}

impl SiteSpec {
    /// Parses the scenario of a run with one site.
    pub fn parse(text: &str, seed: u64) -> Result<Self> {
        Ok(Self { name: SINGLE_SITE_NAME.to_owned(), scenario: Scenario::parse(text, seed)?, seed, trace: None })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    sites: Vec<SiteEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SiteEntry {
    name: String,
    scenario: PathBuf,
    count: Option<usize>,
    trace: Option<PathBuf>,
    /// Added to the events of `scenario`.
    #[serde(default)]
    events: Vec<Event>,
}

impl Fleet {
    /// `overrides` replace keys in the scenario of every site.
    pub fn load(path: &Path, seed: u64, overrides: &[toml::Table]) -> Result<Self> {
        parse_file(path, |text| {
            let has_site_list = text.parse::<toml::Table>()?.contains_key("sites");
            let sites = if has_site_list {
                expand_sites(toml::from_str(text)?, path.parent().unwrap_or(path), seed, overrides)?
            } else {
                vec![SiteSpec::parse(&apply_overrides(text, overrides)?, seed)?]
            };
            Ok(Self { sites, has_site_list })
        })
    }
}

fn parse_file<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read scenario {}", path.display()))?;
    parse(&text).with_context(|| format!("invalid scenario {} (see crates/pallas-lab/README.md)", path.display()))
}

fn apply_overrides(text: &str, overrides: &[toml::Table]) -> Result<String> {
    if overrides.is_empty() {
        return Ok(text.to_owned()); // Keeps the file's line numbers in errors.
    }
    let mut scenario: toml::Table = text.parse()?;
    for (key, value) in overrides.iter().flatten() {
        match (scenario.get_mut(key), value.clone()) {
            (Some(toml::Value::Table(table)), toml::Value::Table(keys)) => table.extend(keys),
            (_, value) => drop(scenario.insert(key.clone(), value)),
        }
    }
    Ok(scenario.to_string())
}

/// Gives each site its own name and seed. Paths in `file` are relative to `directory`.
fn expand_sites(
    file: FleetFile,
    directory: &Path,
    fleet_seed: u64,
    overrides: &[toml::Table],
) -> Result<Vec<SiteSpec>> {
    let mut sites = Vec::new();
    let mut names = HashSet::new();
    for entry in file.sites {
        validate_name(&entry.name)?;
        let count = entry.count.unwrap_or(1);
        for number in 1..=count {
            ensure!(sites.len() < MAX_SITE_COUNT, "the fleet has more than {MAX_SITE_COUNT} sites");
            let name = if count == 1 { entry.name.clone() } else { format!("{}-{number}", entry.name) };
            ensure!(names.insert(name.clone()), "site {name:?} is listed twice");
            let seed = fleet_seed.wrapping_mul(MAX_SITE_COUNT as u64).wrapping_add(sites.len() as u64);
            let scenario = parse_file(&directory.join(&entry.scenario), |text| {
                Scenario::parse(&apply_overrides(text, overrides)?, seed)?.with_events(entry.events.clone())
            })?;
            sites.push(SiteSpec { name, scenario, seed, trace: entry.trace.as_ref().map(|path| directory.join(path)) });
        }
    }
    ensure!(!sites.is_empty(), "the fleet has no site");
    Ok(sites)
}

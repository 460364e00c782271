//! `pallas lab check` and `pallas lab merge`.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;

use super::output::{OutputDirectory, RunManifest};
use super::{OutputFormat, require_no_violations};
use crate::checker::{Verdict, check_run, get_record_directory};
use crate::files;
use crate::host::SiteDirectories;
use crate::report::{FleetReport, PLOT_FILE, REPORT_FILE, TIMES_FILE};

#[derive(Args)]
pub struct CheckArguments {
    /// The --output of `pallas lab run` or `pallas lab merge`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

#[derive(Serialize)]
struct FleetVerdict {
    sites: BTreeMap<String, Verdict>,
}

impl Display for FleetVerdict {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.sites.iter().try_for_each(|(name, verdict)| writeln!(formatter, "Site {name}\n{verdict}"))
    }
}

impl CheckArguments {
    pub(super) fn check_sites(self) -> Result<()> {
        if get_record_directory(&self.directory).exists() {
            let verdict = check_run(&self.directory)?;
            self.format.print_report(&verdict)?;
            return require_no_violations(verdict.violations.len());
        }
        let manifest = RunManifest::load(&self.directory)?;
        let check_site =
            |name: &String| Ok((name.clone(), check_run(&manifest.get_site_directory(&self.directory, name))?));
        let verdict = FleetVerdict { sites: manifest.sites.iter().map(check_site).collect::<Result<_>>()? };
        self.format.print_report(&verdict)?;
        require_no_violations(verdict.sites.values().map(|verdict| verdict.violations.len()).sum())
    }
}

#[derive(Args)]
pub struct MergeArguments {
    /// The shards' output directories, copied to this machine
    #[arg(value_name = "DIR", required = true)]
    shard_directories: Vec<PathBuf>,
    /// Directory for the merged records, logs and report.json
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    #[command(flatten)]
    format: OutputFormat,
}

impl MergeArguments {
    pub(super) fn merge_shards(self) -> Result<()> {
        let manifest = RunManifest::load(&self.shard_directories[0])?;
        for directory in &self.shard_directories {
            ensure!(RunManifest::load(directory)? == manifest, "{} belongs to another run", directory.display());
            ensure!(directory.canonicalize().ok() != self.output.canonicalize().ok(), "--output is one of the inputs");
        }
        let output = OutputDirectory::open(&self.output, &manifest)?;
        output.remove_earlier_results()?;
        let sites = manifest.sites.iter().map(|name| (name.clone(), manifest.get_site_directory(&output.path, name)));
        for (name, destination) in sites.clone() {
            let mut sources =
                self.shard_directories.iter().map(|directory| manifest.get_site_directory(directory, &name));
            sources.try_for_each(|source| append_results(&source, &destination))?;
        }
        let report = FleetReport::merge_sites(sites);
        if manifest.has_site_list {
            files::write_json(&output.path.join(REPORT_FILE), &report)?;
        }
        self.format.print_report(&report)?;
        require_no_violations(report.violations.len())
    }
}

/// Copies one shard's results of one site. It appends, because the primary has a log on two shards.
fn append_results(source: &Path, destination: &Path) -> Result<()> {
    let roots = [
        SiteDirectories::new(source).logs,
        get_record_directory(source),
        source.join(REPORT_FILE),
        source.join(PLOT_FILE),
        source.join(TIMES_FILE),
    ];
    for (path, _) in roots.iter().flat_map(|root| files::list_files(root)) {
        let target = destination.join(path.strip_prefix(source)?);
        files::create_directory(target.parent().unwrap_or(destination))?;
        let copy_file =
            || std::io::copy(&mut File::open(&path)?, &mut File::options().create(true).append(true).open(&target)?);
        copy_file().with_context(|| format!("cannot copy {} to {}", path.display(), target.display()))?;
    }
    Ok(())
}

//! The subcommands of `pallas lab`.

mod generate;
mod output;
mod plan;
mod results;
mod run;

use std::fmt::Display;
use std::io::Write;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;

#[derive(Subcommand)]
pub enum LabCommand {
    /// Write a synthetic trace to standard output
    Generate(generate::GenerateArguments),
    /// Run a scenario on real processes, check its record and write report.json
    Run(run::RunArguments),
    /// Check the record of a finished run against the promises
    Check(results::CheckArguments),
    /// Show which shard runs which part of a scenario
    Plan(plan::PlanArguments),
    /// Combine the output directories of a run's shards
    Merge(results::MergeArguments),
}

impl LabCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Generate(arguments) => arguments.write_trace(),
            Self::Run(arguments) => arguments.run_shard(),
            Self::Check(arguments) => arguments.check_sites(),
            Self::Plan(arguments) => arguments.print_plan(),
            Self::Merge(arguments) => arguments.merge_shards(),
        }
    }
}

#[derive(Args, Clone, Copy)]
struct OutputFormat {
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

impl OutputFormat {
    fn print_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(report)? } else { report.to_string() };
        Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
    }
}

fn require_no_violations(violation_count: usize) -> Result<()> {
    ensure!(violation_count == 0, "the run has {violation_count} violation(s); the nodes' logs are in logs/");
    Ok(())
}

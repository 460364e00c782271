//! `--config FILE`: a TOML file whose keys are the flags of a command, with underscores for hyphens.
//!
//! The file is translated into flags, so each option has one definition, one parser and one help text.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command};
use toml::Value;

#[derive(Args, Debug)]
pub struct ConfigurationArguments {
    /// TOML file with values for these flags, such as data_dir = "/var/lib/pallas"; a flag overrides the file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Returns `arguments` with the flags from their configuration file appended.
pub fn expand_arguments(mut command: Command, mut arguments: Vec<OsString>) -> anyhow::Result<Vec<OsString>> {
    // Required flags may still be missing here. The caller's own parse reports any error.
    let matches = command.clone().ignore_errors(true).try_get_matches_from(&arguments).unwrap_or_default();
    // Adds the global flags to each subcommand.
    command.build();
    if let Some((name, matches)) = matches.subcommand()
        && let Some(subcommand) = command.find_subcommand(name)
        && let Ok(Some(path)) = matches.try_get_one::<PathBuf>("config")
    {
        let flags = read_flags(path, subcommand, matches);
        arguments.extend(flags.with_context(|| format!("configuration file {}", path.display()))?);
    }
    Ok(arguments)
}

fn read_flags(path: &Path, command: &Command, matches: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for (key, value) in std::fs::read_to_string(path)?.parse::<toml::Table>()? {
        let flag = key.replace('_', "-");
        let Some(argument) = command.get_arguments().find(|argument| argument.get_long() == Some(&flag)) else {
            bail!("unknown key {key:?}; the keys are the flags in `pallas {} --help`", command.get_name());
        };
        if matches.value_source(argument.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        for item in value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            match item {
                Value::Boolean(is_set) if !argument.get_action().takes_values() => {
                    flags.extend(is_set.then(|| format!("--{flag}").into()));
                }
                Value::String(text) => flags.push(format!("--{flag}={text}").into()),
                other => flags.push(format!("--{flag}={other}").into()),
            }
        }
    }
    Ok(flags)
}

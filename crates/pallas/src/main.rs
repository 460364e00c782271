//! The `pallas` command-line program.

// Declared first, so that its macros apply to the other modules.
#[macro_use]
mod output;

mod commands;
mod configuration;
mod correction;
mod device_api;
mod enrolment;
mod export;
mod import;
mod local_time;
mod logging;
mod reports;
mod shutdown;
mod spreadsheet;
mod transfer;
mod undo;

use std::process::ExitCode;

use clap::{CommandFactory, Parser};

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LoggingArguments,
}

fn run_command() -> anyhow::Result<()> {
    let arguments =
        Arguments::parse_from(configuration::expand_arguments(Arguments::command(), std::env::args_os().collect())?);
    arguments.logging.install_subscriber();
    arguments.command.run()
}

fn main() -> ExitCode {
    pallas_model::panic_guard::abort_on_uncaught_panic();
    match run_command() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            print_error(&error);
            ExitCode::FAILURE
        }
    }
}

fn print_error(error: &anyhow::Error) {
    eprintln!("error: {error:#}");
}

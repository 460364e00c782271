//! The `pallas` command-line program.

mod commands;
mod configuration;
mod device_api;
mod enrolment;
mod export;
mod import;
mod logging;
mod reports;
mod shutdown;
mod spreadsheet;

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

/// A node that has lost one of its threads would keep its epoch or its vote without doing its work.
fn install_aborting_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
}

fn main() -> ExitCode {
    install_aborting_panic_hook();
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

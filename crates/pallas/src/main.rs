//! The `pallas` command-line program.

mod commands;
mod device_api;
mod enrolment;
mod import;
mod logging;
mod shutdown;
mod spreadsheet;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::LoggingArguments,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    arguments.logging.install_subscriber();
    match arguments.command.run() {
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

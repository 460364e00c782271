//! Structured logs on standard error. No log event contains a record's key or value.

use std::io::IsTerminal;

use clap::{Args, ValueEnum};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Args, Debug)]
#[command(next_help_heading = "Logging")]
pub struct LoggingArguments {
    /// Format of log lines
    #[arg(long, global = true, env = "PALLAS_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// A level, or levels by module, such as info,pallas_net=debug
    #[arg(long, global = true, env = "PALLAS_LOG", value_name = "FILTER", default_value = "info")]
    log_level: Targets,
}

impl LoggingArguments {
    pub fn install_subscriber(self) {
        let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
        let layer = match self.log_format {
            LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(layer).with(self.log_level).init();
    }
}

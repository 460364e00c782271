//! `pallas import`: loading existing data into a running server.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use pallas_server::admin::AdminClient;

use crate::import::trace::TraceSource;

/// How many chunks are parsed ahead of the one that the server is staging.
const PARSED_CHUNK_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum InputFormat {
    /// One write per line, as `pallas lab generate` prints them
    Trace,
}

#[derive(Args, Debug)]
pub struct ImportCommand {
    /// File to import, or - for standard input
    file: PathBuf,
    /// Data directory of the running server
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[arg(long)]
    format: InputFormat,
    /// Size of this part of a trace and all later parts. Live writes wait until the last part is imported
    #[arg(long, value_name = "SIZE", default_value = "0")]
    expected_bytes: ByteSize,
}

impl ImportCommand {
    pub fn run(self) -> Result<()> {
        let mut client = AdminClient::connect(&self.data_dir)?;
        let path = if self.file == Path::new("-") { Path::new("/dev/stdin") } else { &self.file };
        let input = BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?);
        let mut source = match self.format {
            InputFormat::Trace => TraceSource::new(input),
        };
        std::thread::scope(|scope| {
            let (sender, chunks) = mpsc::sync_channel(PARSED_CHUNK_COUNT);
            let mut results = std::iter::from_fn(|| source.read_writes().transpose());
            scope.spawn(move || results.try_for_each(|result| sender.send(result)));
            chunks.into_iter().try_for_each(|writes| client.stage_writes(writes?))
        })?;
        let remaining_bytes = self.expected_bytes.as_u64().saturating_sub(source.consumed_bytes);
        let sealed_position = client.commit_staged_writes(remaining_bytes)?;
        println!("The site's history is sealed up to position {}.", sealed_position.0);
        Ok(())
    }
}

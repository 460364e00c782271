//! `pallas lab generate`.

use std::io::{self, BufWriter, ErrorKind, Write};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;

use crate::workload::{Generator, GeneratorOptions, Profile, TraceReader};

#[derive(Args)]
pub struct GenerateArguments {
    /// Number of distinct records in the history
    #[arg(long, value_name = "N")]
    records: u64,
    /// Size of the history, in whole trace lines, such as 20GB
    #[arg(long, value_name = "SIZE")]
    history_bytes: ByteSize,
    /// Number of devices that write
    #[arg(long, value_name = "N")]
    devices: u32,
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    #[arg(long, value_name = "NAME", value_enum, default_value_t)]
    profile: Profile,
    /// Number of further writes after the history, for live load
    #[arg(long, value_name = "N", default_value_t = 0)]
    live_writes: usize,
}

impl GenerateArguments {
    pub(super) fn write_trace(self) -> Result<()> {
        match self.write_lines(BufWriter::new(io::stdout().lock())) {
            // The reader, such as `head`, has all that it needs.
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
            result => result,
        }
    }

    fn write_lines(self, mut output: impl Write) -> Result<()> {
        let Self { records, history_bytes: ByteSize(history_bytes), devices, seed, profile, live_writes } = self;
        let generator = Generator::new(&GeneratorOptions { profile, records, history_bytes, devices, seed })?;
        let mut reader = TraceReader::new(generator, history_bytes);
        while let Some(chunk) = reader.read_history_chunk()? {
            output.write_all(chunk.as_bytes())?;
        }
        for line in std::iter::from_fn(|| reader.read_live_write().transpose()).take(live_writes) {
            writeln!(output, "{}", serde_json::to_string(&line?)?)?;
        }
        Ok(output.flush()?)
    }
}

//! A file or a pipe, as text that can be read several times.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result};
use encoding_rs_io::DecodeReaderBytesBuilder;
use indicatif::ProgressBar;

use crate::export::Format;

const BUFFER_BYTES: usize = 256 << 10;

pub type Text = Box<dyn BufRead + Send>;

pub struct Input {
    pub path: PathBuf,
    /// The size before decompression.
    pub size_bytes: u64,
    /// Whether the first JSON row is a FHIR resource.
    pub(super) is_fhir: OnceLock<bool>,
    /// Replaces the collection that the name gives.
    pub collection: Option<String>,
    file: File,
    is_pipe: bool,
}

/// Opens `path`, or standard input for `-`.
pub fn open_file(path: &Path) -> Result<File> {
    let file = if path == "-" {
        std::os::fd::AsFd::as_fd(&io::stdin()).try_clone_to_owned().map(File::from)
    } else {
        File::open(path)
    };
    file.with_context(|| format!("cannot open {}", path.display()))
}

impl Input {
    /// Copies a pipe to a temporary file without a name.
    pub fn open(path: &Path) -> Result<Self> {
        let mut file = open_file(path)?;
        let is_pipe = !file.metadata()?.is_file();
        if is_pipe {
            let mut pipe = std::mem::replace(&mut file, tempfile::tempfile()?);
            io::copy(&mut pipe, &mut file).with_context(|| format!("cannot read {}", path.display()))?;
        }
        Ok(Self {
            path: path.to_owned(),
            size_bytes: file.metadata()?.len(),
            is_fhir: OnceLock::new(),
            collection: None,
            file,
            is_pipe,
        })
    }

    /// Starts to read from the beginning. Only one reader may be in use at a time.
    pub fn open_text(&self, progress: &ProgressBar) -> Result<Text> {
        let mut file = self.file.try_clone()?;
        file.rewind()?;
        let file = BufReader::with_capacity(BUFFER_BYTES, progress.wrap_read(file));
        let content: Box<dyn Read + Send> = match self.path.extension().and_then(|extension| extension.to_str()) {
            Some("zst") => Box::new(zstd::Decoder::with_buffer(file)?),
            Some("gz") => Box::new(flate2::bufread::MultiGzDecoder::new(file)),
            _ => Box::new(file),
        };
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(content);
        Ok(Box::new(BufReader::with_capacity(BUFFER_BYTES, text)))
    }

    /// Goes by the extension, or else by the first character.
    pub fn detect_format(&self) -> Result<Format> {
        if let Some(format) = Format::from_path(&self.path) {
            return Ok(format);
        }
        let mut bytes = self.open_text(&ProgressBar::hidden())?.bytes();
        let first_byte = bytes.find(|byte| !byte.as_ref().is_ok_and(u8::is_ascii_whitespace)).transpose()?;
        Ok(if matches!(first_byte, None | Some(b'{' | b'[')) { Format::Ndjson } else { Format::Csv })
    }

    /// Returns the file's name without the extensions of its format and compression. A pipe or `-` has none.
    pub fn get_stem(&self) -> Option<&str> {
        let mut name = Path::new(self.path.file_name().filter(|_| !self.is_pipe && self.path != Path::new("-"))?);
        if name.extension().is_some_and(|extension| extension == "gz" || extension == "zst") {
            name = Path::new(name.file_stem()?);
        }
        name.file_stem()?.to_str()
    }

    /// Returns the stem without its format and its trailing numbers and dates, as in `Patient.000` or `stock.2026-01`.
    pub fn derive_collection(&self) -> Result<String> {
        let stem = self.get_stem().context("the input names no collection; pass --collection NAME")?;
        let name = strip_suffixes(stem, |last| is_number(last) || Format::from_extension(last).is_some());
        super::parse_collection(self.collection.as_deref().unwrap_or(name))
    }

    /// Returns the collection that releases before 0.4.0 derived, if it is another: `log.csv` for `log.csv.001`.
    pub fn derive_former_collection(&self) -> Option<String> {
        let name = strip_suffixes(self.get_stem()?, is_number);
        (name != self.derive_collection().ok()?).then(|| name.to_owned())
    }
}

fn strip_suffixes(mut name: &str, is_suffix: impl Fn(&str) -> bool) -> &str {
    while let Some((prefix, _)) = name.rsplit_once('.').filter(|(_, last)| is_suffix(last)) {
        name = prefix;
    }
    name
}

fn is_number(suffix: &str) -> bool {
    !suffix.contains(char::is_alphabetic)
}

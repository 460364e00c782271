//! The frames of a transfer file: a header, encrypted contents, and the sender's signature.

use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pallas_codec::cipher::DataKey;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_codec::versioned::Format;
use pallas_server::admin::AdminClient;
use pallas_server::admin::transfer_keys::{EncryptedFileKey, SiteKey};
use pallas_wire::identity::{Site, SiteId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::documents::{FileDigest, Signed};

const MAGIC: &[u8] = b"pallas-transfer\n";
const FORMAT: Format = Format::new("a transfer file", 1);
const ENCRYPTION_DOMAIN: &str = "pallas transfer frame 1";
/// The limit on the histories of one record and its attachments, without the attachments' bytes.
const MAX_FRAME_BYTES: usize = 1 << 30;
const DAMAGE_MESSAGE: &str = "the file is damaged or incomplete; copy it again";

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub recipient: Site,
    pub key: EncryptedFileKey,
}

pub struct FileWriter<W> {
    output: W,
    key: DataKey,
    frame_hashes: blake3::Hasher,
}

impl<W: Write> FileWriter<W> {
    pub fn new(mut output: W, sender: SiteId, recipient: Site, recipient_key: SiteKey) -> Result<Self> {
        output.write_all(MAGIC)?;
        let mut writer = Self { output, key: DataKey::generate(&mut rand::rng()), frame_hashes: blake3::Hasher::new() };
        let key = recipient_key.encrypt_file_key(&writer.key, sender).context("the address has an invalid key")?;
        writer.write_frame(&FORMAT.encode(&Header { recipient, key })).map(|()| writer)
    }

    pub fn write_content(&mut self, content: &impl Serialize) -> Result<()> {
        let encoded = FORMAT.encode(content);
        ensure!(encoded.len() <= MAX_FRAME_BYTES, "a record's history exceeds the limit of {MAX_FRAME_BYTES} bytes");
        self.write_frame(&self.key.encrypt(ENCRYPTION_DOMAIN, &compress(&encoded)))
    }

    pub fn finish(mut self, server: &mut AdminClient) -> Result<FileDigest> {
        let digest = FileDigest(Hash(self.frame_hashes.finalize().into()));
        self.write_frame(&FORMAT.encode(&Signed::sign(server, digest)?))?;
        Ok(self.output.flush().map(|()| digest)?)
    }

    fn write_frame(&mut self, frame: &[u8]) -> Result<()> {
        self.frame_hashes.update(&Hash::compute(frame).0);
        self.output.write_all(&u32::try_from(frame.len())?.to_le_bytes())?;
        Ok(self.output.write_all(frame)?)
    }
}

#[derive(Clone, Copy)]
struct FrameLocation {
    offset: u64,
    size: usize,
    hash: Hash,
}

/// A whole file with a valid signature.
pub struct VerifiedFile {
    pub sender: Site,
    pub header: Header,
    pub digest: FileDigest,
    file: File,
    contents: Vec<FrameLocation>,
}

impl VerifiedFile {
    pub fn open(path: &Path, fleet_key: PublicKey) -> Result<Self> {
        let file = File::open(path)?;
        ensure!(file.metadata()?.is_file(), "a transfer is read several times, so it must be a regular file");
        let frames = locate_frames(&file)?;
        let [header, contents @ .., signature] = &frames[..] else { anyhow::bail!(DAMAGE_MESSAGE) };
        let header = FORMAT.decode(&read_frame(&file, header)?)?;
        let signature: Signed<FileDigest> =
            FORMAT.decode(&read_frame(&file, signature)?).ok().context(DAMAGE_MESSAGE)?;
        let (sender, digest) = signature.verify(fleet_key)?;
        let hashes = Vec::from_iter(frames[..frames.len() - 1].iter().flat_map(|frame| frame.hash.0));
        ensure!(digest.0 == Hash::compute(&hashes), DAMAGE_MESSAGE);
        Ok(Self { sender, header, digest, file, contents: contents.to_vec() })
    }

    pub fn count_contents(&self) -> usize {
        self.contents.len()
    }

    pub fn read_content<T: DeserializeOwned>(&self, index: usize, key: &DataKey) -> Result<T> {
        let frame = read_frame(&self.file, self.contents.get(index).context(DAMAGE_MESSAGE)?)?;
        Ok(FORMAT.decode(&decompress(&key.decrypt(ENCRYPTION_DOMAIN, &frame)?, MAX_FRAME_BYTES)?)?)
    }
}

fn locate_frames(file: &File) -> Result<Vec<FrameLocation>> {
    let (file_size, mut input, mut frames) = (file.metadata()?.len(), BufReader::new(file), Vec::new());
    let mut magic = [0; MAGIC.len()];
    ensure!(input.read_exact(&mut magic).is_ok() && magic == MAGIC, "it is not a file of `pallas transfer export`");
    while input.stream_position()? < file_size {
        let (mut length, mut hasher) = ([0; 4], blake3::Hasher::new());
        input.read_exact(&mut length).context(DAMAGE_MESSAGE)?;
        let (offset, size) = (input.stream_position()?, u32::from_le_bytes(length));
        ensure!(size > 0 && offset + u64::from(size) <= file_size, DAMAGE_MESSAGE);
        hasher.update_reader(input.by_ref().take(size.into()))?;
        frames.push(FrameLocation { offset, size: size as usize, hash: Hash(hasher.finalize().into()) });
    }
    Ok(frames)
}

fn read_frame(file: &File, location: &FrameLocation) -> Result<Vec<u8>> {
    let mut frame = vec![0; location.size];
    file.read_exact_at(&mut frame, location.offset)?;
    ensure!(Hash::compute(&frame) == location.hash, "the file has changed while it was read");
    Ok(frame)
}

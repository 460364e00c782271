//! Opens the parts of a server that write to its data directory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pallas_net::document::DocumentError;
use pallas_net::files::is_disk_full;
use pallas_net::{DataDirectory, DataDirectoryError};
use pallas_server_core::Event;

use super::{CompletionSender, DIRECTORY_FORMAT_VERSION, ServerOptions};
use crate::archive::ArchiveExecutor;
use crate::copy::CopyWriter;
use crate::copy::offsite::{BackupLocation, prepare_seed_directory, start_seed_download};
use crate::http::serve_start_error;
use crate::store::RecordStore;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct ServerStorage {
    pub directory: DataDirectory,
    pub store: Arc<RecordStore>,
    pub copy: CopyWriter,
    pub archive: ArchiveExecutor,
}

impl ServerStorage {
    /// While the disk is full, it shows the cause over HTTP, because the log may be on the same disk.
    pub async fn open_when_space_is_free(options: &ServerOptions, sender: &CompletionSender) -> Result<Self> {
        let error = match Self::open(options, sender) {
            Err(error) if is_caused_by_full_disk(&error) => error,
            result => return result,
        };
        tracing::error!(%error, "the disk is full; the server starts once there is space");
        let retry_opening = async {
            loop {
                tokio::time::sleep(RETRY_INTERVAL).await;
                match Self::open(options, sender) {
                    Err(error) if is_caused_by_full_disk(&error) => {}
                    result => return result,
                }
            }
        };
        tokio::select! {
            result = retry_opening => result,
            Err(error) = serve_start_error(options, &error) => Err(error),
        }
    }

    fn open(options: &ServerOptions, sender: &CompletionSender) -> Result<Self> {
        let keyring = &options.credential.create_keyring()?;
        let directory = DataDirectory::open(&options.data_directory, &options.credential, DIRECTORY_FORMAT_VERSION)?;
        let store = Arc::new(RecordStore::open(directory.join("records"), keyring)?);
        let seed_directory = prepare_seed_directory(options.seed.as_ref(), directory.path())?;
        let (copy_sender, archive_sender) = (sender.clone(), sender.clone());
        let copy =
            CopyWriter::start(directory.path(), seed_directory.clone(), keyring, move |event| copy_sender.send(event))?;
        let archive = ArchiveExecutor::new(
            directory.path(),
            seed_directory.as_deref(),
            keyring.clone(),
            store.clone(),
            copy.clone(),
            move |event| archive_sender.send(Event::Archive(event)),
        )?;
        if let Some(BackupLocation::Bucket(url)) = &options.seed {
            start_seed_download(url.clone(), options.credential.clone(), &copy)?;
        }
        Ok(Self { directory, store, copy, archive })
    }
}

fn is_caused_by_full_disk(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(DataDirectoryError::File(error) | DataDirectoryError::Document(DocumentError::File(error))) => {
            is_disk_full(&error.cause)
        }
        _ => error.chain().filter_map(|cause| cause.downcast_ref()).any(is_disk_full),
    }
}

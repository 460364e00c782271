//! Writes records to a transfer file.

use std::io::Write;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use pallas_codec::entry::{LogEntry, RecordKey};
use pallas_server::admin::AdminClient;
use pallas_wire::attachment::{Attachment, create_descriptor_prefix};
use pallas_wire::collection::PLACEHOLDER_COLLECTION;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};

use super::file::FileWriter;
use super::record::{RecordHistories, split_leading_deletions};
use crate::correction::history::{
    format_key, is_upload_erased, read_attachment_histories, replay_history, take_histories,
};
use crate::export::list_chunk_keys;

const CHUNKS_PER_REQUEST: usize = 32;

/// Returns the number of uploads. `site` is the name of the server's site.
pub fn write_records(
    server: &mut AdminClient,
    site: &str,
    mut keys: &[RecordKey],
    file: &mut FileWriter<impl Write>,
) -> Result<usize> {
    let mut upload_count = 0;
    while !keys.is_empty() {
        for (key, history) in take_histories(server, &mut keys)? {
            ensure!(replay_history(&history).is_some(), "the site has no record {}", format_key(key));
            let record = split_leading_deletions(&history).1.to_vec();
            let mut histories = RecordHistories { record, attachments: read_attachment_histories(server, key)? };
            remove_unavailable_uploads(server, &mut histories)?;
            file.write_content(&histories.to_stored(site))?;
            for (upload, _) in histories.list_uploads() {
                write_chunks(server, &upload, file)?;
                upload_count += 1;
            }
            warn_of_unfinished_uploads(server, key)?;
        }
    }
    Ok(upload_count)
}

/// Fails if a forced recovery has lost bytes of a current attachment.
fn remove_unavailable_uploads(server: &mut AdminClient, histories: &mut RecordHistories) -> Result<()> {
    for (upload, _) in histories.clone().list_uploads() {
        if !is_upload_erased(server, &upload)? {
            if server
                .summarize_records(list_chunk_keys(&upload).collect())?
                .iter()
                .all(|chunk| chunk.value_hash.is_some())
            {
                continue;
            }
            let is_current = |entry: &LogEntry| Attachment::parse(&entry.key, &entry.value).as_ref() == Some(&upload);
            ensure!(
                !histories.attachments.iter().filter_map(|history| history.last()).any(is_current),
                "the site has lost bytes of the attachment {:?} of {}; delete it, or upload it again",
                upload.key.name,
                format_key(&upload.key.create_record_key())
            );
        }
        histories.remove_upload(&upload);
    }
    Ok(())
}

fn write_chunks(server: &mut AdminClient, upload: &Attachment, file: &mut FileWriter<impl Write>) -> Result<()> {
    for keys in &list_chunk_keys(upload).chunks(CHUNKS_PER_REQUEST) {
        for value in server.read_values(keys.collect())? {
            file.write_content(&value.context("an attachment was erased meanwhile; repeat the command")?)?;
        }
    }
    Ok(())
}

fn warn_of_unfinished_uploads(server: &mut AdminClient, key: &RecordKey) -> Result<()> {
    let (collection, prefix) = (PLACEHOLDER_COLLECTION.into(), create_descriptor_prefix(&key.collection, &key.id));
    let query = Query::List {
        collection,
        prefix,
        after: None,
        limit: MAX_PAGE_ITEMS,
        order: SortOrder::Ascending,
        as_of: None,
    };
    if let Ok(QueryResult::Records(page)) = server.run_query(query)?.result {
        for upload in page.items.iter().filter_map(|record| serde_json::from_slice::<Attachment>(&record.value).ok()) {
            eprintln!(
                "warning: a device is still uploading {:?} of {}, so the file lacks it",
                upload.key.name,
                format_key(key)
            );
        }
    }
    Ok(())
}

use std::pin::pin;
use std::task::Poll;

use pallas_device_core::{Consistency, WriteFilter};
use pallas_net::fleet::FleetDirectory;
use pallas_wire::identity::{Access, Role};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;

fn create_options() -> (TempDir, DeviceOptions) {
    let directory = tempfile::tempdir().unwrap();
    let fleet = FleetDirectory::create(&directory.path().join("fleet")).unwrap();
    fleet.create_site("north").unwrap();
    let credential = fleet.issue_credential("north", Role::Device, "phone", Access::default()).unwrap();
    let mut options = DeviceOptions::new(credential, directory.path().join("phone"));
    (options.network.listen, options.network.multicast) = (([127, 0, 0, 1], 0).into(), false);
    (directory, options)
}

fn create_photo_key() -> AttachmentKey {
    AttachmentKey::new("patients", "1", "photo")
}

fn generate_bytes(seed: u64, size: usize) -> Vec<u8> {
    StdRng::seed_from_u64(seed).random_iter().take(size).collect()
}

/// Cancels `call` after `poll_count` polls, each of which is followed by a commit. Returns whether it had finished.
async fn cancel_after_polls(device: &Device, call: impl Future, poll_count: usize) -> bool {
    let mut call = pin!(call);
    for _ in 0..poll_count {
        // The storage thread is blocked during the poll, which therefore ends at the next command.
        let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
        let blocking_call = Command::create_call(move |_| Ok(resume_receiver.recv()), oneshot::channel().0);
        assert!(device.commands.send(blocking_call).await.is_ok());
        if std::future::poll_fn(|context| Poll::Ready(call.as_mut().poll(context).is_ready())).await {
            return true;
        }
        drop(resume_sender);
        // A transaction answers its reads after its calls.
        for _ in 0..2 {
            device.call_engine(|_| Ok(())).await.unwrap();
        }
    }
    false
}

#[tokio::test]
async fn a_panic_on_the_storage_thread_becomes_an_error_and_the_device_opens_again() {
    let (_directory, options) = create_options();
    let device = Device::open(options.clone()).await.unwrap();
    device.put("notes", "1", "{}").await.unwrap();

    let result = device.call_engine::<()>(|_| panic!("injected fault")).await;

    for error in [result.unwrap_err(), device.put("notes", "2", "{}").await.unwrap_err()] {
        assert!(error.to_string().contains("stopped after a panic: injected fault"), "{error}");
    }
    assert!(device.get_status().storage.error.is_some());
    assert_eq!(Device::open(options).await.unwrap().get_status().pending_writes, 1);
}

#[tokio::test]
async fn a_read_counts_as_seen_exactly_if_it_returns() {
    let (_directory, options) = create_options();
    let device = Device::open(options).await.unwrap();
    for poll_count in 1..4 {
        let id = poll_count.to_string();
        device.put("notes", &id, "{}").await.unwrap();

        let has_returned =
            cancel_after_polls(&device, device.get("notes", &id, Consistency::Available), poll_count).await;

        let query = pallas_wire::query::Query::Get { key: create_key("notes", &id) };
        let read = pallas_device_core::Read::new(query, Consistency::Available);
        let output = device.send_command(STORAGE_TIMEOUT, |responder| Command::Read(read, responder)).await.unwrap();
        assert_eq!(output.shown_versions.is_empty(), has_returned, "poll_count: {poll_count}");
    }
}

#[tokio::test]
async fn an_upload_has_none_of_the_bytes_of_a_cancelled_append() {
    let large_photo = generate_bytes(1, 4 * ATTACHMENT_CHUNK_BYTES);
    for shared_bytes in [0, ATTACHMENT_CHUNK_BYTES] {
        let (_directory, options) = create_options();
        let device = Device::open(options).await.unwrap();
        let mut upload = device.begin_attachment(create_photo_key(), "").await.unwrap();
        assert!(!cancel_after_polls(&device, upload.append_bytes(&large_photo), 4).await);
        let parts = [&large_photo[..shared_bytes], &generate_bytes(2, 300_000)];

        for part in parts {
            upload.append_bytes(part).await.unwrap();
        }
        upload.finish().await.unwrap();

        let attachment =
            device.get_attachment(&create_photo_key(), Consistency::Available).await.unwrap().value.unwrap();
        let mut content = Vec::new();
        while content.len() < attachment.size {
            content.extend(device.read_attachment(&attachment, content.len()).await.unwrap());
        }
        assert!(content == parts.concat(), "shared_bytes: {shared_bytes}");
    }
}

#[tokio::test]
async fn a_cancelled_put_leaves_no_chunk_in_the_outbox() {
    let (_directory, options) = create_options();
    let device = Device::open(options).await.unwrap();
    let photo = generate_bytes(1, 8 * ATTACHMENT_CHUNK_BYTES);

    assert!(!cancel_after_polls(&device, device.put_attachment(create_photo_key(), "", &photo), 5).await);

    let writes = device.list_writes(WriteFilter::Pending, None, 100).await.unwrap().items;
    assert!(writes.len() > 2);
    assert!(writes.iter().all(|summary| summary.write.size_bytes() < ATTACHMENT_CHUNK_BYTES));
}

#[tokio::test]
async fn a_repeated_deletion_supersedes_no_upload() {
    let (_directory, options) = create_options();
    let (device, key) = (Device::open(options).await.unwrap(), create_photo_key());
    device.delete_attachment_once(&key, Some("1".into())).await.unwrap();
    let upload = device.begin_attachment(key.clone(), "").await.unwrap();

    device.delete_attachment_once(&key, Some("1".into())).await.unwrap();
    upload.finish_or_abort(Ok::<_, ClientError>(())).await.unwrap();

    assert!(device.get_attachment(&key, Consistency::Available).await.is_ok_and(|answer| answer.value.is_some()));
}

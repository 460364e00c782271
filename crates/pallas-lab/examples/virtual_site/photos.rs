//! Photos that the devices upload in the background, beside the load of records.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_device_core::{UploadPart, UploadStep};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
use rand::RngCore;

use crate::load::draw_exponential;
use crate::site::Site;

/// As in `scenarios/photo-uploads.toml`.
const PHOTO_BYTES: Range<usize> = 20_000..380_000;

/// Returns the parts of the upload of an incompressible photo.
fn create_upload_parts(photo_number: usize) -> Vec<UploadPart> {
    let mut content = vec![0; rand::random_range(PHOTO_BYTES)];
    rand::rng().fill_bytes(&mut content);
    let (content, key) = (Bytes::from(content), AttachmentKey::new("photos", &photo_number.to_string(), "photo"));
    let create_part = |step, range: Range<usize>| {
        let (content_type, upload_id) = ("image/jpeg".into(), format!("{photo_number:032x}"));
        let attachment = Attachment { key: key.clone(), content_type, size: range.end, upload_id };
        UploadPart { step, is_background: true, attachment, chunk: content.slice(range), time_ms: 0, idempotency: None }
    };
    let last_offset = content.len() / ATTACHMENT_CHUNK_BYTES * ATTACHMENT_CHUNK_BYTES;
    let appended = (0..last_offset).step_by(ATTACHMENT_CHUNK_BYTES);
    std::iter::once(create_part(UploadStep::Begin, 0..0))
        .chain(appended.map(|offset| create_part(UploadStep::Append, offset..offset + ATTACHMENT_CHUNK_BYTES)))
        .chain([create_part(UploadStep::Finish, last_offset..content.len())])
        .collect()
}

/// Gives `photos_per_second` to the devices in range, as a Poisson process.
pub async fn generate_photos(site: Arc<Site>, photos_per_second: f64) {
    for photo_number in 0.. {
        tokio::time::sleep(draw_exponential(Duration::from_secs(1).div_f64(photos_per_second))).await;
        site.devices[site.draw_device_in_range()].lock().submit_upload(create_upload_parts(photo_number));
    }
}

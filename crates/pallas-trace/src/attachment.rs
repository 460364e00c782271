//! The lines of a trace that carry attachments.

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use pallas_codec::entry;
use pallas_codec::hash::Hash;
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey, MAX_NAME_BYTES};
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Operation, TraceLine};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttachmentContent {
    pub content_type: String,
    pub data: Bytes,
}

/// The `value` of a line that puts an attachment.
#[derive(Serialize, Deserialize)]
struct EncodedContent {
    content_type: String,
    /// Base64.
    data: String,
}

impl AttachmentContent {
    fn parse(text: &str) -> Result<Self> {
        let EncodedContent { content_type, data } = serde_json::from_str(text)?;
        Ok(Self { content_type, data: BASE64_STANDARD.decode(data).context("\"data\" is not Base64")?.into() })
    }

    pub fn to_value(&self) -> Box<RawValue> {
        let encoded =
            EncodedContent { content_type: self.content_type.clone(), data: BASE64_STANDARD.encode(&self.data) };
        serde_json::value::to_raw_value(&encoded).expect("two strings can be serialized")
    }
}

impl TraceLine<'_> {
    /// Returns the chunks and the descriptor that this line adds to the log, or `None` if it writes the record itself.
    pub fn expand_attachment(&self) -> Result<Option<Vec<Change>>> {
        let expand = |name| {
            self.list_attachment_changes(name)
                .with_context(|| format!("invalid attachment {name:?} of {}", self.to_key()))
        };
        self.attachment.as_deref().map(expand).transpose()
    }

    fn list_attachment_changes(&self, name: &str) -> Result<Vec<Change>> {
        ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "a name has 1 to {MAX_NAME_BYTES} bytes");
        let key = AttachmentKey::new(&self.collection, &self.id, name);
        let descriptor_key = key.create_descriptor_key();
        let AttachmentContent { content_type, data } = match (self.op, self.get_value_text()) {
            (Operation::Put, Some(text)) => AttachmentContent::parse(text)?,
            (Operation::Delete, _) => return Ok(vec![Change::new(descriptor_key, entry::Operation::Delete, "")]),
            (op, _) => bail!("op is {:?}, but must be \"put\" or \"delete\"", op.as_str()),
        };
        // No two attachments share chunks, so that each can be erased alone.
        let identity = format!("{:?}", (&key, self.device, self.time_ms, Hash::compute(&data).0));
        let upload_id = Hash::compute(identity.as_bytes()).to_string()[..32].to_owned();
        let attachment = Attachment { key, content_type, size: data.len(), upload_id };
        let chunks =
            (0..).step_by(ATTACHMENT_CHUNK_BYTES).zip(data.chunks(ATTACHMENT_CHUNK_BYTES)).map(|(offset, chunk)| {
                Change::new(attachment.create_chunk_key(offset), entry::Operation::Put, data.slice_ref(chunk))
            });
        Ok(chunks.chain([attachment.create_change(descriptor_key)]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attachment_becomes_its_chunks_and_a_descriptor() {
        let expand = |suffix: &str| {
            let text = format!(r#"{{"device":0,"time_ms":0,"collection":"c","id":"i","attachment":"photo",{suffix}}}"#);
            TraceLine::parse(text.as_bytes())?.expand_attachment().map(Option::unwrap)
        };
        let content =
            AttachmentContent { content_type: "image/jpeg".into(), data: vec![7; ATTACHMENT_CHUNK_BYTES + 1].into() };

        let changes = expand(&format!(r#""op":"put","value":{}"#, content.to_value())).unwrap();

        let descriptor: Attachment = serde_json::from_slice(&changes[2].value).unwrap();
        assert_eq!([&changes[0].value[..], &changes[1].value].concat(), content.data);
        assert_eq!(changes[1].key, descriptor.create_chunk_key(descriptor.size - 1));
        assert_eq!(expand(r#""op":"delete""#).unwrap()[0].key, changes[2].key);
        assert!(expand(r#""op":"patch","value":{}"#).is_err());
        assert!(expand(r#""op":"put","value":{"content_type":"","data":"*"}"#).is_err());
    }
}

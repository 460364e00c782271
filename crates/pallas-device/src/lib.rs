//! An offline-first database for the apps on a phone or tablet, which also holds a share of its site's backup.
//!
//! ```no_run
//! use std::path::Path;
//! use std::time::Duration;
//!
//! use pallas_device::{Consistency, Credential, Device, DeviceOptions};
//!
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! let credential = Credential::load_any_role(Path::new("tablet.credential"))?;
//! let device = Device::open(DeviceOptions::new(credential, "tablet-data")).await?;
//! let write_id = device.put("patients", "p-1", r#"{"name": "Ana"}"#).await?;
//! let receipt = device.wait_saved(write_id, Duration::from_secs(5)).await?;
//! let record = device.get("patients", "p-1", Consistency::Available).await?;
//! println!("saved: {}, read: {:?}", receipt.is_some(), record.value);
//! # Ok(())
//! # }
//! ```

mod client;
mod credential_files;
mod options;
mod runtime;
mod status;
mod store;

pub use client::{
    ATTACHMENT_CHUNK_BYTES, Answer, Attachment, AttachmentKey, AttachmentUpload, ChangeCursor, ChangeFeed,
    ConflictPage, DeferredReads, Device, EntryPage, ListOptions, MAX_ATTACHMENT_BYTES, RecordPage, create_key,
    list_figures,
};
pub use options::{DEFAULT_STORAGE_CAP_BYTES, DeviceOptions, MIN_STORAGE_CAP_BYTES, OpenError};
pub use pallas_codec::cipher::DataKey;
pub use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
pub use pallas_device_core::{
    AttachmentStatus, ClientError, ConcurrentEdit, Consistency, DeviceValue, PeerChange, PendingUpload, RecordView,
    RelayStatus, Source, SubscriptionStatus, WriteFilter, WriteState, WriteSummary,
};
pub use pallas_net::{Credential, DeviceNetworkOptions, PeerOptions};
pub use pallas_status::finding::{Finding, Level, Message};
pub use pallas_status::language::{Catalogues, Language};
pub use pallas_status::page::{PageContext, render_staff_card};
pub use pallas_wire::client_message::{ReadRefusal, RestoreProgress};
pub use pallas_wire::index::{IndexCondition, IndexDefinition, TextMatching};
pub use pallas_wire::query::{ChangeFilter, Conflict, Page, QueryError, Selection, SortOrder};
pub use pallas_wire::totals::{Aggregation, GroupTotals};
pub use pallas_wire::write::{Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Receipt};
pub use status::{ConnectionState, NetworkStatus, PowerNeeds, Status, StorageStatus};

//! Secondary indexes and subscriptions.

use pallas_device::{
    Aggregation, Answer, AttachmentStatus, Consistency, GroupTotals, IndexCondition, Selection, Source, TextMatching,
    WriteId, WritePosition,
};

use crate::device::Device;
use crate::error::Result;
use crate::reads::{ListOptions, RecordPage, convert_options};

#[uniffi::remote(Enum)]
enum TextMatching {
    Folded,
    Words,
    Exact,
}

#[derive(uniffi::Record)]
pub struct IndexDefinition {
    collection: String,
    field: String,
    text: TextMatching,
    /// The index sorts by `field`, and then by each of these.
    #[uniffi(default = [])]
    later_fields: Vec<String>,
}

/// The operands of `Equal` and `Range` are JSON text. That of `Prefix` is plain text. On an index of several
/// fields, an operand may be an array with the values of the first ones.
#[uniffi::remote(Enum)]
enum IndexCondition {
    Equal(String),
    Prefix(String),
    Range { min: Option<String>, max: Option<String> },
}

#[uniffi::remote(Record)]
struct Aggregation {
    #[uniffi(default = None)]
    group_by: Option<String>,
    #[uniffi(default = [])]
    sum_fields: Vec<String>,
}

/// `key` is JSON text, and each of `sums` an exact decimal.
#[uniffi::remote(Record)]
struct GroupTotals {
    key: String,
    record_count: u64,
    sums: Vec<String>,
    non_numeric_count: u64,
}

#[derive(uniffi::Record)]
pub struct TotalsAnswer {
    groups: Vec<GroupTotals>,
    source: Source,
    position: WritePosition,
    /// False if the totals may lack records, because the device has no copy of them.
    is_complete: bool,
}

#[uniffi::remote(Enum)]
enum Selection {
    Prefix { collection: String, prefix: String },
    Index { name: String, condition: IndexCondition },
}

#[uniffi::remote(Record)]
struct AttachmentStatus {
    max_bytes: u64,
    stored_count: u64,
    stored_bytes: u64,
    is_complete: bool,
}

#[derive(uniffi::Record)]
pub struct SubscriptionStatus {
    name: String,
    selection: Selection,
    /// The device holds every selected record as of this position. Absent during the first load.
    position: Option<WritePosition>,
    /// The time since the subscription last had every saved write. Absent during the first load, and if it is unknown.
    age_ms: Option<u64>,
    failure: Option<String>,
    /// Absent unless the subscription holds attachments.
    attachments: Option<AttachmentStatus>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Declares or replaces an index for the whole site.
    pub async fn define_index(&self, name: String, definition: IndexDefinition) -> Result<WriteId> {
        let fields = [vec![definition.field], definition.later_fields].concat();
        let definition = pallas_device::IndexDefinition::from_fields(&definition.collection, &fields, definition.text);
        Ok(self.0.define_index(&name, &definition).await?)
    }

    pub async fn drop_index(&self, name: String) -> Result<WriteId> {
        Ok(self.0.drop_index(&name).await?)
    }

    /// Lists the indexes as records: the id is the name, and the value is the definition.
    #[uniffi::method(default(options = None))]
    pub async fn list_indexes(&self, options: Option<ListOptions>) -> Result<RecordPage> {
        Ok(self.0.list_indexes(convert_options(options)).await?.into())
    }

    /// Lists the records whose indexed field satisfies `condition`, ordered by that field and then by id.
    #[uniffi::method(default(options = None))]
    pub async fn query_index(
        &self,
        name: String,
        condition: IndexCondition,
        options: Option<ListOptions>,
    ) -> Result<RecordPage> {
        Ok(self.0.query_index(&name, condition, convert_options(options)).await?.into())
    }

    /// Counts and sums the records whose indexed field satisfies `condition`, by group.
    #[uniffi::method(default(consistency = None, subscription = None))]
    pub async fn compute_totals(
        &self,
        name: String,
        condition: IndexCondition,
        aggregation: Aggregation,
        consistency: Option<Consistency>,
        subscription: Option<String>,
    ) -> Result<TotalsAnswer> {
        let Answer { value: groups, source, position, is_complete, .. } =
            self.0.compute_totals(&name, condition, aggregation, consistency.unwrap_or_default(), subscription).await?;
        Ok(TotalsAnswer { groups, source, position, is_complete })
    }

    /// Keeps the records of `selection` on the device, across restarts and rebuilds, and their newest attachments up to
    /// `attachment_bytes` in all.
    #[uniffi::method(default(attachment_bytes = 0))]
    pub async fn subscribe(&self, name: String, selection: Selection, attachment_bytes: u64) -> Result<()> {
        Ok(self.0.subscribe_with_attachments(&name, selection, attachment_bytes).await?)
    }

    pub async fn unsubscribe(&self, name: String) -> Result<()> {
        Ok(self.0.unsubscribe(&name).await?)
    }

    pub async fn list_subscriptions(&self) -> Result<Vec<SubscriptionStatus>> {
        let convert_status =
            |pallas_device::SubscriptionStatus { name, selection, position, age, error, attachments }| {
                let age_ms = age.map(|age| age.as_millis() as u64);
                SubscriptionStatus {
                    name,
                    selection,
                    position,
                    age_ms,
                    failure: error.map(|error| error.to_string()),
                    attachments,
                }
            };
        Ok(self.0.list_subscriptions().await?.into_iter().map(convert_status).collect())
    }
}

//! Secondary indexes and subscriptions.

use pallas_codec::entry::{Operation, WriteId};
use pallas_device_core::{ClientError, Consistency, Read, ReadValue, SubscriptionStatus};
use pallas_model::index::validate_aggregation;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::index::{IndexCondition, IndexCursor, IndexDefinition};
use pallas_wire::query::{Query, QueryError, Selection};
use pallas_wire::totals::{Aggregation, GroupTotals, TotalsQuery};
use pallas_wire::write::Change;

use super::reads::report_unexpected_answer;
use super::{Answer, Device, ListOptions, RecordPage, create_key};
use crate::runtime::Engine;

impl Device {
    /// Declares or replaces an index for the whole site. The definition is a write like any other.
    pub async fn define_index(&self, name: &str, definition: &IndexDefinition) -> Result<WriteId, ClientError> {
        if definition.has_several_fields() {
            self.require_format_level_5("an index on several fields").await?;
        }
        let value = serde_json::to_vec(definition).expect("an index definition has only strings");
        self.submit_write(vec![Change::new(create_key(INDEX_COLLECTION, name), Operation::Put, value)], None).await
    }

    pub async fn drop_index(&self, name: &str) -> Result<WriteId, ClientError> {
        self.submit_write(vec![Change::new(create_key(INDEX_COLLECTION, name), Operation::Delete, "")], None).await
    }

    /// Lists the indexes as records: the id is the name, and the value is the JSON form of [`IndexDefinition`].
    pub async fn list_indexes(&self, options: ListOptions) -> Result<Answer<RecordPage>, ClientError> {
        self.list(INDEX_COLLECTION, "", options).await
    }

    /// Lists the records whose indexed field satisfies `condition`, ordered by that field and then by id.
    pub async fn query_index(
        &self,
        name: &str,
        condition: IndexCondition,
        options: ListOptions,
    ) -> Result<Answer<RecordPage>, ClientError> {
        let after = options.after.as_deref().map(str::parse::<IndexCursor>).transpose().map_err(QueryError::from)?;
        self.read_records(
            Query::Index { name: name.into(), condition, after, limit: options.limit, order: options.order },
            options,
        )
        .await
    }

    /// Counts and sums the records whose indexed field satisfies `condition`, by group, from one state.
    ///
    /// `consistency` and `subscription` act as in [`ListOptions`]. A server answers once it has this device's earlier writes.
    pub async fn compute_totals(
        &self,
        name: &str,
        condition: IndexCondition,
        aggregation: Aggregation,
        consistency: Consistency,
        subscription: Option<String>,
    ) -> Result<Answer<Vec<GroupTotals>>, ClientError> {
        validate_aggregation(&aggregation)?;
        let query = Query::Totals(TotalsQuery { name: name.into(), condition, aggregation }.into());
        let answer = self.run_read(Read { subscription, ..Read::new(query, consistency) }).await?;
        self.record_shown_position(answer.cursor, None);
        answer.try_map(|value| match value {
            ReadValue::Totals(groups) => Ok(groups),
            _ => Err(report_unexpected_answer()),
        })
    }

    /// Keeps the records of `selection` on the device, across restarts and rebuilds. Repeating a call changes nothing.
    pub async fn subscribe(&self, name: &str, selection: Selection) -> Result<(), ClientError> {
        self.subscribe_with_attachments(name, selection, 0).await
    }

    /// As [`Self::subscribe`], and also keeps the newest attachments of those records, up to `attachment_bytes` in all.
    pub async fn subscribe_with_attachments(
        &self,
        name: &str,
        selection: Selection,
        attachment_bytes: u64,
    ) -> Result<(), ClientError> {
        self.set_subscription(name.to_owned(), Some(selection), attachment_bytes).await
    }

    pub async fn unsubscribe(&self, name: &str) -> Result<(), ClientError> {
        self.set_subscription(name.to_owned(), None, 0).await
    }

    pub async fn list_subscriptions(&self) -> Result<Vec<SubscriptionStatus>, ClientError> {
        self.call_engine(|engine| Ok(engine.machine.list_subscriptions())).await
    }

    /// Fails if the site is known to have a lower level. A new site's is unset until after its devices are online.
    pub(super) async fn require_format_level_5(&self, feature: &str) -> Result<(), ClientError> {
        let list_levels = |engine: &mut Engine| {
            let acceptor = engine.machine.acceptor();
            Ok([acceptor.find_format_level(), acceptor.get_server_release().map(Release::get_format_level)])
        };
        let mut levels = self.call_engine(list_levels).await?.into_iter().flatten();
        if levels.any(|level| level != FormatLevel::UNSET && level < FormatLevel::V0_5) {
            let message = format!("{feature} needs format level 5; run `pallas site upgrade`");
            return Err(ClientError::InvalidRequest(message));
        }
        Ok(())
    }

    async fn set_subscription(
        &self,
        name: String,
        selection: Option<Selection>,
        attachment_bytes: u64,
    ) -> Result<(), ClientError> {
        self.call_engine(move |engine| {
            engine.machine.set_subscription(&mut engine.store, &name, selection, attachment_bytes)
        })
        .await
    }
}

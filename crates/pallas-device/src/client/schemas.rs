//! The JSON Schemas of collections.

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{Operation, WriteId};
use pallas_device_core::ClientError;
use pallas_model::record::validate_collection;
use pallas_model::schema::RecordSchema;
use pallas_wire::collection::SCHEMA_COLLECTION;
use pallas_wire::write::Change;

use super::writes::refuse_reserved_collection;
use super::{Device, create_key};

impl Device {
    /// Declares or replaces the JSON Schema of `collection` for the whole site. Each device that has received it refuses
    /// the writes that break it. Records and accepted writes stay as they are.
    pub async fn define_schema(&self, collection: &str, schema: impl Into<Bytes>) -> Result<WriteId, ClientError> {
        let schema = schema.into();
        validate_collection(collection)?;
        refuse_reserved_collection(collection)?;
        RecordSchema::compile(&schema).map_err(|error| ClientError::InvalidRequest(error.to_string()))?;
        self.require_format_level_5("a schema").await?;
        self.submit_write(vec![Change::new(create_key(SCHEMA_COLLECTION, collection), Operation::Put, schema)], None)
            .await
    }

    pub async fn drop_schema(&self, collection: &str) -> Result<WriteId, ClientError> {
        self.submit_write(vec![Change::new(create_key(SCHEMA_COLLECTION, collection), Operation::Delete, "")], None)
            .await
    }

    /// Returns the schemas that this device applies, by collection. It needs no server.
    pub async fn list_schemas(&self) -> Result<BTreeMap<String, Bytes>, ClientError> {
        self.call_engine(|engine| Ok(engine.machine.list_schemas(&engine.store)?)).await
    }
}

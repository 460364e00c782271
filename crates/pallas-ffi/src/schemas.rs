//! The JSON Schemas of collections.

use std::collections::HashMap;

use pallas_device::WriteId;

use crate::device::Device;
use crate::error::Result;
use crate::scalars::JsonText;

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Declares or replaces the JSON Schema of `collection` for the whole site.
    pub async fn define_schema(&self, collection: String, schema: JsonText) -> Result<WriteId> {
        Ok(self.0.define_schema(&collection, schema).await?)
    }

    pub async fn drop_schema(&self, collection: String) -> Result<WriteId> {
        Ok(self.0.drop_schema(&collection).await?)
    }

    /// Returns the schemas that this device applies, by collection.
    pub async fn list_schemas(&self) -> Result<HashMap<String, JsonText>> {
        Ok(self.0.list_schemas().await?.into_iter().collect())
    }
}

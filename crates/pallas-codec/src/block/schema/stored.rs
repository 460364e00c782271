//! The stored form of a schema: the steps that built it.

use serde::{Deserialize, Serialize};

use super::{COLUMNS_PER_FIELD, ColumnKey, PathId, Role, Schema};
use crate::block::columns::CellWriter;
use crate::block::text::field::{FieldKind, PLACEHOLDER_SIZE};
use crate::compression::Compressed;

const MAX_SERIALIZED_SIZE: usize = 256 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Addition {
    Collection(String),
    Member(PathId, Vec<u8>),
    Child(PathId, Role),
    Field(PathId, u8, [u8; PLACEHOLDER_SIZE]),
}

#[derive(Serialize, Deserialize)]
pub struct StoredSchema(Compressed<Vec<Addition>>);

impl StoredSchema {
    pub fn encode(schema: &Schema) -> Self {
        Self(Compressed::new(&schema.additions))
    }

    /// Returns the frozen schema, and the name and path of each collection.
    pub fn decode(&self) -> Option<(Schema, Vec<(String, PathId)>)> {
        let cells = &mut CellWriter::default();
        let (mut schema, mut collections) = (Schema::new(cells), Vec::new());
        for addition in self.0.decode(MAX_SERIALIZED_SIZE)? {
            if let Addition::Member(path, _) | Addition::Child(path, _) | Addition::Field(path, ..) = addition {
                schema.paths.get(path.to_index())?;
            }
            match addition {
                Addition::Collection(name) => collections.push((name.clone(), schema.add_collection(cells, &name))),
                Addition::Member(parent, key) => _ = schema.add_member(cells, parent, key.first().and(Some(&key))?),
                Addition::Child(parent, role) => _ = schema.add_child(cells, parent, role),
                Addition::Field(path, slot, placeholder) => {
                    schema.get_or_add_field(path, slot.into(), FieldKind::from_placeholder(placeholder)?);
                }
            }
        }
        schema.additions = Vec::new();
        let spare_keys = [&b"numbers"[..], b"identifiers"].map(|name| ColumnKey::default().derive_child(name));
        schema.spare_fields = Some(spare_keys.map(|key| schema.allocate_columns(key, COLUMNS_PER_FIELD)));
        Some((schema, collections))
    }
}

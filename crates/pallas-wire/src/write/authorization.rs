//! What the server decides about a write at its admission, and how a batch stores that.

use std::collections::BTreeSet;

use pallas_codec::entry::Outcome;
use serde::{Deserialize, Serialize};

use crate::compatibility::FormatLevel;
use crate::content::ContentReference;
use crate::envelope::WriteContext;
use crate::erasure::BranchPosition;

/// The inputs of a write's outcome that neither the write nor the log has. The default restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredAuthorization", into = "StoredAuthorization")]
pub struct Authorization {
    pub permission: Permission,
    pub rules: Rules,
    /// The outcome of a write that has no effect, whatever the state of its records.
    pub rejection: Option<Outcome>,
    /// Whether another store has the same tag. The author is then only the write's producer (rule W7).
    pub is_tag_shared: bool,
    /// The changes of a salvaged write that had the outcome `overwrote` in its branch. They keep it if the write takes
    /// effect.
    pub overwriting_indexes: BTreeSet<u32>,
}

/// The part of the author's role that only the log can check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Permission {
    #[default]
    Unrestricted,
    /// The write may resolve only conflicts of these collections.
    ResolvesWithin(BTreeSet<String>),
}

/// The release whose rules decide the outcome of a write (rule W6). Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Only a `put` overwrites, only integers are incremented, and neither a record's size nor a resolution is checked.
    V0_1,
    /// An author is a device name. The server's own writes use these rules, which every format level has.
    #[default]
    V0_2,
    /// A part of an upload is a conflict unless the log has all earlier parts.
    V0_3,
    /// An author is a store.
    V0_4,
    /// The evaluator also uses the write's [`WriteContext`].
    V0_5,
}

impl Authorization {
    /// Returns the authorization of a write that is logged with `outcome`, and has no effect.
    pub fn create_rejection(outcome: Outcome) -> Self {
        Self { rejection: Some(outcome), ..Self::default() }
    }

    pub fn with_rules(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }

    /// Selects the newest rules that every server of a site of `format_level` can evaluate (rule W6).
    pub fn upgrade_rules(self, format_level: FormatLevel) -> Self {
        if self.rejection.is_some() || format_level < FormatLevel::V0_4 {
            return self;
        }
        Self { rules: if format_level < FormatLevel::V0_5 { Rules::V0_4 } else { Rules::V0_5 }, ..self }
    }

    /// Returns the closest authorization that format level 4 can store.
    pub(super) fn convert_to_level_4(&self) -> Self {
        StoredAuthorization::create_level_4(self).into()
    }
}

/// The encoding of an [`Authorization`] with the context of its write. Each format level has appended variants.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum StoredAuthorization {
    // The first two variants are encoded like the flag of batch format 1.
    PermittedByLegacyRules,
    Refused,
    Permitted,
    PermittedWithin(BTreeSet<String>),
    // Format level 3.
    Erased,
    PermittedIfContiguous,
    // Format level 4.
    PermittedForStore {
        resolvable_collections: Option<BTreeSet<String>>,
        is_tag_shared: bool,
    },
    Salvaged {
        overwriting_indexes: BTreeSet<u32>,
    },
    // Format level 5.
    /// The short form of nearly all writes: [`Rules::V0_5`], and [`WriteContext::new`] of this marker.
    Ordinary(BranchPosition),
    Full {
        permission: Permission,
        rules: Rules,
        rejection: Option<Outcome>,
        is_tag_shared: bool,
        overwriting_indexes: BTreeSet<u32>,
        context: Option<WriteContext>,
    },
    /// For a write whose content is in a stripe.
    WithContent(ContentReference, Box<StoredAuthorization>),
}

impl StoredAuthorization {
    /// Returns the oldest variant that decodes to `authorization` and `context`.
    pub fn new(authorization: &Authorization, context: Option<&WriteContext>) -> Self {
        let short_form = match context.and_then(|context| context.known_marker) {
            Some(marker) => Self::Ordinary(marker),
            None => Self::create_level_4(authorization),
        };
        let decoded = short_form.clone().into_parts();
        if (&decoded.0, decoded.1.as_ref()) == (authorization, context) {
            return short_form;
        }
        let Authorization { permission, rules, rejection, is_tag_shared, overwriting_indexes } = authorization.clone();
        Self::Full { permission, rules, rejection, is_tag_shared, overwriting_indexes, context: context.cloned() }
    }

    fn create_level_4(authorization: &Authorization) -> Self {
        let Authorization { permission, rules, rejection, is_tag_shared, overwriting_indexes } = authorization.clone();
        let resolvable_collections = match permission {
            Permission::Unrestricted => None,
            Permission::ResolvesWithin(collections) => Some(collections),
        };
        match (rejection, rules) {
            (Some(Outcome::Refused), _) => Self::Refused,
            (Some(Outcome::Erased), _) => Self::Erased,
            _ if !overwriting_indexes.is_empty() => Self::Salvaged { overwriting_indexes },
            (_, Rules::V0_1) => Self::PermittedByLegacyRules,
            (_, Rules::V0_2) => resolvable_collections.map_or(Self::Permitted, Self::PermittedWithin),
            (_, Rules::V0_3) => Self::PermittedIfContiguous,
            (_, Rules::V0_4 | Rules::V0_5) => Self::PermittedForStore { resolvable_collections, is_tag_shared },
        }
    }

    pub fn into_parts(self) -> (Authorization, Option<WriteContext>) {
        let authorization = match self {
            Self::PermittedByLegacyRules => Authorization::with_rules(Rules::V0_1),
            Self::Refused => Authorization::create_rejection(Outcome::Refused),
            Self::Permitted => Authorization::default(),
            Self::PermittedWithin(collections) => {
                Authorization { permission: Permission::ResolvesWithin(collections), ..Authorization::default() }
            }
            Self::Erased => Authorization::create_rejection(Outcome::Erased),
            Self::PermittedIfContiguous => Authorization::with_rules(Rules::V0_3),
            Self::PermittedForStore { resolvable_collections, is_tag_shared } => Authorization {
                permission: resolvable_collections.map_or(Permission::Unrestricted, Permission::ResolvesWithin),
                is_tag_shared,
                ..Authorization::with_rules(Rules::V0_4)
            },
            Self::Salvaged { overwriting_indexes } => {
                Authorization { overwriting_indexes, ..Authorization::with_rules(Rules::V0_4) }
            }
            Self::WithContent(_, stored) => return stored.into_parts(),
            Self::Ordinary(marker) => return (Authorization::with_rules(Rules::V0_5), Some(WriteContext::new(marker))),
            Self::Full { permission, rules, rejection, is_tag_shared, overwriting_indexes, context } => {
                return (Authorization { permission, rules, rejection, is_tag_shared, overwriting_indexes }, context);
            }
        };
        (authorization, None)
    }
}

impl From<Authorization> for StoredAuthorization {
    fn from(authorization: Authorization) -> Self {
        Self::new(&authorization, None)
    }
}

impl From<StoredAuthorization> for Authorization {
    fn from(stored: StoredAuthorization) -> Self {
        stored.into_parts().0
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
    use pallas_codec::hash::Hash;

    use super::*;
    use crate::collection::CHUNK_COLLECTION;
    use crate::stripe::{FragmentLocation, HolderId, Stripe, StripeContent};
    use crate::write::{AdmittedWrite, Change, UNMATCHED_VERSION, Write};

    const MARKER: BranchPosition = BranchPosition { branch: 0x0201, position: WritePosition(9) };

    fn create_write(authorization: Authorization, context: Option<WriteContext>) -> AdmittedWrite {
        let id = WriteId { producer: ProducerId([1; 12]), sequence: 2 };
        let changes = vec![Change::new(RecordKey::default(), Operation::Delete, "")];
        let write = Write { id, previous_producer_write: None, time_ms: 0, changes };
        AdmittedWrite { write, device: "".into(), authorization, context, content: None }
    }

    #[test]
    fn each_variant_keeps_its_encoding() {
        let permission = || Permission::ResolvesWithin(["a".into()].into());
        let [level_4, level_5] = [Rules::V0_4, Rules::V0_5].map(Authorization::with_rules);
        let context =
            WriteContext { branch: 3, seen_attachments: [WritePosition(4)].into(), ..WriteContext::new(MARKER) };
        for (expected, authorization, context) in [
            ("00", Authorization::with_rules(Rules::V0_1), None),
            ("01", Authorization::create_rejection(Outcome::Refused), None),
            ("02", Authorization::default(), None),
            ("03010161", Authorization { permission: permission(), ..Authorization::default() }, None),
            ("04", Authorization::create_rejection(Outcome::Erased), None),
            ("05", Authorization::with_rules(Rules::V0_3), None),
            ("060101016101", Authorization { permission: permission(), is_tag_shared: true, ..level_4.clone() }, None),
            ("070107", Authorization { overwriting_indexes: [7].into(), ..level_4 }, None),
            ("08010902", level_5.clone(), Some(WriteContext::new(MARKER))),
            ("0900040000000103010109020001040000", level_5, Some(context)),
            ("0900010102000000", Authorization::create_rejection(Outcome::Conflict), None),
        ] {
            let admitted = create_write(authorization, context);
            let prefix = postcard::to_stdvec(&(&admitted.write, &admitted.device)).unwrap();
            let encoded = postcard::to_stdvec(&admitted).unwrap();
            assert_eq!(hex::encode(&encoded), hex::encode(prefix) + expected);
            assert_eq!(postcard::from_bytes(&encoded), Ok(admitted));
        }
    }

    #[test]
    fn a_write_with_content_keeps_its_encoding_and_stores_no_value() {
        let locations = vec![FragmentLocation { holder: HolderId([3; 8]), index: 4 }];
        let stripe =
            Arc::new(Stripe::new(StripeContent { outline_size: 0, hash: Hash([1; 32]), size: 2 }, 5, locations));
        let mut admitted = create_write(Authorization::default(), None);
        admitted.content = Some(ContentReference { stripe, chunk_count: 6, chunk_bytes: 7 });
        let key = RecordKey { collection: CHUNK_COLLECTION.into(), id: "patients\0upload/0".into() };
        admitted.write.changes = vec![Change::new(key, Operation::Put, vec![0; 5000])];

        let encoded = postcard::to_stdvec(&admitted).unwrap();

        admitted.write.changes[0].value.clear();
        let prefix = hex::encode(postcard::to_stdvec(&(&admitted.write, &admitted.device)).unwrap());
        assert_eq!(hex::encode(&encoded), format!("{prefix}0a{}020501{}04060702", "01".repeat(32), "03".repeat(8)));
        assert_eq!(postcard::from_bytes(&encoded), Ok(admitted));
    }

    #[test]
    fn format_level_4_stores_a_rejection_as_a_failing_precondition() {
        let authorization = Authorization { rules: Rules::V0_5, ..Authorization::create_rejection(Outcome::Conflict) };
        let mut admitted = create_write(authorization, Some(WriteContext::new(MARKER)));
        let mut expected = create_write(Authorization::with_rules(Rules::V0_4), None);
        expected.write.changes[0].if_version = Some(UNMATCHED_VERSION);

        admitted.restrict_to_level(FormatLevel::V0_4);

        assert_eq!(admitted, expected);
    }
}

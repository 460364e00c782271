//! The facts about devices that the server keeps in the log, as records of reserved collections.

use std::sync::Arc;

use pallas_codec::entry::{Operation, RecordKey};
use pallas_codec::signing::PublicKey;
use serde::{Deserialize, Serialize};

use crate::collection::ENROLMENT_COLLECTION;
use crate::untagged_producers::UntaggedProducers;
use crate::write::Change;

const SALVAGED_PREFIX: &str = "salvaged/";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SystemRecord {
    Enrolment(Enrolment),
    /// Follows each [`Self::Enrolment`] below format level 5. A server of 0.4 finds a used invitation by this write's id.
    UsedInvitation(Enrolment),
    UntaggedProducers {
        device: Arc<str>,
        list: UntaggedProducers,
    },
}

/// The first use of an invitation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enrolment {
    pub invitation: PublicKey,
    pub device_key: PublicKey,
    /// The key of the device's store, which links the invitations of one device (rule I2).
    pub member_key: PublicKey,
    pub name: Arc<str>,
    /// Whether this repeats an enrolment of another branch, and overrides the one that took its invitation meanwhile.
    pub is_salvaged: bool,
}

#[derive(Serialize, Deserialize)]
struct EnrolmentValue {
    /// Omitted if it is the device key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    member_key: Option<String>,
    name: Arc<str>,
}

impl SystemRecord {
    pub fn create_change(&self) -> Change {
        let (key, value) = match self {
            Self::Enrolment(enrolment) => {
                let member_key =
                    (enrolment.member_key != enrolment.device_key).then(|| enrolment.member_key.to_string());
                let value = EnrolmentValue { member_key, name: enrolment.name.clone() };
                (enrolment.create_key(&[enrolment.invitation, enrolment.device_key]), serde_json::to_vec(&value))
            }
            Self::UsedInvitation(enrolment) => {
                let value = EnrolmentValue { member_key: None, name: enrolment.name.clone() };
                (enrolment.create_key(&[enrolment.invitation]), serde_json::to_vec(&value))
            }
            Self::UntaggedProducers { device, list } => {
                (UntaggedProducers::create_key(list.store_tag, device), serde_json::to_vec(list))
            }
        };
        Change::new(key, Operation::Put, value.expect("JSON supports every field of a system record"))
    }
}

impl Enrolment {
    /// Returns the enrolment in the record of [`ENROLMENT_COLLECTION`] with this `id` and `value`, if it has one.
    pub fn parse(id: &str, value: &[u8]) -> Option<Self> {
        let parse_key = |text: &str| hex::FromHex::from_hex(text).ok().map(PublicKey);
        let (invitation, device_key) = id.trim_start_matches(SALVAGED_PREFIX).split_once('/')?;
        let (invitation, device_key) = (parse_key(invitation)?, parse_key(device_key)?);
        let EnrolmentValue { member_key, name } = serde_json::from_slice(value).ok()?;
        let member_key = member_key.as_deref().and_then(parse_key).unwrap_or(device_key);
        Some(Self { invitation, device_key, member_key, name, is_salvaged: id.starts_with(SALVAGED_PREFIX) })
    }

    pub fn get_id_prefix(&self) -> &'static str {
        if self.is_salvaged { SALVAGED_PREFIX } else { "" }
    }

    fn create_key(&self, keys: &[PublicKey]) -> RecordKey {
        let id = self.get_id_prefix().to_owned() + &Vec::from_iter(keys.iter().map(PublicKey::to_string)).join("/");
        RecordKey { collection: ENROLMENT_COLLECTION.into(), id }
    }
}

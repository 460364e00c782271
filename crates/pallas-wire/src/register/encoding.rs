//! The encoding of a register value. Its format level selects the shape, so that every carrier of a value has both.

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::versioned::{DecodeError, Format};
use serde::de::{self, DeserializeOwned, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::RegisterValue;

const FIELD_COUNT: usize = 7;

/// A part of the register value that only servers read, such as a setting of the site.
pub trait Section: Serialize + DeserializeOwned {
    /// No two sections have the same key.
    const KEY: u32;
    const FORMAT: Format;
}

/// What a value has above format level 5. Devices store each section undecoded, so a new one needs no newer voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sections(BTreeMap<u32, Bytes>);

impl Sections {
    pub fn get<S: Section>(&self) -> Result<Option<S>, DecodeError> {
        self.0.get(&S::KEY).map(|encoded| S::FORMAT.decode(encoded)).transpose()
    }

    pub fn insert<S: Section>(&mut self, section: &S) {
        self.0.insert(S::KEY, S::FORMAT.encode(section).into());
    }
}

impl Serialize for RegisterValue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { membership, epoch_history, extents, archive, loss_reports, branches, sections } = self;
        let has_sections = membership.format_level.has_sections();
        debug_assert!(has_sections || sections.0.is_empty(), "sections need a format level above 5");
        let mut fields = serializer.serialize_tuple(FIELD_COUNT - usize::from(!has_sections))?;
        fields.serialize_element(membership)?;
        fields.serialize_element(epoch_history)?;
        fields.serialize_element(extents)?;
        fields.serialize_element(archive)?;
        fields.serialize_element(loss_reports)?;
        fields.serialize_element(branches)?;
        if has_sections {
            fields.serialize_element(sections)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for RegisterValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(FIELD_COUNT, ValueVisitor)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = RegisterValue;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a register value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<RegisterValue, A::Error> {
        let mut value = RegisterValue {
            membership: read_field(&mut fields)?,
            epoch_history: read_field(&mut fields)?,
            extents: read_field(&mut fields)?,
            archive: read_field(&mut fields)?,
            loss_reports: read_field(&mut fields)?,
            branches: read_field(&mut fields)?,
            sections: Sections::default(),
        };
        if value.membership.format_level.has_sections() {
            value.sections = read_field(&mut fields)?;
        }
        Ok(value)
    }
}

fn read_field<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("the register value lacks a field"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compatibility::FormatLevel;
    use crate::register::Membership;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Setting(u8);

    impl Section for Setting {
        const KEY: u32 = 100;
        const FORMAT: Format = Format::new("a setting", 1);
    }

    fn create_value(format_level: FormatLevel) -> RegisterValue {
        let (genesis, version, voter_sets, revocations) = Default::default();
        RegisterValue::from_genesis(Membership { genesis, version, voter_sets, revocations, format_level })
    }

    #[test]
    fn a_value_of_level_5_has_the_fields_of_level_4() {
        let get_length = |level| postcard::to_stdvec(&create_value(level)).unwrap().len();
        assert_eq!(get_length(FormatLevel::V0_5), get_length(FormatLevel::V0_4));
    }

    #[test]
    fn a_value_of_level_6_appends_its_sections_to_the_fields_of_level_4() {
        let mut value = create_value(FormatLevel(6));
        value.sections.insert(&Setting(7));

        let encoded = postcard::to_stdvec(&value).unwrap();

        // One section, its key, its length, its version and its content.
        let field_bytes = postcard::to_stdvec(&create_value(FormatLevel::V0_4)).unwrap().len();
        assert_eq!(encoded[field_bytes..], [1, 100, 2, 1, 7]);
        let decoded: RegisterValue = postcard::from_bytes(&encoded).unwrap();
        assert_eq!(decoded.sections.get(), Ok(Some(Setting(7))));
        assert_eq!(decoded, value);
    }
}

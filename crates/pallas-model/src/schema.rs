//! Checks writes against the JSON Schema of their collection. Only the accepting device does, so no outcome depends on it.

use std::collections::HashSet;

use boon::{Compiler, ErrorKind, InstanceToken, SchemaIndex, Schemas, SchemeUrlLoader, ValidationError};
use bytes::Bytes;
use pallas_codec::entry::Operation;
use serde_json::Value;

use crate::panic_guard::catch_panic;
use crate::record::{Decimal, apply_operation, apply_operations};

pub const MAX_SCHEMA_BYTES: usize = 64 << 10;
/// The limit after each `$ref` is replaced by its target. It bounds the work for each value of a record.
const MAX_EXPANDED_SUBSCHEMAS: usize = 10_000;
const MAX_EXPANDED_DEPTH: usize = 128;
const MAX_REASON_CHARS: usize = 300;
const SCHEMA_URL: &str = "pallas:///schema";

/// Whether their subschemas apply depends on other members of the object.
const CONDITIONAL_KEYWORDS: [&str; 5] = ["then", "else", "dependentSchemas", "dependencies", "unevaluatedProperties"];
/// In the location of a subschema, a name follows each of these.
const NAMING_KEYWORDS: [&str; 4] = ["properties", "patternProperties", "$defs", "definitions"];
/// The values of these are no subschemas, or apply only through a `$ref`.
const INERT_KEYWORDS: [&str; 6] = ["const", "enum", "default", "examples", "$defs", "definitions"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the JSON Schema is invalid: {0}")]
pub struct InvalidSchema(String);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    /// Member names and array indexes, joined by dots. Empty for the whole record.
    pub member: String,
    pub reason: String,
    /// The offending value, unless it is an object.
    value: Option<Value>,
}

pub struct RecordSchema {
    schemas: Schemas,
    index: SchemaIndex,
}

impl std::fmt::Debug for RecordSchema {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("RecordSchema").finish_non_exhaustive()
    }
}

/// The value that the schema has rejected.
struct Instance<'a> {
    value: &'a Value,
    /// Set if `value` is this edit of an empty object, and stands for the same edit of any record.
    edit: Option<(Operation, &'a Value)>,
}

impl RecordSchema {
    /// A `$ref` can name only a part of `json` that does not lead back to it.
    pub fn compile(json: &[u8]) -> Result<Self, InvalidSchema> {
        if json.len() > MAX_SCHEMA_BYTES {
            return Err(InvalidSchema(format!("it has {} bytes; the limit is {MAX_SCHEMA_BYTES}", json.len())));
        }
        let document = serde_json::from_slice(json).map_err(|error| InvalidSchema(error.to_string()))?;
        count_subschemas(&document, &document, 0, &mut 0).map_err(InvalidSchema)?;
        let compile_document = || {
            let (mut compiler, mut schemas) = (Compiler::new(), Schemas::new());
            // The default loader reads files.
            compiler.use_loader(Box::new(SchemeUrlLoader::new()));
            compiler.enable_format_assertions();
            let report_error = |error| InvalidSchema(format!("{error:#}").replace(SCHEMA_URL, ""));
            compiler.add_resource(SCHEMA_URL, document).map_err(report_error)?;
            Ok(Self { index: compiler.compile(SCHEMA_URL, &mut schemas).map_err(report_error)?, schemas })
        };
        catch_panic(compile_document).unwrap_or_else(|| Err(InvalidSchema("the validator cannot compile it".into())))
    }

    /// Checks the result of the `changes` of one record in one write. `current` is `None` unless the device has the record.
    ///
    /// Edits may keep the violations that the record already has. Without the record, they fail only if they would on any.
    pub fn check_changes(&self, current: Option<&Bytes>, changes: &[(Operation, &Bytes)]) -> Result<(), Violation> {
        let is_replacement = |(operation, _): &(_, _)| matches!(operation, Operation::Put | Operation::Delete);
        let (old_violations, changes) = match changes.iter().rposition(is_replacement) {
            Some(start) => (Some(Vec::new()), &changes[start..]),
            None => (current.and_then(|record| self.list_violations(record, None).ok()), changes),
        };
        let violations = match (old_violations, apply_operations(current, changes.iter().copied())) {
            (Some(_), Ok(None)) => Vec::new(),
            (Some(old_violations), Ok(Some(record))) => {
                let old_violations = HashSet::<_>::from_iter(old_violations);
                let mut violations = self.list_violations(&record, None)?;
                violations.retain(|violation| !old_violations.contains(violation));
                violations
            }
            _ => self.list_certain_violations(changes)?,
        };
        violations.into_iter().next().map_or(Ok(()), Err)
    }

    /// Returns the violations that `changes` cause whatever their record has.
    fn list_certain_violations(&self, changes: &[(Operation, &Bytes)]) -> Result<Vec<Violation>, Violation> {
        let (empty_record, mut violations) = (Bytes::from_static(b"{}"), Vec::new());
        for &(operation, value) in changes {
            let Ok(Some(record)) = apply_operation(Some(&empty_record), operation, value) else { continue };
            let edit = parse_record(value)?;
            // This change repairs what an earlier one has left in the same member.
            violations
                .retain(|Violation { member, .. }| edit.get(member.split('.').next().unwrap_or_default()).is_none());
            violations.extend(self.list_violations(&record, Some((operation, &edit)))?);
        }
        Ok(violations)
    }

    /// Fails if the validator cannot take `record`.
    fn list_violations(&self, record: &[u8], edit: Option<(Operation, &Value)>) -> Result<Vec<Violation>, Violation> {
        let (value, mut violations) = (&parse_record(record)?, Vec::new());
        let validate_value = || {
            if let Err(error) = self.schemas.validate(value, self.index) {
                Instance { value, edit }.collect_violations(&error, &mut violations);
            }
        };
        catch_panic(validate_value).ok_or_else(|| report_unchecked_record("the validator has failed"))?;
        Ok(violations)
    }
}

/// Adds the subschemas of `schema` to `count`. The validator remembers no result, so its time is exponential in the depth of a
/// record if references form a cycle, and in the size of the schema if they multiply.
fn count_subschemas(root: &Value, schema: &Value, depth: usize, count: &mut usize) -> Result<(), String> {
    let keywords = match schema {
        Value::Array(items) => return items.iter().try_for_each(|item| count_subschemas(root, item, depth, count)),
        Value::Object(keywords) => keywords,
        _ => return Ok(()),
    };
    *count += 1;
    if *count > MAX_EXPANDED_SUBSCHEMAS || depth > MAX_EXPANDED_DEPTH {
        return Err(format!(
            "it is recursive, or its references expand to over {MAX_EXPANDED_SUBSCHEMAS} subschemas or {MAX_EXPANDED_DEPTH} levels"
        ));
    }
    let mut count_child = |child| count_subschemas(root, child, depth + 1, count);
    keywords.iter().try_for_each(|(keyword, value)| match (keyword.as_str(), value) {
        (keyword, _) if INERT_KEYWORDS.contains(&keyword) => Ok(()),
        ("$ref", Value::String(reference)) => {
            let target = reference.strip_prefix('#').and_then(|pointer| root.pointer(pointer));
            count_child(
                target.ok_or_else(|| {
                    format!("$ref {reference:?} is no pointer to one of its parts, such as #/$defs/NAME")
                })?,
            )
        }
        ("$dynamicRef" | "$recursiveRef", _) => Err(format!("{keyword} is not supported")),
        ("$id" | "id", Value::String(_)) if depth > 0 => Err(format!("{keyword} is supported only at the top level")),
        ("properties" | "patternProperties" | "dependentSchemas" | "dependencies", Value::Object(named)) => {
            named.values().try_for_each(&mut count_child)
        }
        _ => count_child(value),
    })
}

fn parse_record(json: &[u8]) -> Result<Value, Violation> {
    serde_json::from_slice(json).map_err(report_unchecked_record)
}

fn report_unchecked_record(cause: impl std::fmt::Display) -> Violation {
    Violation { member: String::new(), reason: format!("the record cannot be checked: {cause}"), value: None }
}

impl Instance<'_> {
    fn collect_violations(&self, error: &ValidationError<'_, '_>, violations: &mut Vec<Violation>) {
        if is_rounding_error(error) || self.edit.is_some() && is_conditional(error.schema_url) {
            return;
        }
        let (tokens, pointer) = (&error.instance_location.tokens, error.instance_location.to_string());
        let value = self.value.pointer(&pointer);
        let mut add_violation = |name: Option<&str>, reason: String| {
            let names = tokens.iter().map(|token| match token {
                InstanceToken::Prop(name) => name.to_string(),
                InstanceToken::Item(index) => index.to_string(),
            });
            let member = Vec::from_iter(names.chain(name.map(String::from))).join(".");
            let value = name.map_or(value, |name| value?.get(name)).filter(|value| !value.is_object()).cloned();
            violations.push(Violation { member, reason: reason.chars().take(MAX_REASON_CHARS).collect(), value });
        };
        // An object merges with the record's, unless it is in an array. An increment adds to the record's number.
        let is_in_array = tokens.iter().any(|token| matches!(token, InstanceToken::Item(_)));
        let partial_edit = self.edit.filter(|(operation, _)| {
            *operation == Operation::Increment || value.is_some_and(Value::is_object) && !is_in_array
        });
        match &error.kind {
            ErrorKind::Group | ErrorKind::Schema { .. } | ErrorKind::Reference { .. } | ErrorKind::AllOf => {
                error.causes.iter().for_each(|cause| self.collect_violations(cause, violations))
            }
            ErrorKind::Required { want: names } => {
                let is_removed = |name: &&&str| {
                    partial_edit.is_none_or(|(_, edit)| {
                        edit.pointer(&pointer).and_then(|object| object.get(name)).is_some_and(Value::is_null)
                    })
                };
                names.iter().filter(is_removed).for_each(|name| add_violation(Some(name), "it is required".into()))
            }
            ErrorKind::AdditionalProperties { got: names } => {
                names.iter().for_each(|name| add_violation(Some(name), "it is not allowed".into()))
            }
            ErrorKind::FalseSchema => add_violation(None, "it is not allowed".into()),
            ErrorKind::PropertyName { prop: name } => add_violation(Some(name), "its name is not allowed".into()),
            kind @ ErrorKind::Type { .. } => add_violation(None, kind.to_string()),
            _ if partial_edit.is_some() => {}
            ErrorKind::DependentRequired { prop: other, missing } | ErrorKind::Dependency { prop: other, missing } => {
                missing.iter().for_each(|name| add_violation(Some(name), format!("it is required beside {other:?}")))
            }
            kind => add_violation(None, kind.to_string()),
        }
    }
}

/// Returns whether `error` exists only because the validator divides doubles, which makes 19.99 no multiple of 0.01.
fn is_rounding_error(error: &ValidationError<'_, '_>) -> bool {
    match &error.kind {
        ErrorKind::MultipleOf { got: number, want: divisor } => {
            let [number, divisor] = [&**number, divisor].map(|number| Decimal::parse(number.to_string().as_bytes()));
            number.zip(divisor).is_some_and(|(number, divisor)| number.is_multiple_of(divisor))
        }
        ErrorKind::Group | ErrorKind::Reference { .. } | ErrorKind::AllOf => {
            !error.causes.is_empty() && error.causes.iter().all(is_rounding_error)
        }
        ErrorKind::AnyOf | ErrorKind::OneOf(None) => error.causes.iter().any(is_rounding_error),
        _ => false,
    }
}

fn is_conditional(schema_url: &str) -> bool {
    let mut segments = schema_url.split_once('#').map_or("", |(_, pointer)| pointer).split('/');
    while let Some(segment) = segments.next() {
        if CONDITIONAL_KEYWORDS.contains(&segment) {
            return true;
        }
        if NAMING_KEYWORDS.contains(&segment) {
            segments.next();
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use Operation::{Delete, Increment, Patch, Put};
    use serde_json::json;

    use super::*;

    fn find_refused_member(current: Option<Value>, changes: &[(Operation, Value)]) -> Option<String> {
        let schema = json!({
            "required": ["name"],
            "additionalProperties": false,
            "properties": {
                "name": {"type": "string"},
                "born": {"format": "date"},
                "stock": {"type": "integer", "minimum": 0},
                "price": {"anyOf": [{"multipleOf": 0.01, "type": "number"}, {"type": "string"}]},
                "doses": {"items": {"$ref": "#/$defs/dose"}},
                "then": {"$ref": "#/$defs/dose"},
            },
            "if": {"required": ["born"]},
            "else": {"properties": {"name": {"maxLength": 3}}},
            "$defs": {"dose": {"required": ["mg"], "properties": {"mg": {"type": "number"}}}},
        });
        let schema = RecordSchema::compile(schema.to_string().as_bytes()).unwrap();
        let values = Vec::from_iter(changes.iter().map(|(_, value)| Bytes::from(value.to_string())));
        let changes = Vec::from_iter(changes.iter().map(|(operation, _)| *operation).zip(&values));
        schema
            .check_changes(current.map(|value| value.to_string().into()).as_ref(), &changes)
            .err()
            .map(|error| error.member)
    }

    #[test]
    fn a_put_must_be_valid_and_a_violation_names_its_member() {
        for (value, expected) in [
            (json!({"name": "A", "price": 19.99, "born": "2024-02-29"}), None),
            (json!({"name": "A", "price": 19.999}), Some("price")),
            (json!({"name": "A", "born": "2023-02-29"}), Some("born")),
            (json!({"name": "A", "doses": [{"mg": 1}, {}]}), Some("doses.1.mg")),
            (json!({"name": "A", "nmae": "B"}), Some("nmae")),
            (json!({"name": "Amina"}), Some("name")),
            (json!({}), Some("name")),
        ] {
            assert_eq!(find_refused_member(Some(value.clone()), &[(Put, value)]).as_deref(), expected);
        }
    }

    #[test]
    fn an_edit_of_an_unknown_record_fails_only_if_it_would_on_any() {
        for (changes, expected) in [
            (vec![(Patch, json!({"name": "Amina", "then": {}, "stock": null}))], None),
            (vec![(Patch, json!({"name": null}))], Some("name")),
            (vec![(Patch, json!({"then": {"mg": null}}))], Some("then.mg")),
            (vec![(Patch, json!({"then": {"mg": "5"}}))], Some("then.mg")),
            (vec![(Patch, json!({"doses": [{}]}))], Some("doses.0.mg")),
            (vec![(Patch, json!({"stock": -1}))], Some("stock")),
            (vec![(Patch, json!({"stock": -1})), (Increment, json!({"stock": 1}))], None),
            (vec![(Increment, json!({"stock": -1}))], None),
            (vec![(Increment, json!({"stock": 0.5}))], Some("stock")),
            (vec![(Increment, json!({"stokc": 1}))], Some("stokc")),
            (vec![(Put, json!({"stock": 1})), (Patch, json!({"name": "A"}))], None),
            (vec![(Put, json!({"name": "A"})), (Increment, json!({"stock": -1}))], Some("stock")),
            (vec![(Put, json!({})), (Delete, Value::Null)], None),
        ] {
            assert_eq!(find_refused_member(None, &changes).as_deref(), expected, "{changes:?}");
        }
    }

    #[test]
    fn an_edit_may_keep_an_older_violation_and_add_none() {
        let check_patch = |patch| find_refused_member(Some(json!({"stock": "many"})), &[(Patch, patch)]);
        assert_eq!(check_patch(json!({"price": 1})), None);
        assert_eq!(check_patch(json!({"stock": "few"})).as_deref(), Some("stock"));
    }

    #[test]
    fn a_schema_whose_check_can_take_exponential_time_is_refused() {
        let create_level = |index: usize| {
            let next = json!({"$ref": format!("#/$defs/{}", index + 1)});
            (index.to_string(), if index < 20 { json!({"allOf": [next, next]}) } else { json!({}) })
        };
        for schema in [
            json!({"$ref": "#"}),
            json!({"properties": {"default": {"items": {"$ref": "#"}}}}),
            json!({"$ref": "#/$defs/0", "$defs": serde_json::Map::from_iter((0..=20).map(create_level))}),
        ] {
            let error = RecordSchema::compile(schema.to_string().as_bytes()).unwrap_err();
            assert!(error.0.contains("recursive"), "{error}");
        }
        let with_data = json!({"$id": "https://example.org/card", "properties": {"id": {"default": {"$ref": "#"}}}});
        assert!(RecordSchema::compile(with_data.to_string().as_bytes()).is_ok());
    }

    #[test]
    fn a_schema_loads_no_other_document() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "{}").unwrap();
        let url = format!("file://{}", file.path().display());
        for schema in [json!({"$ref": url}), json!({"$schema": url}), json!({"$ref": "other.json"}), json!({"type": 5})]
        {
            assert!(RecordSchema::compile(schema.to_string().as_bytes()).is_err(), "{schema}");
        }
        assert!(RecordSchema::compile(br#"{"$schema": "http://json-schema.org/draft-07/schema#"}"#).is_ok());
    }
}

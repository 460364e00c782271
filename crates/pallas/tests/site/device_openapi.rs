//! The device's HTTP API against the OpenAPI description that it serves.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value};

/// Makes each object schema refuse members that it does not describe.
fn close_object_schemas(description: &mut Value) {
    for schema in description["components"]["schemas"].as_object_mut().unwrap().values_mut() {
        if schema["properties"].is_object() {
            schema["additionalProperties"] = false.into();
        }
    }
}

/// A client that knows only the description.
struct DescribedClient<'a> {
    device: &'a Node,
    description: Value,
    called_operations: BTreeSet<&'static str>,
}

impl DescribedClient<'_> {
    /// Yields each operation's path, method and description.
    fn list_operations(&self) -> impl Iterator<Item = (&String, &String, &Value)> {
        self.description["paths"].as_object().unwrap().iter().flat_map(|(path, item)| {
            let methods = item.as_object().unwrap().iter().filter(|(method, _)| *method != "parameters");
            methods.map(move |(method, operation)| (path, method, operation))
        })
    }

    fn resolve_reference<'a>(&'a self, value: &'a Value) -> &'a Value {
        value["$ref"].as_str().map_or(value, |reference| self.description.pointer(&reference[1..]).unwrap())
    }

    fn assert_valid(&self, content: &Value, value: &Value) {
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource("urn:openapi", self.description.clone()).unwrap();
        let location = format!("urn:openapi{}", content["application/json"]["schema"]["$ref"].as_str().unwrap());
        let schema = compiler.compile(&location, &mut schemas).unwrap();
        schemas.validate(value, schema).unwrap_or_else(|error| panic!("{value}: {error:#}"));
    }

    /// Calls an operation with `arguments`, in which `body` is the request's body, and validates both directions.
    #[track_caller]
    fn call_operation(&mut self, name: &'static str, mut arguments: Value, expected_code: u16) -> Value {
        self.called_operations.insert(name);
        let (path, method, operation) =
            self.list_operations().find(|(.., operation)| operation["operationId"] == name).unwrap();
        let arguments = arguments.as_object_mut().unwrap();
        let body = arguments.remove("body").unwrap_or_default();
        if body.is_object() {
            self.assert_valid(&operation["requestBody"]["content"], &body);
        }
        let declared = [&self.description["paths"][path]["parameters"], &operation["parameters"]];
        let (mut url, mut headers) = (format!("{path}?"), reqwest::header::HeaderMap::new());
        for parameter in
            declared.iter().filter_map(|list| list.as_array()).flatten().map(|value| self.resolve_reference(value))
        {
            let name = parameter["name"].as_str().unwrap();
            let value = arguments.remove(name).map(|value| value.to_string().replace('"', ""));
            match (parameter["in"].as_str().unwrap(), value) {
                ("path", value) => url = url.replace(&format!("{{{name}}}"), value.as_deref().unwrap_or("a")),
                ("query", Some(value)) => url += &format!("{name}={value}&"),
                (_, value) => headers.extend(value.map(|value| (Some(name.parse().unwrap()), value.parse().unwrap()))),
            }
        }
        assert!(arguments.is_empty(), "{name} does not declare {arguments:?}");

        let response = wait_for_value(name, || {
            let request = self.device.build_request(&method.to_uppercase(), &url).headers(headers.clone());
            let response = if body.is_null() { request } else { request.json(&body) }.send().unwrap();
            (response.status() != 503).then_some(response)
        });
        assert_eq!(response.status(), expected_code, "{method} {url}: {:?}", response.text());
        let described =
            operation["responses"].get(expected_code.to_string()).unwrap_or(&operation["responses"]["default"]);
        let content = &self.resolve_reference(described)["content"];
        let content_type = response.headers()["content-type"].to_str().unwrap();
        assert!(content.get(content_type).or(content.get("*/*")).is_some(), "{name} answered with {content_type}");
        if content["application/json"].is_null() {
            return Value::Null;
        }
        let value = response.json().unwrap();
        self.assert_valid(content, &value);
        value
    }
}

#[test]
fn every_operation_behaves_as_described() {
    let (_site, _primary, devices) = Site::start(7);
    let text = devices[0].build_request("GET", "/v1/openapi.yaml").send().unwrap().text().unwrap();
    let description = serde_norway::from_str(&text).unwrap();
    let mut client = DescribedClient { device: &devices[0], description, called_operations: BTreeSet::new() };
    close_object_schemas(&mut client.description);

    let write_id = client.call_operation(
        "putRecord",
        json!({"body": {"n": 1}, "if_version": 0, "Idempotency-Key": "k"}),
        202,
    )["write_id"]
        .take();
    let upload_id = client.call_operation("beginUpload", json!({}), 200)["upload_id"].take();
    let batch = json!({"writes": [{"collection": "a", "id": "missing", "op": "patch", "value": {}}]});
    let calls = [
        ("getWrite", json!({"write_id": write_id, "wait": "saved", "timeout_ms": 100_000}), 200),
        ("patchRecord", json!({"body": {"text": "é"}, "read_version": 1}), 202),
        ("incrementRecord", json!({"body": {"n": 2}}), 202),
        ("deleteRecord", json!({"id": "missing"}), 202),
        ("putAttachment", json!({"name": "b", "body": "bytes", "background": true}), 202),
        ("putAttachment", json!({"body": "bytes"}), 202),
        ("listUploads", json!({}), 200),
        ("listPlaceholders", json!({}), 200),
        ("cancelUpload", json!({}), 404),
        ("continueUpload", json!({"upload_id": upload_id, "more": true}), 200),
        ("continueUpload", json!({"upload_id": upload_id, "offset": 0, "body": "bytes"}), 202),
        ("getUpload", json!({"upload_id": upload_id}), 200),
        ("defineIndex", json!({"body": {"collection": "a", "field": "n", "text": "words"}}), 202),
        ("writeBatch", json!({"body": batch, "wait": "saved", "timeout_ms": 100_000}), 200),
        ("listWrites", json!({"state": "rejected"}), 200),
        ("getRecord", json!({"consistency": "confirmed"}), 200),
        ("getRecord", json!({"id": "missing"}), 404),
        ("getRecord", json!({"consistency": "other"}), 400),
        ("listRecords", json!({"prefix": "a", "limit": 1, "consistency": "stale"}), 200),
        ("listRecords", json!({"subscription": "missing"}), 404),
        ("listHistory", json!({"after": 1, "limit": 1}), 200),
        ("listChanges", json!({}), 200),
        ("streamChanges", json!({"collection": "a", "Last-Event-ID": 1}), 200),
        ("listConflicts", json!({}), 200),
        ("resolveConflict", json!({"position": 1}), 202),
        ("listAttachments", json!({}), 200),
        ("listAttachments", json!({"consistency": "confirmed"}), 200),
        ("getAttachment", json!({"Range": "bytes=1-", "If-Range": "Thu, 01 Jan 1970 00:00:00 GMT"}), 200),
        ("getAttachment", json!({"Range": "bytes=1-"}), 206),
        ("getAttachment", json!({"Range": "bytes=99-"}), 416),
        ("deleteAttachment", json!({}), 202),
        ("listIndexes", json!({}), 200),
        ("queryIndex", json!({"min": 1, "max": 5, "type": "number"}), 200),
        ("queryIndex", json!({"equal": "a", "prefix": "a"}), 400),
        ("computeTotals", json!({"min": 1, "type": "json", "group_by": "text", "sum": "n,text"}), 200),
        ("subscribe", json!({"body": {"index": "a", "min": 1}}), 200),
        ("getSubscription", json!({}), 200),
        ("listSubscriptions", json!({}), 200),
        ("unsubscribe", json!({}), 200),
        ("defineSchema", json!({"body": {"required": ["n"]}}), 202),
        ("putRecord", json!({"body": {}}), 400),
        ("listSchemas", json!({}), 200),
        ("dropSchema", json!({}), 202),
        ("dropIndex", json!({}), 202),
        ("getStatus", json!({}), 200),
        ("listFindings", json!({}), 200),
        ("streamStatus", json!({}), 200),
        ("updateHost", json!({"body": {"suspended": true}}), 200),
        ("deleteRecord", json!({}), 202),
        ("listWrites", json!({}), 200),
    ];
    for (name, arguments, expected_code) in calls {
        client.call_operation(name, arguments, expected_code);
    }
    let described_operations =
        client.list_operations().map(|(.., operation)| operation["operationId"].as_str().unwrap());
    assert_eq!(client.called_operations, described_operations.collect());
}

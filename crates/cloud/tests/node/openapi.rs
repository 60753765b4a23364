//! `docs/openapi.yaml` against a node: the same routes, the same answers, the same need for keys.

use std::collections::BTreeSet;

use cellsync_cloud::ImportPart;
use cellsync_protocol::Digest;
use serde_json::{Value, json};

use crate::rig::*;

/// In the order that lets each request succeed.
const METHODS: [&str; 5] = ["put", "post", "get", "patch", "delete"];

fn document() -> Value {
    serde_saphyr::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap()
}

/// Checks a JSON body against the response or request body that `described` is or refers to.
fn check(document: &Value, described: &Value, content_type: &str, body: &[u8], line: &str) {
    let reference = described["$ref"].as_str().and_then(|to| document.pointer(&to[1..]));
    let content = &reference.unwrap_or(described)["content"][content_type];
    assert!(content.is_object(), "{line}: {content_type} is not described");
    if content_type == "application/json" {
        let schema = json!({"allOf": [content["schema"]], "components": document["components"]});
        let body = serde_json::from_slice(body).unwrap();
        jsonschema::validate(&schema, &body).unwrap_or_else(|fault| panic!("{line}: {fault}"));
    }
}

#[test]
fn the_openapi_document_has_the_routers_paths() {
    // A router can't list its routes, so they are read from its tables.
    let tables = [
        include_str!("../../src/http/routes/admin.rs"),
        include_str!("../../src/http/routes/bulk.rs"),
        include_str!("../../src/http/routes/files.rs"),
    ];
    let paths = tables.iter().flat_map(|table| table.split('"').skip(1));
    let routed: BTreeSet<String> = paths
        .filter(|text| text.starts_with('/') && !text.starts_with("/sync/"))
        .map(|path| path.split('?').next().unwrap().replace('*', ""))
        .collect();
    assert_eq!(routed, document()["paths"].as_object().unwrap().keys().cloned().collect());
}

#[tokio::test(start_paused = true)]
async fn every_operation_answers_as_described_and_only_to_its_keys() {
    let (node, document) = (Cluster::lone().await, document());
    node.upsert("north", &["a"]).await;
    node.hold("south").await;
    node.hold("spare").await;
    Tablet::enroll(&node, "t", "north").await.capture(&node, 1).await;
    let reader = node.ok("POST /v1/keys", json!({"role": "read_only"})).await;
    let reader = node.with_key(reader["key"].as_str().unwrap());
    let reviewer = node.ok("POST /v1/keys", json!({"role": "reviewer"})).await;
    let reviewer = node.with_key(reviewer["key"].as_str().unwrap());
    let spare_key = node.ok("POST /v1/keys", json!({"role": "admin"})).await;
    let file = node.ok("POST /v1/regions/north/files", json!("a photo")).await;
    let mut part = ImportPart::new();
    part.push("imported", "", &vector("imported"));
    let part = part.finish();
    let staged = node.send_bytes("POST /v1/regions/north/parts", part.clone()).await;
    let staged: Value = serde_json::from_slice(staged.body()).unwrap();

    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template
            .replace("{region}", "north")
            .replace("{id}", "a")
            .replace("{name}", "t")
            .replace("{file}", file["name"].as_str().unwrap())
            .replace("{key_id}", spare_key["id"].as_str().unwrap())
            .replace("{digest}", &Digest::of(&part).to_string());
        for method in METHODS {
            let line = format!("{} {path}", method.to_uppercase());
            let line = line.replace("DELETE /v1/regions/north", "DELETE /v1/regions/spare");
            let Some(operation) = operations.get(method) else {
                assert_eq!(node.send_bytes(&line, ()).await.status(), 405, "{line}");
                continue;
            };
            let described = &operation["requestBody"];
            let body = match described["content"]["application/json"].get("example") {
                Some(example) => example.to_string().into(),
                None if path.contains("/import") => {
                    json!({"parts": [staged["part"]]}).to_string().into()
                }
                None if path.ends_with("parts") => part.clone(),
                None => Vec::new(),
            };
            if body.starts_with(b"{") {
                check(&document, described, "application/json", &body, &line);
            }
            let security = operation.get("security").unwrap_or(&document["security"]);
            let statuses = match security[0]["key"][0].as_str() {
                Some("admin") => [401, 403, 403, 200],
                Some("reviewer") => [401, 403, 200, 200],
                Some(_) => [401, 200, 200, 200],
                None => [200; 4],
            };
            if path.starts_with("/v1/") {
                let misspelt = node.send_bytes(&format!("{line}?limt=1"), body.clone()).await;
                assert_eq!(misspelt.status(), 400, "{line}");
            }
            if described["content"]["application/json"].is_object() {
                assert_eq!(node.send_bytes(&line, ()).await.status(), 400, "{line} with no body");
            }
            for (asker, status) in
                [&node.with_key("wrong"), &reader, &reviewer, &node].into_iter().zip(statuses)
            {
                let answer = asker.send_bytes(&line, body.clone()).await;
                assert_eq!(answer.status(), status, "{line}: {:?}", answer.body());
                let described =
                    &operation["responses"][if status == 200 { "200" } else { "default" }];
                let content_type = answer.headers()["content-type"].to_str().unwrap();
                check(
                    &document,
                    described,
                    content_type.split(';').next().unwrap(),
                    answer.body(),
                    &line,
                );
            }
        }
    }
}

#[test]
fn the_openapi_document_names_each_code_of_a_503() {
    use cellsync_protocol::v2::codes::RESTORE_NEEDED;

    let described = document()["components"]["responses"]["Error"].to_string();
    for code in ["unavailable", cellsync_store::CONTENDED, RESTORE_NEEDED] {
        assert!(described.contains(&format!("`{code}`")), "{code}");
    }
}

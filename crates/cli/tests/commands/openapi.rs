//! `docs/openapi-device.yaml` against a tablet: the same routes, fields, answers and need for a key.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::{KEY, Site, request};

fn document() -> Value {
    serde_saphyr::from_str(include_str!("../../../../docs/openapi-device.yaml")).unwrap()
}

fn resolve<'a>(document: &'a Value, part: &'a Value) -> &'a Value {
    part["$ref"].as_str().map_or(part, |to| document.pointer(&to[1..]).unwrap())
}

/// The schema of a request's or a response's body.
fn schema(document: &Value, body: &Value) -> Value {
    let schema = &resolve(document, body)["content"]["application/json"]["schema"];
    let mut schema = resolve(document, schema).clone();
    schema["components"] = document["components"].clone();
    schema
}

fn names(object: &Value) -> BTreeSet<&str> {
    object.as_object().unwrap().keys().map(String::as_str).collect()
}

#[test]
fn the_openapi_document_has_the_routers_paths() {
    // A router can't list its routes, so they are read from its table.
    let table = include_str!("../../../local/src/routes.rs").replace("{*", "{");
    let routed: BTreeSet<_> =
        table.split('"').skip(1).filter(|text| text.starts_with('/')).collect();
    assert_eq!(routed, names(&document()["paths"]));
}

#[test]
fn every_operation_answers_as_described() {
    let (site, document) = (Site::with_cloud(), document());
    site.cloud().call("PUT /v1/collection", json!({"dim": 2}));
    let tablet = site.tablet("t", &site.run("enroll tablet-1 --region north"), "");
    site.write("north.jsonl", r#"{"id": "valve", "vector": [1, 0]}"#);
    site.run("import --region north north.jsonl");
    site.run("bundle --region north north.bundle");
    let ask = |route: &str, key, body: &Value| {
        request(&tablet.url, route, key, body.to_string()).unwrap()
    };

    // The paths are in order, so the add comes before the calls that find its record.
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{id}", "tablet-1%2Fphoto-17");
        // A request with no example has the body `null`, so that is the file which was saved.
        let path = path.replace("{name}", &cellsync::FileName::of(b"null").to_string());
        for method in ["get", "post", "put", "delete"] {
            let route = format!("{} {path}", method.to_uppercase());
            let Some(operation) = operations.get(method) else {
                assert_eq!(ask(&route, KEY, &json!({})).0, 405, "{route}");
                continue;
            };
            let example = &operation["requestBody"]["content"]["application/json"]["example"];
            if !example.is_null() {
                let schema = schema(&document, &operation["requestBody"]);
                jsonschema::validate(&schema, example).unwrap();
                // Refusing an unknown field, the server lists those that it knows.
                let refusal = ask(&route, KEY, &json!({"unknown": 1})).1.to_string();
                let known: BTreeSet<_> = refusal.split('`').skip(3).step_by(2).collect();
                assert_eq!(known, names(&schema["properties"]), "{route}");
            }
            let without_key = if operation["security"] == json!([]) { 200 } else { 401 };
            for (key, expected) in [("wrong", without_key), (KEY, 200)] {
                let (status, answer) = ask(&route, key, example);
                assert_eq!(status, expected, "{route}: {answer}");
                assert_ne!(answer["hits"], json!([]), "a hit's fields must be checked too");
                let body = &operation["responses"][if status == 200 { "200" } else { "default" }];
                jsonschema::validate(&schema(&document, body), &answer)
                    .unwrap_or_else(|fault| panic!("{route}: {fault}"));
            }
        }
    }
}

//! `cellsync search` and `cellsync count`, and what the two APIs refuse of such requests.

use std::fs::File;

use serde_json::{Value, json};

use crate::harness::{Server, Site, succeeds};

/// A cloud and a tablet with six records on a line, two for each asset.
fn site_with_assets() -> (Site, Server) {
    let site = Site::with_cloud();
    let record = |n: u32| {
        let payload = json!({"asset": format!("ARR-761{}", n / 2), "kind": n.min(1)});
        json!({"id": n.to_string(), "vector": [4, n], "payload": payload})
    };
    let records = Vec::from_iter((0..6).map(record));
    site.cloud().call("POST /v1/regions/north/changes", json!({"upsert": records}));
    let tablet = site.tablet("t", &site.run("enroll t --region north"), "");
    tablet.sync();
    (site, tablet)
}

#[test]
fn the_search_and_count_commands_print_the_answers() {
    let (site, tablet) = site_with_assets();
    let run = |line: String| serde_json::from_str::<Value>(&site.run(&line)).unwrap();
    let ids = |found: &Value| {
        Vec::from_iter(found["hits"].as_array().unwrap().iter().map(|hit| hit["id"].clone()))
    };
    for place in ["--region north".into(), format!("--device {}", tablet.url)] {
        let filtered = run(format!(r#"search {place} --vector [1,0] -k 2 --filter {{"kind":1}}"#));
        assert_eq!(ids(&filtered), ["1", "2"]);
        let by_code = run(format!("search {place} --text arr7612 --vector [1,0] -k 3"));
        assert_eq!(ids(&by_code), ["4", "5", "0"]);
        let similar = format!("search {place} --like 0 --group-by asset -k 2");
        let first = run(similar.clone());
        let second = run(format!("{similar} --after {}", first["next"].as_str().unwrap()));
        assert_eq!([ids(&first), ids(&second)].concat(), ["1", "2", "4"]);
        site.write("cursor", format!("{}\n", first["next"].as_str().unwrap()));
        let cursor = File::open(site.path("cursor")).unwrap();
        let piped = succeeds(site.command(&format!("{similar} --after -")).stdin(cursor));
        assert_eq!(ids(&serde_json::from_str(&piped).unwrap()), ids(&second));
        site.refuses(&format!("search {place} --like 9"), &["no record \"9\""]);
        site.refuses(&format!("search {place}"), &["needs vector"]);
    }
    let counted = run(format!("count --device {} --by kind", tablet.url));
    assert_eq!(counted["count"], 6);
    assert_eq!(counted["groups"], json!([{"value": 1, "count": 5}, {"value": 0, "count": 1}]));
}

#[test]
fn the_search_command_covers_the_named_regions_or_else_all() {
    let site = Site::with_cloud();
    for (n, region) in ["north", "east", "south"].into_iter().enumerate() {
        let changes = json!({"upsert": [{"id": "pole", "vector": [2, n]}]});
        site.cloud().call(&format!("POST /v1/regions/{region}/changes"), changes);
    }
    let regions = |line: &str| {
        let found: Value = serde_json::from_str(&site.run(line)).unwrap();
        Vec::from_iter(found["hits"].as_array().unwrap().iter().map(|hit| hit["region"].clone()))
    };
    assert_eq!(regions("search --vector [1,0]"), ["north", "east", "south"]);
    assert_eq!(regions("search --vector [1,0] --region south --region east"), ["east", "south"]);
    assert_eq!(regions("search --like pole --like-region south"), ["east", "north"]);
    site.refuses("search --text leak", &["within one region"]);
}

#[test]
fn a_bad_search_or_count_is_refused_with_its_cause() {
    let (site, tablet) = site_with_assets();
    for (server, route) in
        [(&tablet, "POST /v1/search"), (site.cloud(), "POST /v1/regions/north/search")]
    {
        let next = server.call(route, json!({"vector": [1, 0], "k": 1}))["next"].take();
        let cases = [
            (json!({"vector": [1, 0], "like": {"id": "1"}}), 400, "vector or like, not both"),
            (json!({"k": 3}), 400, "needs vector"),
            (json!({"text": " ?! "}), 400, "text has no letter"),
            (json!({"text": "a ".repeat(50_000)}), 400, "text has 100000 bytes"),
            (json!({"like": "1"}), 400, "like"),
            (json!({"like": {"id": "1", "region": "south"}}), 400, "region"),
            (json!({"like": {"id": "9"}}), 404, "no record"),
            (json!({"vector": [0, 1], "after": next}), 400, "another query"),
            (json!({"vector": [1, 0], "after": "é"}), 400, "not a cursor"),
            (json!({"vector": [1, 0], "group_by": ""}), 400, "group_by"),
            (json!({"vector": [1, 0], "group_by": ["asset"]}), 400, "group_by"),
        ];
        for (body, status, cause) in cases {
            server.refuses(route, body, status, &[cause]);
        }
    }
    for (body, cause) in [(json!({"by": ""}), "by"), (json!({"region": "south"}), "south")] {
        tablet.refuses("POST /v1/count", body, 400, &[cause]);
    }
}

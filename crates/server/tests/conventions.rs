//! The conventions that both APIs share, without a socket.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use cellsync_host::Host;
use cellsync_server::{
    ApiError, Key, MAX_RECORDS, Payload, Vector, parse, parse_search, read_body,
};
use futures::StreamExt;
use proptest::prelude::*;
use serde::Deserialize;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Changes {
    #[serde(default)]
    upsert: Vec<Record>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    id: String,
    vector: Vector,
    #[serde(default)]
    payload: Payload,
}

fn refusal(body: &str) -> String {
    let error = parse::<Changes>(body.as_bytes()).unwrap_err();
    assert_eq!(error.status, StatusCode::BAD_REQUEST);
    error.message
}

#[test]
fn a_bad_value_names_its_record_and_cause() {
    let causes = [
        ("NaN", "NaN is not a finite number"),
        ("Infinity", "Infinity is not a finite number"),
        ("-Infinity", "Infinity is not a finite number"),
        ("null", "null"),
        ("1e39", "out of range"),
        ("\"1\"", "string"),
    ];
    for (value, cause) in causes {
        let good = r#"{"id": "a", "vector": [1, 2]}"#;
        let bad = format!("{{\"vector\": [1,\n {value}], \"id\": \"NaN \\\"b\"}}");
        let message = refusal(&format!(r#"{{"upsert": [{good}, {bad}]}}"#));
        assert!(message.starts_with(r#"upsert[1].vector[1] (id "NaN \"b"): "#), "{message}");
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn a_body_that_is_not_the_request_is_refused() {
    assert!(refusal(r#"{"upserts": []}"#).contains("unknown field `upserts`"));
    assert!(refusal(r#"{"upsert": [{"id": "a"}]}"#).contains("missing field `vector`"));
    assert!(refusal(r#"{"upsert": ["#).contains("bad JSON"));
    assert!(refusal("{} {}").contains("bad JSON"));
    assert!(refusal("[[]]").contains("must be a JSON object"));
    assert!(refusal(&format!(r#"{{"{}": 1}}"#, "x".repeat(100_000))).len() < 1000);
    assert!(parse::<Changes>(b" \n").is_err_and(|error| error.message.contains("empty")));
    assert!(cellsync_server::parse_optional::<Changes>(b"").unwrap().upsert.is_empty());
}

#[test]
fn a_payload_loses_only_white_space_and_needless_escapes() {
    let body = r#"{"id": "a", "vector": [], "payload": {"z": [1.50, 123456789012345678901234567890],
        "a b": " \" \\", "c": null}}"#;
    let Record { id, vector, payload } = parse(body.as_bytes()).unwrap();
    let compact = r#"{"z":[1.50,123456789012345678901234567890],"a b":" \" \\","c":null}"#;
    assert_eq!((&*id, vector.0.len(), &*payload.0), ("a", 0, compact));
    assert_eq!(serde_json::to_string(&payload).unwrap(), compact);
    let escaped = serde_json::from_str::<Payload>(r#"["\u65e5\u0022\\u0041", "\ud800"]"#).unwrap();
    assert_eq!(escaped.0, r#"["日\"\\u0041","\ud800"]"#);
    assert_eq!(serde_json::from_str::<Payload>("null").unwrap(), Payload::default());
}

proptest! {
    #[test]
    fn floats_survive_both_ways_and_by_way_of_float64(bits in prop::collection::vec(any::<u32>(), 64)) {
        let awkward = [-0.0, f32::MAX, f32::from_bits(1), 7.038531e-26, -7.038531e-26];
        let values: Vec<f32> =
            bits.into_iter().map(f32::from_bits).filter(|x| x.is_finite()).chain(awkward).collect();
        let same = |other: &[f32]| other.iter().map(|x| x.to_bits()).eq(values.iter().map(|x| x.to_bits()));

        let ours = serde_json::to_string(&Vector(values.clone())).unwrap();
        prop_assert!(same(&serde_json::from_str::<Vector>(&ours).unwrap().0));
        let doubles: Vec<f64> = serde_json::from_str(&ours).unwrap();
        prop_assert!(same(&doubles.iter().map(|&x| x as f32).collect::<Vec<_>>()));
        let doubles: Vec<f64> = values.iter().map(|&x| x.into()).collect();
        let theirs = serde_json::to_string(&doubles).unwrap();
        prop_assert!(same(&serde_json::from_str::<Vector>(&theirs).unwrap().0));
    }

    #[test]
    fn a_search_reads_the_same_by_the_quick_path_as_by_the_general(
        numbers in prop::collection::vec(
            prop_oneof![
                8 => any::<f32>().prop_map(|x| format!("{:?}", f64::from(x))),
                8 => " ?-?[0-9]\\.[0-9]{1,30}([eE][-+]?[0-9]{1,2})? ?",
                3 => "[-+0-9.eE]{0,4}|NaN|inf",
            ],
            0..4,
        ),
        before in r#"|"k": 3,|"filter": \{"vector": \[1\]\},|"region": "\\"vector",|"vector": \[1\],"#,
        after in r#"|,"k": 4|,|\]"#,
    ) {
        let body = format!(r#"{{{before} "vector" : [{}]{after}}}"#, numbers.join(","));
        let [quick, general] = [parse_search(body.as_bytes()), parse(body.as_bytes())];
        prop_assert_eq!(format!("{quick:?}"), format!("{general:?}"), "{}", body);
    }

    #[test]
    fn a_mangled_body_never_panics(at in 0..70usize, cut in 0..8usize, junk in "[\"\\\\{}\\[\\],:é\nNaI0-]{0,4}") {
        let good = r#"{"upsert": [{"id": "a", "vector": [1, NaN], "payload": {"b": "c\\"}}, {"id": 1}]}"#;
        let mangled = format!("{}{junk}{}", &good[..at], &good[at + cut..]);
        prop_assert!(parse::<Changes>(mangled.as_bytes()).is_err());
    }
}

#[tokio::test]
async fn a_body_is_limited_whether_or_not_it_declares_its_length() {
    let chunked = |chunks| {
        let chunks = std::iter::repeat_n([0u8; 10].as_slice(), chunks).map(Ok::<_, std::io::Error>);
        Body::from_stream(futures::stream::iter(chunks))
    };
    assert_eq!(read_body(chunked(10), 100).await.unwrap().len(), 100);
    assert_eq!(read_body(vec![0; 100].into(), 100).await.unwrap().len(), 100);
    for body in [chunked(11), vec![0; 101].into()] {
        assert_eq!(read_body(body, 100).await.unwrap_err().status, StatusCode::PAYLOAD_TOO_LARGE);
    }
}

#[test]
fn overload_says_when_to_retry() {
    let retry_after = |error: ApiError| error.into_response().headers().get("retry-after").cloned();
    assert_eq!(retry_after(ApiError::unavailable("")).unwrap(), "1");
    assert_eq!(retry_after(ApiError::overloaded("").retry_after(7)).unwrap(), "7");
    assert_eq!(retry_after(ApiError::invalid("")), None);
}

#[test]
fn a_generated_key_is_kept_for_its_owner_alone() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("new/admin.key");
    let key = Key::load_or_create(&Host::real(), &path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(Key::load_or_create(&Host::real(), &path).unwrap().matches(key.expose()));
    assert!(!key.matches("") && !key.matches(Key::generate(&Host::real()).expose()));
    assert!(!format!("{key:?}").contains(key.expose()));
    assert!(" ".parse::<Key>().is_err());
}

#[test]
fn a_payload_may_have_the_key_by_which_serde_json_marks_raw_text() {
    for text in [
        r#"{"$serde_json::private::RawValue":"1"}"#,
        r#"[{"$serde_json::private::RawValue":"1"},1.10]"#,
    ] {
        let body = format!(r#"{{"id": "a", "vector": [], "payload": {text}}}"#);
        let record: Record = parse(body.as_bytes()).unwrap();
        assert_eq!(serde_json::to_string(&record.payload).unwrap(), text);
    }
    assert!(serde_json::to_string(&Payload("{".into())).is_err());
}

#[test]
fn a_list_is_refused_without_making_the_items_past_its_limit() {
    #[derive(Debug, Deserialize)]
    struct Delete {
        #[serde(deserialize_with = "cellsync_server::counted")]
        ids: Vec<String>,
    }
    let delete = |rest| {
        parse::<Delete>(
            format!(r#"{{"ids": [{}{rest}]}}"#, r#""a","#.repeat(MAX_RECORDS - 1)).as_bytes(),
        )
    };
    assert_eq!(delete(r#""b""#).unwrap().ids.len(), MAX_RECORDS);
    // Numbers would get 400 if they were read as ids.
    let error = delete(r#""b", 1, 2"#).unwrap_err();
    assert!(error.status == 413 && error.message.contains("has 10002 records"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn a_body_that_trickles_is_ended_and_one_on_a_slow_link_is_not() {
    let each_ten_seconds = |bytes| {
        Body::from_stream(futures::stream::iter(0..100).then(move |_| async move {
            tokio::time::sleep(Duration::from_secs(10)).await;
            Ok::<_, std::io::Error>(vec![0; bytes])
        }))
    };
    assert_eq!(read_body(each_ten_seconds(10_000), 1 << 20).await.unwrap().len(), 1_000_000);
    assert_eq!(read_body(each_ten_seconds(10), 1 << 20).await.unwrap_err().status, 408);
}

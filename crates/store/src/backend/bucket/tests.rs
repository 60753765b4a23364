//! A store on a [`Mock`] of S3, which answers as S3's documents say that it may.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use bytes::Bytes;
use tokio::time::{Instant, sleep};

use super::mock::{Mock, header, refusal};
use super::*;
use crate::log::Floor;
use crate::store::Store;

const TIMEOUT: Duration = Duration::from_secs(30);
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

async fn open(mock: &Mock, changes: &[(&str, &str)]) -> Result<Store> {
    mock.open(mock.settings(changes, false)?, TIMEOUT).await
}

async fn write_and_read(store: &Store) -> Result<()> {
    store.put(&"name".into(), "bytes").await?;
    assert_eq!(store.get(&"name".into()).await?.unwrap(), "bytes");
    Ok(())
}

#[tokio::test]
async fn a_bucket_is_found_in_another_region_than_the_one_that_is_set() {
    // The first is the answer to a wrong host, and the second to a wrong signature.
    for (status, code) in [(301, "PermanentRedirect"), (400, "AuthorizationHeaderMalformed")] {
        let mock = Mock::start().await;
        mock.intercept(move |request| {
            let is_wrong = !header(request, "authorization").contains("/eu-north-1/");
            let named = [("x-amz-bucket-region", "eu-north-1")];
            is_wrong.then(|| (named, refusal(status, code)).into_response())
        });
        write_and_read(&open(&mock, &[("AWS_REGION", "eu-west-1")]).await.unwrap()).await.unwrap();
    }
}

#[tokio::test]
async fn a_bucket_with_object_lock_gets_a_checksum_with_each_write() {
    let mock = Mock::start().await;
    mock.intercept(|request| {
        let lacks_one =
            request.method() == Method::PUT && header(request, "x-amz-checksum-sha256").is_empty();
        lacks_one.then(|| refusal(400, "InvalidRequest"))
    });
    let store = open(&mock, &[]).await.unwrap();
    write_and_read(&store).await.unwrap();
    assert!(store.create(&"empty".into(), "").await.unwrap());
}

#[tokio::test]
async fn no_redirect_is_followed() {
    let (mock, other, calls) =
        (Mock::start().await, Mock::start().await, Arc::new(AtomicU32::new(0)));
    let store = open(&mock, &[("AWS_SESSION_TOKEN", "token")]).await.unwrap();
    let counted = calls.clone();
    other.intercept(move |_| {
        counted.fetch_add(1, Relaxed);
        None
    });
    for status in [301, 302, 303, 307, 308] {
        let location = format!("{}/bucket/live/name", other.url);
        mock.intercept(move |_| {
            Some(([("location", &*location)], refusal(status, "Moved")).into_response())
        });
        assert!(store.get(&"name".into()).await.is_err() && write_and_read(&store).await.is_err());
    }
    assert_eq!(calls.load(Relaxed), 0);
}

#[tokio::test]
async fn calls_wait_past_their_deadline_for_a_store_that_says_to_slow_down_and_count_as_failures() {
    let mock = Mock::start().await;
    let store = mock.open(mock.settings(&[], false).unwrap(), SHORT_TIMEOUT).await.unwrap();
    let (end, refusals) = (Instant::now() + 2 * SHORT_TIMEOUT, Arc::new(AtomicU32::new(0)));
    let counted = refusals.clone();
    mock.intercept(move |_| {
        (Instant::now() < end).then(|| match counted.fetch_add(1, Relaxed) % 2 {
            0 => refusal(503, "SlowDown"),
            _ => refusal(429, "TooManyRequests"),
        })
    });
    let name = "name".into();
    tokio::try_join!(store.put(&name, "bytes"), store.get(&name), store.list(&name)).unwrap();
    assert!(refusals.load(Relaxed) < 30 && mock.metrics.store_failures.get() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_outlasts_its_deadline_while_it_moves_and_not_once_it_stands_still() {
    let (mock, name) = (Mock::start().await, "blob".into());
    let store = mock.open(mock.settings(&[], false).unwrap(), 2 * SHORT_TIMEOUT).await.unwrap();
    // Far more than the sockets buffer, and twice the deadline each way.
    let blob = Bytes::from(vec![7; 64 << 20]);
    *mock.time_per_mib.lock() = SHORT_TIMEOUT / 16;
    mock.objects.lock().insert("live/blob".into(), blob.clone());
    let ((), read) = tokio::try_join!(store.put(&name, blob.clone()), store.get(&name)).unwrap();
    assert!(read.unwrap() == blob);

    *mock.time_per_mib.lock() = Duration::from_hours(1);
    let (written, read) = tokio::join!(store.put(&name, blob), store.get(&name));
    assert!(matches!((written, read), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
}

#[tokio::test]
async fn a_create_that_meets_conflicts_pauses_between_its_tries() {
    let (mock, tries) = (Mock::start().await, Arc::new(AtomicU32::new(0)));
    let store = open(&mock, &[]).await.unwrap();
    let (end, counted) = (Instant::now() + Duration::from_secs(1), tries.clone());
    mock.intercept(move |request| {
        (request.method() == Method::PUT && Instant::now() < end).then(|| {
            counted.fetch_add(1, Relaxed);
            refusal(409, "ConditionalRequestConflict")
        })
    });
    let (floor, name) = (Floor::new(store.clone(), &"log".into()), "value".into());
    let (value, ()) =
        tokio::try_join!(store.get_or_create(&name, || Ok(7)), floor.raise(5)).unwrap();
    assert_eq!((value, store.get_value(&name).await.unwrap()), (7, Some(7)));
    assert_eq!(floor.read().await.unwrap(), 5);
    assert!(tries.load(Relaxed) <= 10, "{tries:?}");
    assert_ne!(store.create_or_get(&name, "other".into()).await.unwrap(), "other");
}

#[tokio::test]
async fn listings_leave_out_folder_markers_and_litter_but_not_an_object_that_is_cut_to_nothing() {
    let (mock, root) = (Mock::start().await, Path::default());
    let store = open(&mock, &[]).await.unwrap();
    let add = |key: &str, bytes: &'static str| {
        mock.objects.lock().insert(format!("live/{key}"), bytes.into())
    };
    for marker in ["", "uploads/", "uploads/1/", "uploads_$folder$"] {
        add(marker, "");
    }
    for litter in [".DS_Store", "uploads/1/._cut", "uploads/Thumbs.db", "uploads/@eaDir/1"] {
        add(litter, "litter");
    }
    assert!(
        store.is_empty(&root).await.unwrap() && store.is_empty(&"uploads".into()).await.unwrap()
    );

    // A region may have the name of litter.
    let own = ["regions/Thumbs.db/slots/1", "uploads/1/cut"];
    own.iter().for_each(|key| drop(add(key, "")));
    let listed = store.list(&root).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|object| object.location.as_ref())), own);
    assert!(!store.is_empty(&"uploads".into()).await.unwrap());
    assert_eq!(store.get_range(&own[1].into(), 0..9).await.unwrap().unwrap(), "");
}

#[tokio::test]
async fn settings_work_with_space_around_them_and_wrong_ones_are_named() {
    let mock = Mock::start().await;
    let padded = [
        ("AWS_ENDPOINT", &*format!("{}/ ", mock.url)),
        ("AWS_ACCESS_KEY_ID", "id\n"),
        ("AWS_SESSION_TOKEN", "token\r\n"),
        ("AWS_REGION", " "),
    ];
    write_and_read(&open(&mock, &padded).await.unwrap()).await.unwrap();
    assert!(mock.settings(&padded, false).unwrap().has_expiring_keys());

    // Reading settings sends no request.
    let endpoints = ["127.0.0.1:1", "localhost:1", "ftp://127.0.0.1", "http://u:hidden@127.0.0.1"];
    let others = [
        ("AWS_ACCESS_KEY_ID", "hidden\nid"),
        ("AWS_ACCESS_KEY_ID", ""),
        ("AWS_SESSION_TOKEN", "hidden\u{7f}"),
        ("AWS_REGION", "eu west/1"),
        ("AWS_ALLOW_HTTP", ""),
    ];
    for (name, value) in endpoints.map(|url| ("AWS_ENDPOINT", url)).into_iter().chain(others) {
        let error = mock.settings(&[(name, value)], false).err().expect(value).to_string();
        assert!(error.contains(name) && !error.contains("hidden"), "{error}");
    }
}

#[tokio::test]
async fn only_an_endpoint_on_this_machine_counts_as_loopback() {
    let mock = Mock::start().await;
    let is_loopback = |url| mock.settings(&[("AWS_ENDPOINT", url)], false).unwrap().is_loopback();
    let local = ["http://127.0.0.1:1", "https://localhost", "http://[::1]:1", "http://0.0.0.0"];
    assert!(local.into_iter().all(is_loopback) && !is_loopback("https://store.example"));
}

#[tokio::test]
async fn the_machines_role_beats_keys_in_the_environment_and_its_token_is_renewed() {
    let (mock, issued) = (Mock::start().await, Arc::new(AtomicU32::new(0)));
    let count = issued.clone();
    mock.intercept(move |request| match request.uri().path() {
        "/latest/api/token" => Some("session".into_response()),
        "/latest/meta-data/iam/security-credentials/" => Some("role".into_response()),
        "/latest/meta-data/iam/security-credentials/role" => {
            let keys = serde_json::json!({
                "AccessKeyId": "from-role",
                "SecretAccessKey": "secret",
                "Token": (count.fetch_add(1, Relaxed) + 1).to_string(),
                "Expiration": "2026-01-01T00:00:00Z",
            });
            Some(keys.to_string().into_response())
        }
        _ => {
            let is_current = header(request, "authorization").contains("from-role")
                && header(request, "x-amz-security-token") == count.load(Relaxed).to_string();
            (!is_current).then(|| StatusCode::FORBIDDEN.into_response())
        }
    });
    let settings = mock.settings(&[("AWS_SESSION_TOKEN", "stale")], true).unwrap();
    assert!(!settings.has_expiring_keys());
    let store = mock.open(settings, TIMEOUT).await.unwrap();
    // The first token is no longer taken.
    issued.fetch_add(1, Relaxed);
    sleep(Duration::from_millis(200)).await;
    assert_eq!(store.get(&"name".into()).await.unwrap(), None);
}

#[tokio::test]
async fn keys_in_a_file_are_renewed_and_outlast_a_file_that_is_half_written() {
    let (mock, dir) = (Mock::start().await, tempfile::tempdir().unwrap());
    let path = dir.path().join("credentials");
    let issue = |token: &'static str| {
        let keys = "aws_access_key_id = id\r\naws_secret_access_key=a/b+c";
        std::fs::write(&path, format!("# Keys\n[node]\n{keys}\naws_session_token = {token}\n"))
            .unwrap();
        mock.intercept(move |request| {
            (header(request, "x-amz-security-token") != token).then(|| refusal(400, "ExpiredToken"))
        });
    };
    issue("first==");
    let mut changes =
        vec![("AWS_ACCESS_KEY_ID", ""), ("AWS_SHARED_CREDENTIALS_FILE", path.to_str().unwrap())];
    let error = open(&mock, &changes).await.unwrap_err().to_string();
    assert!(error.contains("[default] has no aws_access_key_id"), "{error}");
    changes.push(("AWS_PROFILE", "node"));
    let store = open(&mock, &changes).await.unwrap();

    std::fs::write(&path, "[no").unwrap();
    sleep(Duration::from_millis(1100)).await;
    write_and_read(&store).await.unwrap();
    issue("second==");
    sleep(Duration::from_millis(1100)).await;
    write_and_read(&store).await.unwrap();
}

#[tokio::test]
async fn an_answer_that_is_no_whole_listing_does_not_pass_for_an_empty_one() {
    for body in [
        "<Error><Code>InternalError</Code></Error>",
        "<html><body>Sign in</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated>",
        "",
    ] {
        let mock = Mock::start().await;
        let store = open(&mock, &[]).await.unwrap();
        store.put(&"folder/name".into(), "bytes").await.unwrap();
        let mut left = Some(body);
        mock.intercept(move |_| left.take().map(IntoResponse::into_response));
        assert_eq!(store.list(&"folder".into()).await.unwrap().len(), 1, "{body}");
    }
}

#[tokio::test]
async fn behind_a_proxy_that_strips_codes_a_false_404_hides_no_object() {
    let (mock, false_404s) = (Mock::start().await, Arc::new(AtomicU32::new(0)));
    let left = false_404s.clone();
    mock.intercept(move |request| {
        let is_false = || left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        let path = request.uri().path();
        (path.ends_with("/12") || (path.ends_with("/11") && is_false()))
            .then(|| StatusCode::NOT_FOUND.into_response())
    });
    let store = open(&mock, &[]).await.unwrap();
    for name in ["slots/10", "slots/11", "slots/13"] {
        store.put(&name.into(), "bytes").await.unwrap();
    }
    assert_eq!(store.get(&"slots/12".into()).await.unwrap(), None);
    false_404s.store(1, Relaxed);
    assert_eq!(store.get(&"slots/11".into()).await.unwrap().unwrap(), "bytes");
    false_404s.store(100, Relaxed);
    assert!(store.get(&"slots/11".into()).await.is_err());
}

#[tokio::test]
async fn keys_that_no_object_can_have_are_left_out_of_a_listing() {
    let mock = Mock::start().await;
    let store = open(&mock, &[]).await.unwrap();
    let own = ["slots/0000000000000001", "slots/0000000000000002"];
    for key in ["/README", "slots//README", "slots/../up", "slots/Icon&#13;"].iter().chain(&own) {
        mock.objects.lock().insert(format!("live/{key}"), "bytes".into());
    }
    let listed = store.list(&Path::default()).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|object| object.location.as_ref())), own);
    assert_eq!(store.any_number_after(&"slots".into(), 2).await.unwrap(), None);
}

#[tokio::test]
async fn a_gateways_page_for_a_store_that_is_down_is_no_request_to_slow_down() {
    let mock = Mock::start().await;
    let store = mock.open(mock.settings(&[], false).unwrap(), SHORT_TIMEOUT).await.unwrap();
    let page = axum::response::Html("<h1>503 Service Unavailable</h1>No server is available.");
    mock.intercept(move |_| Some((StatusCode::SERVICE_UNAVAILABLE, page).into_response()));
    // A call that is throttled waits for five minutes.
    let name = "name".into();
    let read = tokio::time::timeout(Duration::from_mins(2), store.get(&name)).await;
    assert!(matches!(read, Ok(Err(Error::Store(_)))), "{read:?}");
}

#[tokio::test]
async fn a_delete_fails_by_its_outcome_and_not_by_an_errors_name_in_its_key() {
    let mock = Mock::start().await;
    let store = open(&mock, &[]).await.unwrap();
    for name in ["SlowDown", "InternalError"] {
        let deleted = format!("<Deleted><Key>live/{name}</Key></Deleted>");
        let refused =
            "<Error><Key>live/b</Key><Code>AccessDenied</Code><Message>No</Message></Error>";
        for (other, is_deleted) in
            [("<Deleted><Key>live/b</Key></Deleted>", true), (refused, false)]
        {
            let answer = format!("<DeleteResult>{deleted}{other}</DeleteResult>");
            mock.intercept(move |_| Some(answer.clone().into_response()));
            let outcome = store.delete_all(vec![name.into(), "b".into()]).await;
            assert_eq!(outcome.is_ok(), is_deleted, "{outcome:?}");
        }
    }
}

#[tokio::test]
async fn a_gateways_page_does_not_pass_for_an_object_that_is_read() {
    let mock = Mock::start().await;
    let store = open(&mock, &[]).await.unwrap();
    store.put(&"present".into(), "bytes").await.unwrap();
    for (name, bytes) in [("present", Some("bytes")), ("absent", None)] {
        let mut page = Some(axum::response::Html("<html>Down for maintenance.</html>"));
        mock.intercept(move |_| {
            let headers =
                [("etag", "W/\"1a\""), ("last-modified", "Sat, 15 Mar 2025 08:00:00 GMT")];
            Some((headers, page.take()?).into_response())
        });
        assert_eq!(store.get(&name.into()).await.unwrap(), bytes.map(Into::into));
    }
}

#[tokio::test]
async fn a_gateways_page_with_a_tag_does_not_pass_for_a_stored_object() {
    let mock = Mock::start().await;
    let store = open(&mock, &[]).await.unwrap();
    for (name, page) in [("html", "<html>Please log in</html>"), ("json", r#"{"login": true}"#)] {
        let mut page = Some(page);
        mock.intercept(move |request| {
            let page = page.take_if(|_| request.method() == Method::PUT)?;
            Some(([("etag", "W/\"1a\"")], page).into_response())
        });
        let is_confirmed = matches!(store.create(&name.into(), "bytes").await, Ok(true));
        assert_eq!(is_confirmed, store.get(&name.into()).await.unwrap().is_some(), "{name}");
    }
}

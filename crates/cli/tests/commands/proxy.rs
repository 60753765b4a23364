//! Downloads through a proxy that passes a body that broke off on as a whole one, as nginx does.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::harness::{Site, npy, vectors};

/// Starts a proxy that speaks HTTP/1.0 to the cloud, and ends each reply after `limit` bytes.
fn cutting_proxy(site: &Site, limit: u64) -> String {
    editing_proxy(site, limit, |_, _| {})
}

/// The same, which first has `edit` see each request's head and change its reply.
fn editing_proxy(site: &Site, limit: u64, edit: fn(&str, &mut Vec<u8>)) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let cloud = site.cloud().url.replace("http://", "");
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let lines = BufReader::new(&client).lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\r\n");
            let mut node = TcpStream::connect(&cloud).unwrap();
            write!(node, "{}\r\n\r\n", head.replacen("HTTP/1.1", "HTTP/1.0", 1)).unwrap();
            let mut reply = Vec::new();
            node.take(limit).read_to_end(&mut reply).unwrap();
            edit(&head, &mut reply);
            // To close with some of the request unread would reset the connection.
            _ = client.write_all(&reply).and_then(|()| client.shutdown(Shutdown::Write));
            _ = std::io::copy(&mut client, &mut std::io::sink());
        }
    });
    url
}

#[test]
fn an_export_that_breaks_off_fails_and_a_bundle_goes_on() {
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(2000, 1)));
    site.run("import --region north rows.npy");
    let (whole, cutting) = (cutting_proxy(&site, u64::MAX), cutting_proxy(&site, 5000));
    let read = |name| std::fs::read(site.path(name)).unwrap();

    site.refuses(&format!("export --region north cut --url {cutting}"), &["broke off"]);
    assert!(!site.path("cut").exists());
    site.run(&format!("export --region north all --url {whole}"));
    assert_eq!(String::from_utf8(read("all")).unwrap().lines().count(), 2000);

    site.run(&format!("bundle --region north resumed --url {cutting}"));
    site.run("bundle --region north direct");
    assert!(read("direct").len() > 15_000 && read("resumed") == read("direct"));

    // The rest comes from a release that names no layout.
    let mixed = editing_proxy(&site, 5000, |request, reply| {
        let name = reply.windows(15).position(|bytes| bytes == b"cellsync-layout");
        name.filter(|_| request.contains("offset=")).inspect(|&at| reply[at] = b'x');
    });
    site.refuses(&format!("bundle --region north mixed --url {mixed}"), &["broke off"]);
    assert!(!site.path("mixed").exists());
}

#[test]
fn a_login_page_is_no_success_and_replaces_no_file() {
    let site = Site::with_cloud();
    let portal = editing_proxy(&site, 0, |_, reply| {
        *reply = b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n<p>Sign in</p>".into();
    });
    site.write("good", "earlier");
    for command in ["export", "bundle"] {
        site.refuses(
            &format!("{command} --region north good --url {portal}"),
            &["not a cellsync node"],
        );
        assert_eq!(std::fs::read(site.path("good")).unwrap(), b"earlier");
    }
    let writes = [
        "revoke t",
        "keys revoke k",
        "reassign t --region north",
        "region north --delete",
        "region north --captures hold",
        "ack --region north 1-1-00000000",
    ];
    for command in writes {
        site.refuses(&format!("{command} --url {portal}"), &["not from a cellsync cloud"]);
    }
}

#[test]
fn a_login_page_in_json_is_no_success() {
    let site = Site::with_cloud();
    let portal = editing_proxy(&site, 0, |request, reply| {
        let status = if request.contains("/keys/") { 202 } else { 200 };
        *reply = format!("HTTP/1.0 {status} OK\r\n\r\n{{\"code\": 401, \"state\": \"a\"}}").into();
    });
    for command in ["revoke t", "keys revoke k"] {
        site.refuses(&format!("{command} --url {portal}"), &["not a cellsync node"]);
    }
}

#[test]
fn an_answer_that_is_cut_is_asked_for_again() {
    static REPLIES: AtomicUsize = AtomicUsize::new(0);
    let site = Site::with_cloud();
    site.write("rows.npy", npy(&vectors(20, 1)));
    site.run("import --region north rows.npy");
    let cutting =
        editing_proxy(&site, u64::MAX, |_, reply| match REPLIES.fetch_add(1, Relaxed) % 3 {
            0 => reply.truncate(reply.len() - 1),
            1 => *reply = b"HTTP/1.0 200 OK\r\n\r\n{\"regions\":".into(),
            _ => {}
        });
    site.run(&format!("region north --url {cutting}"));
    assert!(REPLIES.load(Relaxed) >= 3);
}

//! A feed into the kinds of receiver that plants have.

use std::io::{self, BufRead, BufReader, Read, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use qgate_audit::feed::{Destination, Format};
use qgate_audit::log::Labels;
use qgate_tags::Tags;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::{ServerConfig, ServerConnection};
use serde_json::Value;

use crate::feed::{folders, open, round};
use crate::records::{CONFIRMED, command, note, settle};
use crate::site::{Site, traffic};

fn listen(scheme: &str) -> (TcpListener, Destination) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let to = format!("{scheme}://{}", listener.local_addr().unwrap()).parse().unwrap();
    (listener, to)
}

#[test]
fn a_close_that_comes_before_the_end_of_the_batch_is_no_receipt() {
    let folders = folders(&traffic(20_000));
    let (listener, to) = listen("tcp");
    let received = thread::spawn(move || {
        // On loopback a full close is overtaken by its reset. A half close shows what a distant
        // receiver's does, and reading on lets the feed get to the end of its batch.
        let (mut turned_away, _) = listener.accept().unwrap();
        turned_away.shutdown(Shutdown::Write).unwrap();
        let _ = io::copy(&mut turned_away, &mut io::sink());
        let batches = listener.incoming().map(|it| io::read_to_string(it.unwrap()).unwrap());
        batches.take_while(|text| !text.is_empty()).collect::<String>()
    });
    let mut feed = open(&folders, to.clone(), Format::Jsonl);
    let error = round(&mut feed, &folders).unwrap_err().to_string();
    assert!(error.contains("closed the connection before the batch had ended"), "{error}");
    assert_eq!(round(&mut feed, &folders).unwrap().lines, 20_002);
    TcpStream::connect(to.to_string().trim_start_matches("tcp://")).unwrap();
    assert_eq!(received.join().unwrap().lines().count(), 20_002);
}

/// Answers one `POST`, and gives its body.
fn answer(stream: TcpStream, status: &str) -> String {
    let mut reader = BufReader::new(&stream);
    let head = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let head = Vec::from_iter(head.map(|line| line.to_lowercase()));
    let len = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let body = io::read_to_string(reader.take(len.parse().unwrap())).unwrap();
    let reply = format!("HTTP/1.1 {status}\r\nlocation: /login\r\ncontent-length: 0\r\n\r\n");
    (&stream).write_all(reply.as_bytes()).unwrap();
    body
}

#[test]
fn only_a_success_counts_over_http_and_a_batch_fits_a_web_servers_limit() {
    const REFUSALS: [&str; 2] = ["503 Service Unavailable", "302 Found"];
    let folders = folders(&traffic(5_000));
    let (listener, to) = listen("http");
    let (sender, bodies) = mpsc::channel();
    thread::spawn(move || {
        let statuses = REFUSALS.into_iter().chain(std::iter::repeat("200 OK"));
        for (stream, status) in listener.incoming().zip(statuses) {
            sender.send(answer(stream.unwrap(), status)).unwrap();
        }
    });
    let mut feed = open(&folders, to, Format::Jsonl);
    let mut refused = 0;
    for refusal in REFUSALS {
        assert!(round(&mut feed, &folders).unwrap_err().to_string().contains(refusal));
        refused = bodies.recv().unwrap().lines().count().max(refused);
    }
    assert_eq!(round(&mut feed, &folders).unwrap().lines, 5_002);
    let (mut lines, mut full) = (0, 0);
    while lines < 5_002 {
        let body = bodies.recv().unwrap();
        assert!(body.len() < 1 << 20);
        full += usize::from(body.len() >= 512 << 10);
        for line in body.lines() {
            assert_eq!(line.contains("\"repeat\":true"), lines < refused);
            lines += 1;
        }
    }
    assert_eq!(lines, 5_002);
    assert!(full > 1, "the batches never came up against the limit");
}

#[test]
fn a_place_that_is_no_file_is_not_taken_for_one() {
    let site = Site::new();
    site.qgate("feed plant --state s --once --to 127.0.0.1:514").expect(2, "write tcp://HOST:PORT");
    site.qgate("feed plant --state s --once --to out --octet-counting").expect(2, "tcp://");
    assert!(matches!("/dev/stdout".parse(), Ok(Destination::StandardOutput)));
    let with_secrets: Destination = "https://me:secret@siem:8088/in?token=secret".parse().unwrap();
    assert_eq!(with_secrets.to_string(), "https://siem:8088");

    let folders = folders(&traffic(5));
    let pipe = folders.site.path("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut feed = open(&folders, Destination::File(pipe.clone()), Format::Jsonl);
    let reader = thread::spawn(|| fs::read_to_string(pipe).unwrap());
    assert_eq!(round(&mut feed, &folders).unwrap().lines, 7);
    assert_eq!(reader.join().unwrap().lines().count(), 7);
}

/// An rsyslog with its stock limits, which writes the text of each message to a file.
struct Rsyslog {
    process: Child,
    site: Site,
}

impl Rsyslog {
    /// The `options` are those of its TCP input.
    fn start(site: Site, scheme: &str, options: &str) -> (Self, Destination) {
        let [settings, port, out] = ["rsyslog.conf", "port", "out"].map(|name| site.path(name));
        let text = format!(
            r#"module(load="imtcp")
               input(type="imtcp" address="127.0.0.1" port="0" listenPortFileName={port:?} {options})
               template(name="text" type="string" string="%msg%\n")
               if $inputname == "imtcp" then action(type="omfile" file={out:?} template="text")"#
        );
        fs::write(&settings, text).unwrap();
        let mut command = Command::new("/usr/sbin/rsyslogd");
        let process = command.args(["-n", "-iNONE", "-f"]).arg(settings).spawn().unwrap();
        let rsyslog = Self { process, site };
        let port = rsyslog.await_file("port", |text| !text.is_empty());
        (rsyslog, format!("{scheme}://127.0.0.1:{}", port.trim()).parse().unwrap())
    }

    fn await_file(&self, name: &str, is_complete: impl Fn(&str) -> bool) -> String {
        let give_up_at = Instant::now() + Duration::from_secs(30);
        loop {
            let text = fs::read_to_string(self.site.path(name)).unwrap_or_default();
            if is_complete(&text) {
                return text;
            }
            assert!(Instant::now() < give_up_at, "rsyslog's file {name:?} holds {text:?}");
            thread::sleep(Duration::from_millis(20));
        }
    }
}

impl Drop for Rsyslog {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
#[ignore = "needs rsyslog"]
fn every_line_parses_at_a_stock_rsyslog() {
    let mut bodies = traffic(0);
    let block = [[16, 0, 0, 0, 123, 246].as_slice(), &[7; 246]].concat();
    let index = settle(&mut bodies, command("oven", 0, &block), CONFIRMED);
    let remark = "\"é\"".repeat(900);
    bodies.extend([note(&remark), note("the end")]);
    let names = Vec::from_iter((0..123).map(|n| format!("température de la zone {n}")));
    let rows = names.iter().zip(0..).map(|(name, n)| format!("{name},oven,{n},0.1,°C\n"));
    let sheet = format!("name,controller,address,scale,units\n{}", String::from_iter(rows));

    for counts_octets in [false, true] {
        let folders = folders(&bodies);
        fs::write(folders.site.path("tags.csv"), &sheet).unwrap();
        let tags = Arc::new(Tags::load(&folders.site.path("tags.csv")).unwrap());
        let (rsyslog, to) = Rsyslog::start(Site::new(), "tcp", "");
        let mut feed = open(&folders, to, Format::Syslog);
        if counts_octets {
            feed.count_octets();
        }
        let mut nodes = folders.nodes.remote();
        feed.round(&mut nodes, &Labels { tags, ..Labels::default() }).unwrap();

        let text = rsyslog.await_file("out", |it| it.contains("the end") && it.ends_with('\n'));
        let lines = Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
        let of_write = Vec::from_iter(lines.iter().filter(|line| line["index"] == index));
        let (write, parts) = of_write.split_first().unwrap();
        assert_eq!(
            (&write["outcome"], &write["parts"]),
            (&"forwarded".into(), &parts.len().into())
        );
        let tags = parts.iter().flat_map(|part| part["tags"].as_array().unwrap());
        assert!(tags.map(|tag| &tag["name"]).eq(&names));
        let of_note = lines.iter().filter(|line| line["index"] == index + 2);
        assert!(String::from_iter(of_note.flat_map(|it| it["details"].as_str())).contains(&remark));
    }
}

/// Makes `NAME.pem`, with a key and a certificate for 127.0.0.1. Without an `issuer`, it's an authority's.
fn certify(site: &Site, name: &str, issuer: Option<&str>) {
    let leaf = issuer.map(|it| {
        format!(
            "-CA {it}.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        )
    });
    let words = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout - -subj /CN={name} {}",
        leaf.unwrap_or_default()
    );
    let mut openssl = Command::new("openssl");
    let made = openssl.current_dir(site.path("")).args(words.split_whitespace()).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    fs::write(site.path(&format!("{name}.pem")), made.stdout).unwrap();
}

#[test]
#[ignore = "needs rsyslog with its GnuTLS driver, and openssl"]
fn rsyslog_gets_cef_over_tls_once_each_trusts_the_other() {
    // Its OpenSSL driver closes each socket twice, and so at times one that it has just accepted.
    for writes in [1, 2_000] {
        let (site, folders) = (Site::new(), folders(&traffic(writes)));
        ["ca", "other"].into_iter().for_each(|name| certify(&site, name, None));
        for (name, issuer) in [("siem", "ca"), ("feed", "ca"), ("stranger", "other")] {
            certify(&site, name, Some(issuer));
        }
        let [ca, siem] = ["ca.pem", "siem.pem"].map(|name| site.path(name));
        let options = format!(
            r#"streamDriver.name="gtls" streamDriver.mode="1"
               streamDriver.authMode="x509/certvalid" streamDriver.CAFile={ca:?}
               streamDriver.certFile={siem:?} streamDriver.keyFile={siem:?}"#
        );
        let (rsyslog, to) = Rsyslog::start(site, "tls", &options);
        let send = |authority: Option<&str>, own: Option<&str>| {
            let Destination::Tls(mut receiver) = to.clone() else { panic!("{to}") };
            receiver.authority = authority.map(|name| rsyslog.site.path(name));
            receiver.client_certificate = own.map(|name| rsyslog.site.path(name));
            let mut feed = open(&folders, Destination::Tls(receiver), Format::Cef);
            round(&mut feed, &folders).map(|it| it.lines).map_err(|it| it.to_string())
        };
        for authority in [None, Some("other.pem")] {
            let error = send(authority, Some("feed.pem")).unwrap_err();
            assert!(error.contains("--server-ca"), "{error}");
        }
        assert!(send(Some("plant"), None).unwrap_err().contains("plant: it has no certificate"));
        for own in [None, Some("stranger.pem")] {
            let error = send(Some("ca.pem"), own).unwrap_err();
            assert!(error.contains("--client-cert"), "{error}");
        }
        assert_eq!(send(Some("ca.pem"), Some("feed.pem")), Ok(writes + 2));
        let text = rsyslog.await_file("out", |it| it.matches('\n').count() as u64 == writes + 2);
        assert!(text.lines().all(|line| line.starts_with("CEF:0|qgate|")));
    }
}

#[test]
#[ignore = "needs openssl"]
fn the_close_of_tls_is_a_receipt_only_from_a_receiver_that_has_read_the_batch() {
    for reads in [false, true] {
        let folders = folders(&traffic(40));
        certify(&folders.site, "ca", None);
        certify(&folders.site, "siem", Some("ca"));
        let config = server_config(&folders.site);
        let (listener, Destination::Tls(mut to)) = listen("tls") else { panic!() };
        thread::spawn(move || {
            let mut tls = ServerConnection::new(config).unwrap();
            let mut socket = listener.accept().unwrap().0;
            tls.complete_io(&mut socket).unwrap();
            match reads {
                true => _ = io::read_to_string(rustls::Stream::new(&mut tls, &mut socket)),
                false => thread::sleep(Duration::from_millis(200)),
            }
            tls.send_close_notify();
            tls.write_tls(&mut socket).unwrap();
            thread::sleep(Duration::from_millis(200));
        });
        to.authority = Some(folders.site.path("ca.pem"));
        let mut feed = open(&folders, Destination::Tls(to), Format::Syslog);
        assert_eq!(round(&mut feed, &folders).is_ok(), reads);
    }
}

#[test]
fn one_round_gets_through_to_a_web_server_that_takes_only_small_bodies() {
    const LIMIT: usize = 10_000;
    let folders = folders(&traffic(300));
    let (listener, to) = listen("http");
    let (sender, bodies) = mpsc::channel();
    thread::spawn(move || {
        let statuses = ["413 Too Large"; 2].into_iter().chain(std::iter::repeat("204 Done"));
        for (stream, status) in listener.incoming().zip(statuses) {
            sender.send(answer(stream.unwrap(), status)).unwrap();
        }
    });
    assert_eq!(round(&mut open(&folders, to, Format::Jsonl), &folders).unwrap().lines, 302);
    assert!(bodies.iter().take(3).map(|it| it.len() > LIMIT).eq([true, true, false]));
}

#[test]
fn a_receiver_gets_the_pause_that_it_asks_for_and_a_mixed_result_is_no_receipt() {
    let folders = folders(&traffic(3));
    let cases = [("429 Wait\r\nretry-after: 300", 200..301), ("207 Mixed", 0..1), ("413 No", 0..1)];
    for (status, seconds) in cases {
        let (listener, to) = listen("http");
        thread::spawn(move || listener.incoming().for_each(|it| drop(answer(it.unwrap(), status))));
        let mut feed = open(&folders, to, Format::Jsonl);
        assert!(round(&mut feed, &folders).unwrap_err().to_string().contains(&status[..3]));
        assert!(seconds.contains(&feed.pause().as_secs()));
    }
}

#[test]
fn batches_shrink_until_a_receiver_can_take_them() {
    let folders = folders(&traffic(2_000));
    let (listener, to) = listen("tcp");
    let received = thread::spawn(move || {
        // It gives up on a batch as a slow one is given up on, but at once.
        let read =
            |it: io::Result<TcpStream>| io::read_to_string(it.unwrap().take(20_000)).unwrap();
        let batches = listener.incoming().map(read).take_while(|text| !text.is_empty());
        batches.filter(|text| text.len() < 20_000).collect::<String>()
    });
    let mut feed = open(&folders, to.clone(), Format::Jsonl);
    assert!((0..20).any(|_| round(&mut feed, &folders).is_ok()), "it never catches up");
    TcpStream::connect(to.to_string().trim_start_matches("tcp://")).unwrap();
    assert_eq!(received.join().unwrap().lines().count(), 2_002);
}

#[test]
fn a_receiver_that_limits_requests_gets_no_smaller_batches() {
    const REFUSALS: [&str; 4] = ["429 Slow Down", "429 Slow Down", "503 Busy", "503 Busy"];
    let folders = folders(&traffic(2_000));
    let (listener, to) = listen("http");
    let sizes = thread::spawn(move || {
        let requests = REFUSALS.into_iter().zip(listener.incoming());
        Vec::from_iter(requests.map(|(status, stream)| answer(stream.unwrap(), status).len()))
    });
    let mut feed = open(&folders, to, Format::Jsonl);
    REFUSALS.iter().for_each(|_| assert!(round(&mut feed, &folders).is_err()));
    let sizes = sizes.join().unwrap();
    assert!(sizes.iter().all(|&size| size >= 64 << 10), "{sizes:?}");
}

/// That of a receiver with the certificate `siem.pem`.
fn server_config(site: &Site) -> Arc<ServerConfig> {
    let own = site.path("siem.pem");
    let (chain, key) = (PemObject::from_pem_file(&own), PemObject::from_pem_file(&own));
    let config = ServerConfig::builder_with_provider(default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    config.with_single_cert(vec![chain.unwrap()], key.unwrap()).unwrap().into()
}

#[test]
#[ignore = "needs openssl"]
fn a_bare_close_is_a_receipt_only_from_a_receiver_that_keeps_an_empty_connection() {
    for (refuses, issuer) in [(true, Some("ca")), (false, Some("ca")), (false, None)] {
        let folders = folders(&traffic(40));
        certify(&folders.site, "ca", None);
        certify(&folders.site, "siem", issuer);
        let config = server_config(&folders.site);
        let (listener, Destination::Tls(mut to)) = listen("tls") else { panic!() };
        thread::spawn(move || {
            // Even a refusal may come only once the whole batch has been taken from the socket.
            for reads in [true, !refuses] {
                let mut tls = ServerConnection::new(config.clone()).unwrap();
                let mut socket = listener.accept().unwrap().0;
                if tls.complete_io(&mut socket).is_ok() && reads {
                    _ = io::read_to_string(rustls::Stream::new(&mut tls, &mut socket));
                }
            }
        });
        to.authority = Some(folders.site.path(&format!("{}.pem", issuer.unwrap_or("siem"))));
        let mut feed = open(&folders, Destination::Tls(to), Format::Syslog);
        let error = round(&mut feed, &folders).err().map(|it| it.to_string());
        let cure = if refuses { Some("--client-cert") } else { issuer.xor(Some("CA:FALSE")) };
        assert_eq!(error.is_some(), cure.is_some(), "{error:?}");
        assert!(error.iter().zip(cure).all(|(error, cure)| error.contains(cure)), "{error:?}");
    }
}

//! A bucket whose lifecycle rule has made some objects unreadable. No free server has such classes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use qgate_history::SEGMENT_RECORDS;

use crate::site::{NODES, Site, traffic};

/// Each object's bytes, and whether it is cold.
#[derive(Clone, Default)]
struct Bucket(Arc<Mutex<BTreeMap<String, Object>>>);

type Object = (Vec<u8>, bool);

impl Bucket {
    fn start(site: &mut Site) -> Self {
        let (bucket, listener) = (Self::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        site.environment.extend([
            ("AWS_ENDPOINT_URL", format!("http://{}", listener.local_addr().unwrap())),
            ("AWS_ACCESS_KEY_ID", "auditor".into()),
            ("AWS_SECRET_ACCESS_KEY", "for-tests".into()),
        ]);
        let served = bucket.clone();
        thread::spawn(move || listener.incoming().for_each(|it| served.serve(it.unwrap())));
        bucket
    }

    fn freeze(&self, is_old: impl Fn(&str) -> bool) {
        self.0.lock().unwrap().iter_mut().for_each(|(key, object)| object.1 = is_old(key));
    }

    fn serve(&self, stream: TcpStream) {
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let field = |name| head.iter().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; field("content-length: ").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).unwrap();
        let (method, rest) = head[0].split_once(" /audit/").unwrap();
        let key = rest.split('?').next().unwrap();
        let mut objects = self.0.lock().unwrap();
        let (status, body) = match (method, objects.get(key)) {
            ("GET", _) if key.is_empty() => (200, listing(objects.keys())),
            ("PUT", _) => (200, objects.insert(key.into(), (body, false)).unwrap_or_default().0),
            (_, None) => (404, Vec::new()),
            ("HEAD", Some((bytes, _))) => (200, bytes.clone()),
            (_, Some((_, true))) => (403, "<Error><Code>InvalidObjectState</Code></Error>".into()),
            (_, Some((bytes, _))) => {
                let (first, last) = field("range: bytes=").unwrap().split_once('-').unwrap();
                (206, bytes[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        };
        let fields = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(&stream, "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n").unwrap();
        (&stream).write_all(if method == "HEAD" { &[] } else { &body }).unwrap();
    }
}

fn listing<'a>(keys: impl Iterator<Item = &'a String>) -> Vec<u8> {
    let rest = "<LastModified>2026-01-01T00:00:00Z</LastModified><ETag>x</ETag><Size>1</Size>";
    let list =
        String::from_iter(keys.map(|it| format!("<Contents><Key>{it}</Key>{rest}</Contents>")));
    let space = "http://s3.amazonaws.com/doc/2006-03-01/";
    format!(r#"<ListBucketResult xmlns="{space}">{list}</ListBucketResult>"#).into()
}

#[test]
fn cold_objects_stop_only_what_needs_them() {
    const SEGMENT: usize = SEGMENT_RECORDS as usize;
    let (bodies, mut site) = (traffic(600_000), Site::new());
    let bucket = Bucket::start(&mut site);
    let heads = site.sign(&NODES, &bodies);
    let archive = |len: usize, options| {
        let signed = heads.partition_point(|head| head.len <= len as u64);
        site.fill("a", &bodies[..len], &heads[..signed]);
        site.qgate(&format!("archive plant a --to s3://audit{options}"))
    };
    let count = || bucket.0.lock().unwrap().len();
    archive(SEGMENT + 5_000, "").expect(0, "segments copied: 1");
    let old = Vec::from_iter(bucket.0.lock().unwrap().keys().cloned());
    archive(SEGMENT + 10_000, "").expect(0, "newer records copied: 5600");

    bucket.freeze(|key| old.iter().any(|it| it == key));
    archive(SEGMENT + 15_000, "").expect(0, "newer records copied: 4800");
    archive(SEGMENT + 20_000, " --keep-days 0").expect(2, ".seg: the object is in cold storage");
    assert!(site.path("a/history/paint/0000000000000000.seg").exists());
    assert_eq!(count(), old.len() + 3, "the newer records weren't copied");

    // Nothing then shows that the bucket holds this chain.
    bucket.freeze(|_| true);
    archive(SEGMENT + 25_000, "").expect(2, ".part: the object is in cold storage");
    assert_eq!(count(), old.len() + 3);
}

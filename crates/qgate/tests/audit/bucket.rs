//! A mock of a bucket, for what no free server does: cold objects, and a failure at a chosen step.
//!
//! As Google's store does, it lists in a namespace of its own, and answers 404 to a needless deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::site::Site;

/// The bucket `audit`.
#[derive(Clone, Default)]
pub(crate) struct Bucket(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Each object's bytes, and whether it is cold.
    objects: BTreeMap<String, (Vec<u8>, bool)>,
    /// How many more objects may come or go before every request fails.
    changes_left: Option<usize>,
    /// The objects whose keys start so go as soon as one of them is asked for.
    doomed: Option<&'static str>,
    /// How many requests it has had, and the number of one that fails.
    requests: (usize, Option<usize>),
}

impl Bucket {
    pub(crate) fn start(site: &mut Site) -> Self {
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

    pub(crate) fn keys(&self) -> Vec<String> {
        self.0.lock().unwrap().objects.keys().cloned().collect()
    }

    pub(crate) fn put(&self, key: &str, bytes: impl Into<Vec<u8>>) {
        self.0.lock().unwrap().objects.insert(key.into(), (bytes.into(), false));
    }

    pub(crate) fn freeze(&self, is_old: impl Fn(&str) -> bool) {
        self.0.lock().unwrap().objects.iter_mut().for_each(|(key, object)| object.1 = is_old(key));
    }

    /// Has it fail once so many more objects have come or gone, or never.
    pub(crate) fn fail_after(&self, changes: Option<usize>) {
        self.0.lock().unwrap().changes_left = changes;
    }

    pub(crate) fn delete_once_read(&self, prefix: &'static str) {
        self.0.lock().unwrap().doomed = Some(prefix);
    }

    /// Has only the request of this number fail, counted from now, and gives the count so far.
    pub(crate) fn fail_only(&self, number: usize) -> usize {
        std::mem::replace(&mut self.0.lock().unwrap().requests, (0, Some(number))).0
    }

    fn serve(&self, stream: TcpStream) {
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map(Result::unwrap);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let field = |name| head.iter().find_map(|line| line.strip_prefix(name));
        let mut body = vec![0; field("content-length: ").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).unwrap();
        let (method, rest) = head[0].split_once(" /audit/").unwrap();
        let (key, query) = rest.split_once('?').unwrap();
        let State { objects, changes_left, doomed, requests } = &mut *self.0.lock().unwrap();
        if let Some(prefix) = doomed.take_if(|prefix| key.starts_with(*prefix)) {
            objects.retain(|key, _| !key.starts_with(prefix));
        }

        requests.0 += 1;
        let count = objects.len();
        let (status, body) = match (method, objects.get(key)) {
            _ if *changes_left == Some(0) || requests.1 == Some(requests.0) => (400, Vec::new()),
            ("GET", _) if key.is_empty() => (200, listing(objects.keys(), query)),
            ("PUT", Some(_)) => (412, Vec::new()),
            ("PUT", _) => (200, objects.insert(key.into(), (body, false)).unwrap_or_default().0),
            (_, None) => (404, Vec::new()),
            ("DELETE", _) => (204, objects.remove(key).map(|_| Vec::new()).unwrap()),
            ("HEAD", Some((bytes, _))) => (200, bytes.clone()),
            (_, Some((_, true))) => (403, "<Error><Code>InvalidObjectState</Code></Error>".into()),
            (_, Some((bytes, _))) => {
                let (first, last) = field("range: bytes=").unwrap().split_once('-').unwrap();
                (206, bytes[first.parse().unwrap()..=last.parse().unwrap()].to_vec())
            }
        };
        *changes_left = changes_left.map(|left| left - count.abs_diff(objects.len()));
        let fields = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(&stream, "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n").unwrap();
        (&stream).write_all(if method == "HEAD" { &[] } else { &body }).unwrap();
    }
}

fn listing<'a>(keys: impl Iterator<Item = &'a String>, query: &str) -> Vec<u8> {
    let prefix = query.split(['&', ' ']).find_map(|it| it.strip_prefix("prefix="));
    let prefix = prefix.unwrap_or_default().replace("%2F", "/");
    let entry = |name: &str| match name.split_once('/') {
        Some((folder, _)) => {
            format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
        }
        None => format!("<Contents><Key>{prefix}{name}</Key></Contents>"),
    };
    let entries = BTreeSet::from_iter(keys.filter_map(|it| it.strip_prefix(&prefix)).map(entry));
    let (space, list) = ("http://doc.s3.amazonaws.com/2006-03-01", String::from_iter(entries));
    format!("<ListBucketResult xmlns='{space}'>{list}</ListBucketResult>").into()
}

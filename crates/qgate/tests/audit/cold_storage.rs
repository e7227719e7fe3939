//! A bucket whose lifecycle rule has made some objects unreadable. No free server has such classes.

use qgate_history::SEGMENT_RECORDS;

use crate::bucket::Bucket;
use crate::site::{NODES, Site, traffic};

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
    let count = || bucket.keys().len();
    archive(SEGMENT + 5_000, "").expect(0, "segments copied: 1");
    let old = bucket.keys();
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

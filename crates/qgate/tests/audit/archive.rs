//! Retention to a folder and to a real S3 server.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use qgate_audit::archive::Archiver;
use qgate_chain::{Origin, Record, Topic, WallTime};
use qgate_config::Plant;
use qgate_history::{Folder, History, SEGMENT_RECORDS};

use crate::records::{SECOND, oddities};
use crate::site::{NODES, Site, traffic};

const LOCAL: &str = "a/history/paint/0000000000000000.seg";
const ARCHIVED: &str = "shelf/paint/0000000000000000.seg";
const CREDENTIALS: [(&str, &str); 2] =
    [("AWS_ACCESS_KEY_ID", "auditor"), ("AWS_SECRET_ACCESS_KEY", "for-tests")];
const ACROSS_THE_CUT: &str = "--cell paint --format jsonl --start 1048000 --before 1049000";

#[test]
fn a_folder_takes_over_old_segments() {
    let site = sealed();
    site.qgate("archive plant a --to shelf").expect(2, "shelf: No such file");
    site.qgate("archive plant a --to a/history --keep-days 0").expect(2, "inside a node's data");
    make_archive(&site, "shelf");
    takes_over(&site, "shelf");
    fs::remove_file(site.path(ARCHIVED)).unwrap();
    assert_eq!(site.qgate("verify plant a --archive shelf").unproved("a"), 0);
}

#[test]
fn a_quiet_cell_is_archived_as_it_grows() {
    let (bodies, site) = (traffic(12_000), Site::new());
    make_archive(&site, "shelf");
    let mut archived = 0;
    for len in [10, 10, 900, 4_096, 9_000, 9_001, 20_000] {
        site.fill("a", &bodies[..len], &site.sign(&NODES, &bodies[..len]));
        site.qgate("archive plant a --to shelf")
            .expect(0, &format!("newer records copied: {};", len - archived));
        site.qgate("verify plant shelf")
            .expect(0, &format!("intact, records 0 to {} ", len - 1))
            .expect(0, "all signed by two nodes");
        let raw = |place| site.qgate(&format!("log {place} --cell paint --format raw")).out;
        assert!(raw("shelf") == raw("a"));
        archived = len;
    }

    let middle = "shelf/paint/0000000000004096-0000000000009000.part";
    site.flip(middle, 20_000);
    site.qgate("verify plant shelf").expect(1, "NOT INTACT at record 4");
    site.qgate("archive plant a --to shelf").expect(1, "shelf/paint is not intact");
    fs::File::options().write(true).open(site.path(middle)).unwrap().set_len(20_000).unwrap();
    site.qgate("verify plant a shelf").expect(1, "shelf: NOT INTACT").expect(1, "a: intact");
    site.qgate("archive plant a --to shelf").expect(1, "shelf/paint is not intact");
    fs::remove_file(site.path(middle)).unwrap();
    site.qgate("verify plant shelf").expect(2, "NOT PROVED from record 4");
    site.qgate("archive plant a --to shelf").expect(0, "newer records copied: 15904;");
    site.qgate("verify plant a shelf").expect(0, "Intact");
}

#[test]
fn records_that_two_nodes_have_not_signed_stay_out_of_the_archive() {
    let (bodies, site) = (traffic(1_000), Site::new());
    make_archive(&site, "shelf");
    site.fill("a", &bodies, &site.sign(&NODES[..1], &bodies));
    site.qgate("archive plant a --to shelf").expect(0, "newer records copied: 0;");
    site.fill("a", &bodies, &site.sign(&NODES, &bodies[..500]));
    site.qgate("archive plant a --to shelf").expect(0, "newer records copied: 500;");
}

#[test]
fn the_newest_segment_of_a_removed_cell_is_archived_however_young() {
    let mut bodies = traffic(600_000);
    bodies.truncate(SEGMENT_RECORDS as usize);
    let origin = Origin { incarnation: 7, sequence: 1 };
    let time = WallTime(jiff::Timestamp::now().as_microsecond());
    let note = Record::Note { origin, time, topic: Topic::Operator, node: "a", text: "" };
    bodies.resize(bodies.len() + 10_000, note.to_body());
    let site = Site::honest(&["a"], &bodies);
    make_archive(&site, "shelf");
    site.qgate("init plant").expect(0, "");
    site.qgate("archive plant a --to shelf").expect(0, "records copied: 3424; segments copied: 1");
    // Those lead only to the first heads, without which nothing would prove the full segment's end.
    site.qgate("verify plant shelf").expect(0, "all signed by two nodes");
    let file = fs::read_to_string(site.path("plant")).unwrap();
    fs::write(site.path("plant"), file.replace("paint", "weld")).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "records copied: 6576;");
}

#[test]
fn a_record_from_the_future_keeps_its_segment_only_until_later_ones_are_old() {
    let (mut bodies, now) = (traffic(600_000), jiff::Timestamp::now().as_microsecond());
    let note = |sequence, time| {
        let (origin, time) = (Origin { incarnation: 7, sequence }, WallTime(time));
        Record::Note { origin, time, topic: Topic::Started, node: "a", text: "" }.to_body()
    };
    bodies.truncate(SEGMENT_RECORDS as usize - 1);
    bodies.extend([note(1, now + 365 * 86_400 * SECOND), note(2, now - 3 * 86_400 * SECOND)]);
    let site = Site::honest(&["a"], &bodies);
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf --keep-days 4").expect(0, "too recent");
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
}

#[test]
fn a_released_segment_that_is_missing_from_the_middle_of_the_archive_is_reported() {
    let site = Site::honest(&["a"], &traffic(1_800_000));
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 3");
    site.qgate("archive plant a --to shelf").expect(0, "copied: 0");
    fs::remove_file(site.path(&format!("shelf/paint/{SEGMENT_RECORDS:016}.seg"))).unwrap();
    site.qgate("archive plant a --to shelf").expect(1, "shelf/paint is not intact");
}

#[test]
fn verify_names_the_cells_that_an_archive_lacks() {
    let site = Site::honest(&["a"], &traffic(10));
    site.offload("a");
    site.extend_plant(
        "[[cell]]\nname='weld'\nnodes=['a','b','c']\n\
         [[cell.controller]]\nname='arm'\naddress='127.0.0.8:5020'\nport=6002\n",
    );
    site.qgate("verify plant archive").expect(0, "has NO RECORDS of weld");
}

#[test]
fn an_export_says_that_it_lacks_offloaded_records_whatever_its_folder_begins_with() {
    let mut bodies = traffic(0);
    crate::records::pad(&mut bodies, SEGMENT_RECORDS as usize - 1);
    [10, 20].into_iter().for_each(|second| _ = crate::state::set(&mut bodies, second, 40, 1));
    let site = Site::honest(&["a"], &bodies);
    site.offload("a");
    site.qgate("export plant a --cell paint --from 2027-01-01").expect(0, "are archived");
}

#[test]
fn a_copy_of_an_archive_opens_as_a_history() {
    let site = sealed();
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf").expect(0, "segments copied: 1");
    let open = |folder| History::open(&site.path(folder)).unwrap().0.summary().clone();
    assert_eq!(open("shelf/paint"), open("a/history/paint"));
    fs::remove_dir_all(site.path("a/history/paint")).unwrap();
    fs::rename(site.path("shelf/paint"), site.path("a/history/paint")).unwrap();
    site.qgate("verify plant a")
        .expect(0, "all signed by two nodes")
        .expect(0, "Z\npaint in a: LOSS");
}

#[test]
fn the_admin_port_never_passes_off_part_of_an_answer_as_all_of_it() {
    let site = sealed();
    let serve = |query: &str| {
        let text = site.serve("log", &format!("cell=paint&{query}"))?;
        Ok::<_, String>(Vec::from_iter(text.lines().filter(|l| !l.is_empty()).map(str::to_owned)))
    };
    let last = |lines| format!("format=raw&before={}&last={lines}", SEGMENT_RECORDS + 10);
    let across_the_cut = serve(&last(11)).unwrap();
    assert_eq!(across_the_cut.len(), 11);

    Folder(site.path("a/history/paint")).release(SEGMENT_RECORDS).unwrap();
    let held = &across_the_cut[1..];
    for whole in [last(10), last(10) + "&start=7", last(10) + "&partial=true"] {
        assert_eq!(serve(&whole).unwrap(), held, "{whole}");
    }
    assert_eq!(serve(&format!("{}&start={SEGMENT_RECORDS}", last(11))).unwrap(), held);
    let marked = serve(&(last(11) + "&partial=true")).unwrap();
    assert!(marked[0].contains(r#""archived_before":1048576"#) && marked[1..] == *held);
    assert!(site.serve("export", "cell=paint").unwrap_err().contains("are archived"));
    for query in [
        "",
        "start=7",
        "from=2027-01-01T00:00:00Z",
        "last=1&before=7",
        "from=&last=1&to=2027-01-01T00:00:01Z",
        "last=1&unit=9&format=csv",
        &last(11),
    ] {
        assert!(serve(query).unwrap_err().contains("are archived"), "{query}");
    }
}

#[test]
fn a_node_with_a_slow_clock_hides_no_archived_record_from_a_search_by_time() {
    let (mut bodies, cut) = (traffic(600_000), SEGMENT_RECORDS as usize);
    let time_of = |body: &Vec<u8>| Record::decode(body).unwrap().time();
    let at_the_cut = bodies[cut..].iter().find_map(time_of).unwrap().0;
    let (origin, time) =
        (Origin { incarnation: 7, sequence: 1 }, WallTime(at_the_cut - 60 * SECOND));
    bodies[cut + 9] =
        Record::Note { origin, time, topic: Topic::Damage, node: "c", text: "" }.to_body();
    let site = Site::honest(&["a"], &bodies);
    Folder(site.path("a/history/paint")).release(SEGMENT_RECORDS).unwrap();

    let serve_from = |time| {
        let from = jiff::Timestamp::from_microsecond(time).unwrap();
        let query = format!("cell=paint&from={from}&before={}", cut + 4000);
        site.serve("log", &query)
    };
    assert!(serve_from(at_the_cut - SECOND).unwrap_err().contains("are archived"));
    serve_from(at_the_cut + SECOND).unwrap();
}

#[test]
fn nothing_damaged_is_copied_and_nothing_goes_without_a_sound_copy() {
    let site = sealed();
    make_archive(&site, "shelf");
    site.flip(LOCAL, 5_000_000);
    site.qgate("archive plant a --to shelf --keep-days 0").expect(1, "paint in a is not intact");
    assert!(!site.path(ARCHIVED).exists());
    site.flip(LOCAL, 5_000_000);

    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    site.flip(ARCHIVED, 5_000_000);
    site.qgate("archive plant a --to shelf --keep-days 0")
        .expect(1, "in shelf/paint is not intact");
    assert!(site.path(LOCAL).exists());
}

#[test]
fn a_damaged_segment_that_the_archive_has_is_mended_and_then_released() {
    let site = sealed();
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    let sound = fs::read(site.path(LOCAL)).unwrap();
    let release = || site.qgate("archive plant a --to shelf --keep-days 0");
    for file in [LOCAL, ARCHIVED] {
        site.flip(file, sound.len() - 16_000);
    }
    let damaged = fs::read(site.path(LOCAL)).unwrap();
    release().expect(1, "is not intact");
    fs::write(site.path(ARCHIVED), &sound).unwrap();
    release().expect(1, "now has the archive's copy");
    site.qgate("verify plant a").expect(0, "Intact");
    release().expect(0, "released: 1");
    let mut evidence = fs::read_dir(site.path("a/history/paint/damaged")).unwrap();
    assert!(evidence.any(|file| fs::read(file.unwrap().path()).unwrap() == damaged));
}

#[test]
fn damage_in_the_middle_of_a_segment_that_the_archive_has_is_mended() {
    let site = sealed();
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    site.flip(LOCAL, 5_000_000);
    _ = site.qgate("archive plant a --to shelf");
    site.qgate("verify plant a").expect(0, "Intact");
}

#[test]
fn a_run_copies_what_was_signed_when_it_began() {
    let (bodies, site) = (traffic(300), Site::new());
    make_archive(&site, "shelf");
    site.fill("a", &bodies[..500], &site.sign(&NODES, &bodies[..500]));
    let (plant, data) = (Plant::load(site.path("plant")).unwrap(), site.path("a"));
    let shelf = site.path("shelf").as_path().into();
    let archiver = Archiver::open(&plant, &data, &shelf).unwrap().without_quorum();
    // Before the cell's turn, the node stores heads for records that only its log has.
    let (mut history, _) = History::open(&data.join("history/paint")).unwrap();
    history.add_heads(&site.sign(&NODES, &bodies)).and_then(|()| history.sync()).unwrap();
    assert_eq!(archiver.archive("paint", None).unwrap().recent, 500);
}

#[test]
fn an_archive_of_another_chain_is_left_as_it_is() {
    let (truth, site) = (traffic(1_000), Site::new());
    let mut rival = traffic(2_000);
    rival[500] = rival[1].clone();
    make_archive(&site, "shelf");
    site.fill("a", &truth, &site.sign(&NODES, &truth));
    site.qgate("archive plant a --to shelf").expect(0, "");
    for len in [600, rival.len()] {
        site.fill("a", &rival[..len], &site.sign(&NODES, &rival[..len]));
        site.qgate("archive plant a --to shelf").expect(1, "paint holds other records");
        assert_eq!(fs::read_dir(site.path("shelf/paint")).unwrap().count(), 1);
    }
}

/// A run that is cut short leaves a segment's heads without it, and a restore then goes another way.
#[test]
fn no_segment_is_released_beside_the_signatures_of_another_chain() {
    const HEADS: &str = "shelf/paint/0000000000000000.heads";
    let (mut bodies, site) = (traffic(600_000), Site::new());
    make_archive(&site, "shelf");
    site.fill("a", &bodies, &site.sign(&NODES, &bodies));
    site.qgate("archive plant a --to shelf").expect(0, "segments copied: 1");
    let abandoned = fs::read(site.path(HEADS)).unwrap();
    fs::remove_dir_all(site.path("shelf/paint")).unwrap();
    fs::create_dir(site.path("shelf/paint")).unwrap();
    fs::write(site.path(HEADS), &abandoned).unwrap();

    bodies[1_000_000] = bodies[1].clone();
    fs::remove_dir_all(site.path("a")).unwrap();
    site.fill("a", &bodies, &site.sign(&NODES, &bodies));
    let release = || site.qgate("archive plant a --to shelf --keep-days 0");
    release().expect(1, "signatures of another chain");
    assert!(!site.path(ARCHIVED).exists());
    fs::copy(site.path(LOCAL), site.path(ARCHIVED)).unwrap();
    release().expect(1, "signatures of another chain");
    assert_eq!(fs::read(site.path(HEADS)).unwrap(), abandoned);

    fs::remove_file(site.path(HEADS)).unwrap();
    release().expect(0, "released: 1");
    site.qgate("verify plant a --archive shelf").expect(0, "Intact");
}

#[test]
fn a_place_that_lacks_what_was_archived_gets_nothing_and_frees_nothing() {
    let site = sealed();
    ["shelf", "new"].iter().for_each(|place| make_archive(&site, place));
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    fs::rename(site.path("shelf/paint"), site.path("unmounted")).unwrap();
    site.qgate("archive plant a --to shelf --keep-days 0").expect(2, "mount it");
    assert!(site.path(LOCAL).exists() && !site.path("shelf/paint").exists());

    fs::rename(site.path("unmounted"), site.path("shelf/paint")).unwrap();
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
    site.qgate("archive plant a --to new").expect(2, "lacks the records before 1048576");
}

#[test]
fn nothing_is_released_into_a_folder_that_may_be_a_bare_mount_point() {
    let site = sealed();
    fs::create_dir(site.path("shelf")).unwrap();
    for _ in 0..2 {
        site.qgate("archive plant a --to shelf --keep-days 0").expect(2, "shelf/qgate-archive");
        assert!(site.path(LOCAL).exists() && site.path(ARCHIVED).exists());
    }
    fs::write(site.path("shelf/qgate-archive"), "").unwrap();
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
}

#[test]
fn archived_files_are_read_again_and_never_replaced() {
    let (site, heads) = (sealed(), ARCHIVED.replace("seg", "heads"));
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    for (file, at) in [(&*heads, 1_000), (ARCHIVED, 5_000_000)] {
        site.flip(file, at);
        for options in ["", " --keep-days 0"] {
            site.qgate(&format!("archive plant a --to shelf{options}"))
                .expect(1, "shelf/paint is not intact");
        }
        assert!(site.path(LOCAL).exists());
        site.flip(file, at);
    }
    let inode = || site.path(&heads).metadata().unwrap().ino();
    let before = inode();
    fs::remove_file(site.path(ARCHIVED)).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    assert_eq!(inode(), before);

    let sound = fs::read(site.path(&heads)).unwrap();
    fs::remove_file(site.path(&heads)).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "copied: 0");
    assert!(fs::read(site.path(&heads)).is_ok_and(|copy| copy == sound));
}

#[test]
fn a_segment_of_an_abandoned_chain_is_never_read_and_never_lost() {
    let (site, mut abandoned) = (Site::new(), traffic(600_000));
    abandoned[500] = abandoned[1].clone();
    site.fill("b", &abandoned, &[]);
    let bodies = traffic(600_000);
    site.fill("a", &bodies, &site.sign(&NODES, &bodies));
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
    fs::copy(site.path(&LOCAL.replacen('a', "b", 1)), site.path(LOCAL)).unwrap();
    let abandoned = fs::read(site.path(LOCAL)).unwrap();
    let records =
        |place| site.qgate(&format!("log {place} --cell paint --format raw --before 600"));
    assert!(records("a --archive shelf").json() == records("shelf").json());

    site.qgate("archive plant a --to shelf --keep-days 0").expect(1, "in its folder `damaged`");
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 0");
    let kept = site.path("a/history/paint/damaged/0000000000000000.seg.1");
    assert!(fs::read(kept).unwrap() == abandoned && !site.path(LOCAL).exists());
}

/// The heads get a second name, so that only a segment's own room can count.
#[test]
#[ignore = "needs root, to give files away and to mount a small disk"]
fn root_frees_a_full_disk_and_leaves_files_that_their_users_can_read() {
    let site = Site::honest(&["a"], &traffic(1_200_000));
    let script = format!(
        "mkdir disk shelf && touch shelf/qgate-archive && \
         truncate -s 200M image && mkfs.ext4 -q -m0 -b 4096 image && mount -o loop image disk && \
         cp -r a disk/ && ln disk/a/history/paint/*.heads disk/ && \
         chown -R 4242 disk/a && chown 0:900 shelf && chmod 770 shelf && umask 077 && \
         ! cat /dev/zero > disk/other && sync -f disk && \
         ! dd if=/dev/zero bs=4k oflag=sync >> disk/other && \
         {0} archive --without-quorum plant disk/a --to shelf --keep-days 0 && \
         stat -c %u disk/a/history/paint/released && stat -c %g:%a shelf/paint {ARCHIVED} && \
         ip link set lo up && {{ QGATE_MEMO_DIR=boot {0} run plant --node a --data disk/a 2> said & }} && \
         until grep -q started said; do kill -0 $! || exit; sleep 0.1; done && kill $! && wait $!",
        env!("CARGO_BIN_EXE_qgate")
    );
    let mut shell = Command::new("unshare");
    let output =
        shell.args(["--mount", "--net", "sh", "-c", &script]).current_dir(site.path("")).output();
    let output = output.unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.ends_with("released: 2\n4242\n900:770\n900:640\n"), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("MiB free"), "{output:?}");
    assert!(output.status.success(), "{:?}", fs::read_to_string(site.path("said")));
}

#[test]
#[ignore = "needs root, to mount a small disk"]
fn a_disk_that_stays_full_after_each_segment_still_gives_up_all() {
    let site = Site::honest(&["a"], &traffic(1_200_000));
    // A second name keeps each file's room taken, as a snapshot or root's reserve would.
    let output = with_own_mounts(
        &site,
        "mkdir disk shelf && touch shelf/qgate-archive && mount -t tmpfs -o size=100M disk disk && \
         cp -r a disk/ && cp -al disk/a disk/snapshot && ! cat /dev/zero > disk/other && \
         $0 archive --without-quorum plant disk/a --to shelf --keep-days 0 && $0 verify plant disk/a --archive shelf",
    );
    assert!(output.contains("released: 2") && output.contains("Intact"), "{output}");
}

#[test]
#[ignore = "needs root, to mount"]
fn only_a_whole_share_that_is_mounted_on_a_folder_shows_that_it_is_the_archive() {
    let output = with_own_mounts(
        &sealed(),
        "mkdir bare shelf && mount --bind bare shelf && \
         ! $0 archive --without-quorum plant a --to shelf --keep-days 0 && rm a/archived-to-* && \
         mount -t tmpfs share shelf && $0 archive --without-quorum plant a --to shelf --keep-days 0",
    );
    assert!(output.contains("bare mount point") && output.ends_with("released: 1\n"), "{output}");
}

#[test]
#[ignore = "needs root, to mount"]
fn a_bound_share_that_is_away_for_a_run_loses_nothing() {
    let output = with_own_mounts(
        &sealed(),
        "mkdir share shelf && touch share/qgate-archive && mount --bind share shelf && \
         $0 archive --without-quorum plant a --to shelf --keep-days 60000 && umount shelf && \
         ! $0 archive --without-quorum plant a --to shelf --keep-days 0 && mount --bind share shelf && \
         $0 archive --without-quorum plant a --to shelf --keep-days 0 && $0 verify plant a --archive shelf",
    );
    assert!(output.contains("released: 1") && output.contains("Intact"), "{output}");
}

/// Runs a script in which `$0` is the program, and returns what it printed.
fn with_own_mounts(site: &Site, script: &str) -> String {
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_qgate")]);
    let output = shell.current_dir(site.path("")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn nothing_is_released_once_the_share_has_gone_in_mid_run() {
    let site = sealed();
    make_archive(&site, "shelf");
    let (plant, data) = (Plant::load(site.path("plant")).unwrap(), site.path("a"));
    let shelf = site.path("shelf").as_path().into();
    let archiver = Archiver::open(&plant, &data, &shelf).unwrap().without_quorum();
    fs::rename(site.path("shelf"), site.path("unmounted")).unwrap();
    fs::create_dir(site.path("shelf")).unwrap();
    let refusal = archiver.archive("paint", Some(jiff::Timestamp::MAX)).unwrap_err();
    assert!(refusal.to_string().contains("was unmounted") && site.path(LOCAL).exists());
}

/// A node that was down for long is told by a peer that the records it lacks are archived.
#[test]
fn segments_that_a_peer_calls_archived_stay_until_the_archive_is_seen_to_hold_them() {
    let site = Site::honest(&["a", "b"], &traffic(1_200_000));
    make_archive(&site, "shelf");
    site.qgate("archive plant b --to shelf").expect(0, "copied: 2");
    let segment = fs::read(site.path(LOCAL)).unwrap();
    Folder(site.path("a/history/paint")).release(SEGMENT_RECORDS).unwrap();
    fs::write(site.path(LOCAL), &segment).unwrap();

    fs::remove_file(site.path(ARCHIVED)).unwrap();
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
    assert!(site.path(LOCAL).exists());
    fs::write(site.path(ARCHIVED), &segment).unwrap();
    site.flip(ARCHIVED, 5_000_000);
    site.qgate("archive plant a --to shelf --keep-days 0").expect(1, "shelf/paint is not intact");
    assert!(site.path(LOCAL).exists());
    site.flip(ARCHIVED, 5_000_000);
    site.qgate("archive plant a --to shelf --keep-days 0").expect(0, "released: 1");
    assert!(!site.path(LOCAL).exists());
}

#[test]
fn an_archive_never_ends_where_its_node_missed_the_signatures() {
    let (bodies, site) = (traffic(600_000), Site::new());
    let mut heads = site.sign(&NODES, &bodies);
    heads.retain(|head| !(900_000..1_100_000).contains(&head.len));
    site.fill("a", &bodies, &heads);
    make_archive(&site, "shelf");
    site.qgate("verify plant a").expect(0, "Intact");
    site.qgate("archive plant a --to shelf --keep-days 0")
        .expect(0, "copied: 0, released: 0, because this copy lacks two nodes' signatures");
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_checks_an_archive() {
    let site = sealed();
    make_archive(&site, "shelf");
    site.qgate("archive plant a --to shelf").expect(0, "copied: 1");
    site.python("shelf/paint --keys keys")
        .expect(0, "Intact up to record 1142027")
        .expect(0, "LOSS ACCEPTED at record 116");
    site.flip(ARCHIVED, 50_000);
    site.python("shelf/paint --keys keys").expect(1, "NOT INTACT");
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_with_object_lock_takes_over_old_segments() {
    let mut site = sealed();
    site.qgate("archive plant a --to s3://audit").expect(2, "set AWS_ACCESS_KEY_ID");
    let server = Seaweed::start(&mut site);
    let absent = site.qgate("archive plant a --to s3://absent --keep-days 0");
    absent.expect(2, "(NoSuchBucket: ").expect(2, "the bucket exists");
    site.environment.push(("AWS_SECRET_ACCESS_KEY", "wrong".into()));
    site.qgate("archive plant a --to s3://audit --keep-days 0").expect(2, "check the AWS_*");
    site.environment.pop();

    // Another node got there first with its heads, and this one must leave them alone.
    let heads = "plant%2B1/hall/paint/0000000000000000.heads";
    let upload =
        format!("-XPUT --data-binary @{}", site.path(&LOCAL.replace("seg", "heads")).display());
    server.curl(&upload, &format!("audit/{heads}")).unwrap();
    takes_over(&site, "s3://audit/plant+1/hall");
    let versions = server.curl("-XGET", "audit?versions=").unwrap();
    assert_eq!(versions.matches("<Version>").count(), 3, "{versions}");
    let segment = format!("audit/{}", heads.replace("heads", "seg"));
    let retention = server.curl("-XGET", &format!("{segment}?retention=")).unwrap();
    assert!(retention.contains("COMPLIANCE"), "{retention}");
}

/// SeaweedFS can't be made to time out, and takes an object without a checksum.
#[test]
fn an_upload_has_a_checksum_and_is_tried_again_after_a_timeout() {
    let (mut site, listener) = (sealed(), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    site.environment.extend(CREDENTIALS.map(|(name, value)| (name, value.to_owned())));
    site.environment.push(("AWS_ENDPOINT_URL", endpoint));
    let refusal =
        |code| format!("<Error><Code>{code}</Code><Message>so it is</Message><Id>1</Id></Error>");
    let empty = r#"<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>"#.to_owned();
    let answers = [
        (200, empty.clone()),
        (200, empty),
        (400, refusal("RequestTimeout")),
        (400, refusal("Full")),
    ];
    let server = thread::spawn(move || {
        answers.map(|(status, body)| {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            let lines = stream.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            stream.read_exact(&mut vec![0; length.map_or(0, |n| n.parse().unwrap())]).unwrap();
            let fields = format!("connection: close\r\ncontent-length: {}", body.len());
            write!(stream.get_mut(), "HTTP/1.1 {status} -\r\n{fields}\r\n\r\n{body}").unwrap();
            head.join("\n")
        })
    });
    site.qgate("archive plant a --to s3://audit").expect(2, "400 Bad Request (Full: so it is)");
    let [.., first, second] = server.join().unwrap();
    assert!(
        first == second && first.contains("content-md5: ") && first.contains("if-none-match: *")
    );
}

/// A site whose node `a` has one sealed segment.
fn sealed() -> Site {
    let mut bodies = traffic(600_000);
    let oddities = oddities(100);
    bodies.splice(100..100 + oddities.len(), oddities);
    Site::honest(&["a"], &bodies)
}

fn make_archive(site: &Site, place: &str) {
    fs::create_dir(site.path(place)).unwrap();
    fs::write(site.path(place).join("qgate-archive"), "").unwrap();
}

fn takes_over(site: &Site, archive: &str) {
    let run = |words: &str| site.qgate(&words.replace("ARCHIVE", archive));
    let last = site.source("a").chain("paint").unwrap().range().end - 1;
    let before = run(&format!("log a {ACROSS_THE_CUT}")).json();
    run("archive plant a --to ARCHIVE")
        .expect(0, "copied: 1, released: 0, because nothing is released without");
    run("archive plant a --to ARCHIVE --keep-days 60000")
        .expect(0, "copied: 0, released: 0")
        .expect(0, "too recent");
    assert!(site.path(LOCAL).exists());
    run("archive plant a --to ARCHIVE --keep-days 0").expect(0, "copied: 0, released: 1");
    assert!(!site.path(LOCAL).exists());
    run("archive plant a --to ARCHIVE --keep-days 0").expect(0, "because only full segments");

    run("export plant a --cell paint --before 100").expect(2, "are archived");
    run("verify plant a").expect(2, "add --archive");
    run("verify plant a --skip-archived").expect(0, "intact, records 1048576 to");
    run("verify plant a --archive ARCHIVE").expect(0, "intact, records 0 to");
    run("verify plant ARCHIVE").expect(0, &format!("intact, records 0 to {last} "));
    run(&format!("log a {ACROSS_THE_CUT}")).expect(0, "are archived");
    assert!(run(&format!("log a --archive ARCHIVE {ACROSS_THE_CUT}")).json() == before);
    assert_eq!(run(&format!("log ARCHIVE {ACROSS_THE_CUT}")).json()[0], before[0]);
}

/// A server on loopback with the bucket `audit`, which locks each object for a day.
pub(crate) struct Seaweed {
    process: Child,
    endpoint: String,
}

impl Seaweed {
    pub(crate) fn start(site: &mut Site) -> Self {
        let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
        let flags = ["s3", "master", "volume", "filer"]
            .map(|s| [format!("{s}.port"), format!("{s}.port.grpc")]);
        let dir = site.path("seaweed");
        fs::create_dir(&dir).unwrap();
        let mut command = Command::new("weed");
        command
            .args(["server", "-s3", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false"])
            .args([
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock",
            ])
            .args(["-master.volumeSizeLimitMB=100", "-volume.max=20"])
            .args(
                flags
                    .as_flattened()
                    .iter()
                    .zip(ports)
                    .map(|(flag, port)| format!("-{flag}={port}")),
            );
        let child = command.envs(CREDENTIALS).current_dir(dir).stderr(Stdio::null()).spawn();
        let server =
            Self { process: child.unwrap(), endpoint: format!("http://127.0.0.1:{}", ports[0]) };

        let started = Instant::now();
        while server.curl("-XPUT -Hx-amz-bucket-object-lock-enabled:true", "audit").is_none() {
            assert!(started.elapsed() < Duration::from_secs(90), "the server didn't start");
            thread::sleep(Duration::from_millis(200));
        }
        let lock = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                    <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>\
                    </Rule></ObjectLockConfiguration>";
        server.curl(&format!("-XPUT -d {lock}"), "audit?object-lock=").unwrap();
        site.environment.extend(CREDENTIALS.map(|(name, value)| (name, value.to_owned())));
        site.environment.push(("AWS_ENDPOINT_URL", server.endpoint.clone()));
        server
    }

    /// The answer to a signed request, if it succeeds.
    pub(crate) fn curl(&self, options: &str, path: &str) -> Option<String> {
        let mut curl = Command::new("curl");
        curl.args(["-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
        curl.args(["-u", "auditor:for-tests", "-Hx-amz-content-sha256:UNSIGNED-PAYLOAD"]);
        curl.arg("-Hcontent-type:application/octet-stream").args(options.split(' '));
        let output = curl.arg(format!("{}/{path}", self.endpoint)).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

//! A history through its public interface: writing, crashing, catching up and repairing.

use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use ed25519_dalek::SigningKey;
use qgate_chain::{FORMAT_VERSION, Hash, Origin, Record, Summary, WallTime};
use qgate_history::synthetic::Traffic;
use qgate_history::{
    BLOCK_RECORDS, Block, Damage, Error, FileName, Flaw, Folder, History, Part, SEGMENT_RECORDS,
    SignedHead, Snapshot,
};
use tempfile::TempDir;

const LAST_MARK_BYTES: usize = 17;

#[test]
fn reads_back_what_was_appended_however_it_was_cut() {
    let bodies = bodies(6_000, 1);
    let files = [1_000_000, 4096, 4095, 37].map(|run| {
        let (folder, mut history) = empty();
        for run in bodies.chunks(run) {
            history.append(run).unwrap();
        }
        history.sync().unwrap();
        assert_eq!(read(folder.path()), bodies);
        assert_eq!(*reopen(folder.path()).summary(), fold(&bodies));
        let snapshot = Snapshot::open(folder.path()).unwrap();
        for len in [0, 1, 4096, 4097, 8192, bodies.len()] {
            assert_eq!(snapshot.hash_at(len as u64).unwrap(), Some(fold(&bodies[..len]).head()));
        }
        assert_eq!(snapshot.hash_at(bodies.len() as u64 + 1).unwrap(), None);
        fs::read(path(&folder, FileName::Segment(0))).unwrap()
    });
    assert!(files.iter().all(|file| *file == files[0]), "the cuts depend on the index alone");
}

#[test]
fn blocks_change_version_at_the_first_record_of_format_2_and_keep_the_assignments() {
    let mut bodies = bodies(6_000, 1);
    let (origin, time) = (Origin { incarnation: 1, sequence: 1 }, WallTime(1));
    let address = [10, 0, 0, 1].into();
    let (folder, mut history) = filled(&bodies[..5_000]);

    bodies[5_000] = Record::Members { origin, time, nodes: ["a", "b", "d"] }.to_body();
    bodies[5_001] = Record::Address { origin, time, address, holder: "a" }.to_body();
    bodies[5_002] = Record::Address { origin, time, address, holder: "b" }.to_body();
    history.append(&bodies[5_000..]).unwrap();
    history.sync().unwrap();
    let snapshot = Snapshot::open(folder.path()).unwrap();
    let kinds = snapshot.blocks(0).take(2).map(|block| block.unwrap().as_bytes()[8]);
    assert_eq!(kinds.collect::<Vec<_>>(), b"BD");

    let reopened = reopen(folder.path());
    assert_eq!(read(folder.path()), bodies);
    let members = reopened.summary().members().unwrap();
    assert_eq!((members.nodes.join(" "), members.since), ("a b d".into(), 5_000));
    let holder = reopened.summary().holder(address).unwrap();
    assert_eq!((&*holder.node, holder.since), ("b", 5_002));
}

#[test]
fn a_tail_with_a_block_of_the_newest_format_is_read_past_its_next_checkpoint() {
    let mut bodies = bodies(3_000, 1);
    bodies[0] = Record::Genesis { version: FORMAT_VERSION, cell: "paint" }.to_body();
    let (folder, mut history) = empty();
    for run in [&bodies[..10], &bodies[10..]] {
        history.append(run).unwrap();
        history.sync().unwrap();
    }
    assert_eq!(Snapshot::open(folder.path()).unwrap().damage(), None);
    assert_eq!(*reopen(folder.path()).summary(), fold(&bodies));
}

#[test]
fn opening_removes_the_drafts_that_a_crash_left() {
    let (folder, history) = filled(&bodies(10, 1));
    drop(history);
    let draft = folder.path().join(".draftK3x9Qa");
    fs::write(&draft, "half a tail").unwrap();
    Snapshot::open(folder.path()).unwrap();
    assert!(draft.exists(), "a reader changes nothing");
    reopen(folder.path());
    assert!(!draft.exists());
}

#[test]
fn a_crash_before_the_sync_keeps_what_was_synced() {
    let bodies = bodies(9_000, 2);
    let (folder, mut history) = filled(&bodies[..5_000]);
    history.append(&bodies[5_000..14_000]).unwrap();
    drop(history);
    let segment = path(&folder, FileName::Segment(0));
    let torn = fs::read(&segment).unwrap();
    fs::write(&segment, &torn[..torn.len() - 999]).unwrap();

    assert_eq!(read(folder.path()), bodies[..5_000]);
    let mut history = reopen(folder.path());
    history.append(&bodies[5_000..]).unwrap();
    history.sync().unwrap();
    assert_eq!(read(folder.path()), bodies);
}

#[test]
fn records_whose_flush_may_have_failed_are_written_again() {
    let bodies = bodies(8, 3);
    let (folder, history) = filled(&bodies[..10]);
    let tail_len = || fs::metadata(path(&folder, FileName::Tail)).unwrap().len();
    let bytes_rewritten_by = |reopen: &dyn Fn()| {
        // The mark that follows a flush is left out, so that only a rewrite counts.
        let (before, len) = (bytes_written(), tail_len());
        reopen();
        bytes_written() - before - (tail_len() - len)
    };
    drop(history);
    assert_eq!(bytes_rewritten_by(&|| drop(reopen(folder.path()))), 0);

    let synced = tail_len();
    reopen(folder.path()).append(&bodies[10..]).unwrap();
    let unsynced = tail_len() - synced;
    let check = || assert_eq!(*reopen(folder.path()).summary(), fold(&bodies));
    assert!(unsynced > 0 && bytes_rewritten_by(&check) >= unsynced);
}

#[test]
fn a_torn_tail_is_no_damage_but_any_flip_in_synced_records_is() {
    let bodies = bodies(8, 3);
    let (folder, mut history) = filled(&bodies[..10]);
    let tail = path(&folder, FileName::Tail);
    let synced = fs::read(&tail).unwrap();
    history.append(&bodies[10..]).unwrap();
    let longer = fs::read(&tail).unwrap();
    for len in synced.len()..longer.len() {
        for filler in [&[][..], &[0; 4096]] {
            fs::write(&tail, [&longer[..len], filler].concat()).unwrap();
            let snapshot = Snapshot::open(folder.path()).unwrap();
            assert_eq!(snapshot.damage(), None);
            assert!(snapshot.range().end >= 10);
        }
    }
    for at in 0..synced.len() - LAST_MARK_BYTES {
        let mut flipped = synced.clone();
        flipped[at] ^= 0x10;
        fs::write(&tail, flipped).unwrap();
        assert!(Snapshot::open(folder.path()).unwrap().damage().is_some(), "byte {at}");
    }
}

#[test]
fn no_change_touches_a_sector_that_holds_synced_records_or_heads() {
    const SECTOR_BYTES: usize = 4096;
    let (bodies, key) = (bodies(40_000, 3), SigningKey::from_bytes(&[7; 32]));
    let (folder, mut history) = empty();
    let mut len = 0;
    for count in [1, 1, 30, 4_100, 1].into_iter().chain([4_096; 17]) {
        let (torn, mut synced) = (TempDir::new().unwrap(), Vec::new());
        let heads = Snapshot::open(folder.path()).unwrap().heads(0).unwrap();
        for name in [FileName::Tail, FileName::Segment(0), FileName::Heads(0)] {
            // An open file shows what is written in place, and not what replaces it.
            let file = fs::File::open(path(&folder, name));
            synced.extend(file.map(|file| (name, fs::read(path(&folder, name)).unwrap(), file)));
        }
        history.append(&bodies[len..][..count]).unwrap();
        let head = |node| SignedHead::sign(&key, b"p", "c", node, (len + count) as u64, Hash::ZERO);
        history.add_heads(&["a", "b", "c"].map(head)).unwrap();
        history.sync().unwrap();

        for (name, mut before, mut file) in synced {
            let mut after = Vec::new();
            file.read_to_end(&mut after).unwrap();
            let sectors = before.chunks_mut(SECTOR_BYTES).zip(after.chunks(SECTOR_BYTES));
            sectors.filter(|(old, new)| old != new).for_each(|(old, _)| old.fill(0xa5));
            fs::write(path(&torn, name), before).unwrap();
        }
        let snapshot = Snapshot::open(torn.path()).unwrap();
        assert_eq!((snapshot.damage(), snapshot.check_heads(0).unwrap()), (None, None));
        assert_eq!(snapshot.heads(0).unwrap(), heads);
        assert_eq!(snapshot.range().end, len as u64);
        let last_block = snapshot.blocks(snapshot.blocks_end().saturating_sub(1)).next();
        assert!(last_block.is_none_or(|block| block.unwrap().decode().is_ok()));
        len += count;
    }
    assert!(path(&folder, FileName::Heads(0)).exists());
}

#[test]
fn a_flush_that_lost_only_its_mark_is_not_written_over() {
    let bodies = bodies(8, 3);
    let (folder, history) = filled(&bodies);
    drop(history);
    let tail = path(&folder, FileName::Tail);
    let file = fs::File::options().write(true).open(&tail).unwrap();
    file.set_len(file.metadata().unwrap().len() - LAST_MARK_BYTES as u64).unwrap();
    assert_eq!(*reopen(folder.path()).summary(), fold(&bodies));
    assert_ne!(tail.metadata().unwrap().ino(), file.metadata().unwrap().ino());
}

#[test]
fn a_flip_in_a_segments_padding_is_damage() {
    let (folder, _history) = filled(&bodies(2_200, 3));
    let segment = path(&folder, FileName::Segment(0));
    flip(&segment, segment.metadata().unwrap().len() as usize - 1);
    damage(Snapshot::open(folder.path()).unwrap().check(0, || ()));
}

#[test]
fn a_checkpoint_that_is_torn_anywhere_keeps_the_synced_records_and_heads() {
    let bodies = bodies(2_200, 3);
    let head = SignedHead::sign(&SigningKey::from_bytes(&[7; 32]), b"p", "c", "a", 9, Hash::ZERO);
    let (folder, mut history) = filled(&bodies[..10]);
    history.add_heads(std::slice::from_ref(&head)).unwrap();
    let tail = path(&folder, FileName::Tail);
    let before = fs::read(&tail).unwrap();
    history.append(&bodies[10..4_100]).unwrap();
    history.sync().unwrap();
    let after = fs::read(&tail).unwrap();
    assert!(after.starts_with(&before), "the tail is appended to");
    for len in before.len()..=after.len() {
        fs::write(&tail, &after[..len]).unwrap();
        let snapshot = Snapshot::open(folder.path()).unwrap();
        assert_eq!((snapshot.damage(), snapshot.newest_heads()), (None, &[head.clone()][..]));
        assert!([10, 4_096, 4_100].contains(&snapshot.range().end));
    }
}

#[test]
fn the_tail_stays_small_however_long_the_history_grows() {
    let (bodies, (folder, mut history)) = (bodies(100_000, 3), empty());
    for run in bodies.chunks(3_000) {
        history.append(run).unwrap();
        history.sync().unwrap();
        assert!(fs::metadata(path(&folder, FileName::Tail)).unwrap().len() < 700 << 10);
    }
    assert_eq!(*reopen(folder.path()).summary(), fold(&bodies));
}

#[test]
fn the_padding_of_many_small_flushes_does_not_add_up() {
    let (bodies, (folder, mut history)) = (bodies(300, 3), empty());
    for run in bodies[..400].chunks(1) {
        history.append(run).unwrap();
        history.sync().unwrap();
        assert!(fs::metadata(path(&folder, FileName::Tail)).unwrap().len() < 700 << 10);
    }
}

#[test]
fn a_damaged_tail_is_mended_from_memory_or_salvaged_from_the_segment() {
    let bodies = bodies(5_000, 4);
    let (folder, mut history) = filled(&bodies);
    assert_eq!(history.mend_tail().unwrap(), None);
    flip(&path(&folder, FileName::Tail), 2_000);
    assert!(history.mend_tail().unwrap().is_some());
    assert_eq!(read(folder.path()), bodies);
    assert!(folder.path().join("damaged/tail.1").exists());

    fs::remove_file(path(&folder, FileName::Tail)).unwrap();
    let (history, damage) = History::open(folder.path()).unwrap();
    assert!(damage.is_some());
    assert_eq!(*history.summary(), fold(&bodies[..2 * BLOCK_RECORDS as usize]));
}

#[test]
fn damage_to_the_tail_costs_no_whole_block() {
    let bodies = bodies(7_000, 4);
    for tenths in 0..10 {
        let (folder, mut history) = empty();
        for run in bodies.chunks(3_000) {
            history.append(run).unwrap();
            history.sync().unwrap();
        }
        let tail = path(&folder, FileName::Tail);
        flip(&tail, fs::read(&tail).unwrap().len() * tenths / 10);

        let (mut history, damage) = History::open(folder.path()).unwrap();
        let kept = history.summary().len();
        assert!(
            damage.is_some() && kept >= 3 * BLOCK_RECORDS,
            "{tenths} tenths in, {kept} are left"
        );
        history.append(&bodies[kept as usize..]).unwrap();
        history.sync().unwrap();
        assert_eq!(read(folder.path()), bodies);
    }
}

#[test]
fn catches_up_from_anywhere_and_refuses_another_chain() {
    let (bodies, other) = (bodies(7_000, 5), bodies(7_000, 6));
    let (source, _history) = filled(&bodies);
    for have in [0, 100, 4096, 5_000, bodies.len() - 1] {
        let (folder, mut history) = filled(&bodies[..have]);
        blocks(source.path(), have as u64).iter().for_each(|block| history.install(block).unwrap());
        history.sync().unwrap();
        assert_eq!(read(folder.path()), bodies);
        assert_eq!(*history.summary(), fold(&bodies));
    }
    let (_folder, mut history) = filled(&other[..100]);
    for block in blocks(source.path(), 0) {
        assert_eq!(damage(history.install(&block)), Flaw::Unlinked.at(100));
    }
}

#[test]
fn scrubbing_finds_damage_and_only_a_true_copy_repairs_it() {
    let (bodies, other) = (bodies(9_000, 7), bodies(9_000, 8));
    let (folder, mut history) = filled(&bodies);
    let (lagging_peer, _history) = filled(&bodies[..9_000]);
    let (false_peer, _history) = filled(&other);
    let check = || Snapshot::open(folder.path()).unwrap().check(0, || ());
    check().unwrap();
    flip(&path(&folder, FileName::Segment(0)), 100_000);
    let found = damage(check());
    assert!((BLOCK_RECORDS..2 * BLOCK_RECORDS).contains(&found.records.start), "{found}");

    damage(history.repair(&Summary::default(), &blocks(false_peer.path(), 0)));
    history.repair(&Summary::default(), &blocks(lagging_peer.path(), 0)).unwrap();
    check().unwrap();
    assert_eq!(read(folder.path()), bodies);
    assert!(folder.path().join("damaged/0000000000000000.seg.1").exists());
}

#[test]
fn seals_releases_and_lets_a_new_node_start_after_the_archive() {
    let bodies = bodies(560_000, 9);
    assert!(bodies.len() as u64 > SEGMENT_RECORDS + BLOCK_RECORDS);
    let (folder, _history) = filled(&bodies);
    let before = Snapshot::open(folder.path()).unwrap();
    before.segments().for_each(|first| before.check(first, || ()).unwrap());
    Folder(folder.path().to_owned()).release(SEGMENT_RECORDS).unwrap();
    assert!(matches!(before.check(0, || ()), Err(Error::Archived(SEGMENT_RECORDS))));

    let after = Snapshot::open(folder.path()).unwrap();
    assert_eq!(after.range(), SEGMENT_RECORDS..bodies.len() as u64);
    let (new, mut history) = empty();
    let evidence = TempDir::new().unwrap();
    history.append(&bodies[..5_000]).unwrap();
    history.skip_to(after.summary_at(SEGMENT_RECORDS).unwrap(), evidence.path()).unwrap();
    assert_eq!(read(evidence.path()), bodies[..5_000], "what it had is kept");
    assert!(!path(&new, FileName::Segment(0)).exists(), "half a segment would hide the archive's");
    after.blocks(SEGMENT_RECORDS).for_each(|block| history.install(&block.unwrap()).unwrap());
    history.sync().unwrap();
    assert_eq!(*reopen(new.path()).summary(), fold(&bodies));

    assert_eq!(history.mend_released().unwrap(), None);
    flip(&path(&new, FileName::Released), 10);
    assert!(history.mend_released().unwrap().is_some());
    assert_eq!(Snapshot::open(new.path()).unwrap().range(), after.range());
}

#[test]
fn a_restore_keeps_every_part_before_a_bad_one() {
    let bodies = bodies(7_000, 3);
    let (source, _history) = filled(&bodies);
    let (all, archive) = (blocks(source.path(), 0), TempDir::new().unwrap());
    let key = SigningKey::from_bytes(&[7; 32]);
    let head = SignedHead::sign(&key, b"p", "c", "a", 9, fold(&bodies[..9]).head());
    for (blocks, heads) in
        [(&all[..1], vec![head.clone()]), (&all[1..2], vec![]), (&all[1..], vec![])]
    {
        let part = Part { start: Summary::default(), blocks: blocks.to_vec(), heads };
        part.put(&Folder(archive.path().to_owned())).unwrap();
    }
    let longest = path(&archive, FileName::Part(BLOCK_RECORDS, bodies.len() as u64));
    let bytes = fs::read(&longest).unwrap();
    fs::write(&longest, &bytes[..bytes.len() - 100]).unwrap();

    let (history, _) = History::open(archive.path()).unwrap();
    assert_eq!(*history.summary(), fold(&bodies[..2 * BLOCK_RECORDS as usize]));
    assert_eq!(history.newest_heads(), [head]);
    assert!(longest.exists(), "it stays as evidence");
}

#[test]
fn a_restore_is_taken_by_a_folder_that_has_been_opened_before() {
    let bodies = bodies(100, 3);
    let ((source, _history), (folder, _)) = (filled(&bodies), empty());
    let part = Part { start: Summary::default(), blocks: blocks(source.path(), 0), heads: vec![] };
    part.put(&Folder(folder.path().to_owned())).unwrap();
    let (history, damage) = History::open(folder.path()).unwrap();
    assert!(*history.summary() == fold(&bodies) && damage.is_some());
}

#[test]
fn a_restore_of_an_archives_newest_files_starts_where_they_do() {
    let bodies = bodies(560_000, 9);
    let (source, _history) = filled(&bodies);
    let snapshot = Snapshot::open(source.path()).unwrap();
    let (of_segment, of_part) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let name = FileName::Segment(SEGMENT_RECORDS);
    fs::copy(path(&source, name), path(&of_segment, name)).unwrap();
    let start = snapshot.summary_at(SEGMENT_RECORDS).unwrap();
    let part = Part { start, blocks: blocks(source.path(), SEGMENT_RECORDS), heads: Vec::new() };
    part.put(&Folder(of_part.path().to_owned())).unwrap();

    for (folder, end) in [(of_segment, snapshot.blocks_end()), (of_part, bodies.len() as u64)] {
        let (history, _) = History::open(folder.path()).unwrap();
        assert_eq!(Some(history.summary().head()), snapshot.hash_at(end).unwrap());
        assert_eq!(Snapshot::open(folder.path()).unwrap().range(), SEGMENT_RECORDS..end);
    }
}

#[test]
fn a_repair_takes_each_block_from_a_copy_in_which_it_is_sound() {
    let bodies = bodies(9_000, 7);
    let [(own, mut history), (peer, _history)] = [(); 2].map(|()| filled(&bodies));
    flip(&path(&own, FileName::Segment(0)), 100_000);
    flip(&path(&peer, FileName::Segment(0)), 20_000);
    history.repair(&Summary::default(), &blocks(peer.path(), 0)).unwrap();
    assert_eq!(read(own.path()), bodies);
}

#[test]
fn the_heads_of_lost_records_are_retired_from_every_file() {
    let (folder, mut history) = filled(&bodies(6_000, 1));
    let (key, len) = (SigningKey::from_bytes(&[1; 32]), history.summary().len());
    let sign = |len| SignedHead::sign(&key, b"plant", "cell", "a", len, Hash::ZERO);
    // As in a restored archive whose last segment is damaged, or was never copied.
    let [kept, lost, later] = [len, len + BLOCK_RECORDS, SEGMENT_RECORDS + 1].map(sign);
    for (first, heads) in [(0, vec![&kept, &lost]), (SEGMENT_RECORDS, vec![&later])] {
        let mut file = Vec::new();
        heads.iter().for_each(|head| head.put(&mut file));
        fs::write(path(&folder, FileName::Heads(first)), file).unwrap();
    }
    history.retire_heads(&history.heads_beyond(len).unwrap()).unwrap();
    let snapshot = Snapshot::open(folder.path()).unwrap();
    assert_eq!([0, SEGMENT_RECORDS].map(|first| snapshot.heads(first).unwrap()).concat(), [kept]);
    assert!(folder.path().join("damaged/0000000000000000.heads.1").exists());
}

#[test]
fn keeps_the_last_head_of_each_node_in_each_block() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let head = |node, len| SignedHead::sign(&key, b"plant", "cell", node, len, Hash([1; 32]));
    let (folder, mut history) = empty();
    for len in (1_000..=10_000).step_by(1_000) {
        history.add_heads(&[head("a", len)]).unwrap();
    }
    history.add_heads(&[head("b", 9_500), head("b", 7), head("a", 8)]).unwrap();
    history.append(bodies(3_000, 1)).unwrap();
    history.sync().unwrap();

    let kept = [("b", 7), ("a", 4_000), ("a", 8_000), ("b", 9_500), ("a", 10_000)];
    let kept = kept.map(|(node, len)| head(node, len));
    assert_eq!(Snapshot::open(folder.path()).unwrap().heads(0).unwrap(), kept);
    let public = key.verifying_key();
    assert!(kept[0].is_signed_by(&public, b"plant", "cell"));
    assert!(!kept[0].is_signed_by(&public, b"plantc", "ell"));
    assert!(!SignedHead { len: 8, ..kept[0].clone() }.is_signed_by(&public, b"plant", "cell"));
}

/// What this thread has passed to `write` and its kin.
fn bytes_written() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

fn bodies(writes: u64, seed: u64) -> Vec<Vec<u8>> {
    Traffic::new("cell", writes, seed).collect()
}

fn fold(bodies: &[Vec<u8>]) -> Summary {
    let mut summary = Summary::default();
    for body in bodies {
        summary.apply(&Record::decode(body).unwrap(), summary.head().link(body));
    }
    summary
}

fn reopen(folder: &Path) -> History {
    let (history, damage) = History::open(folder).unwrap();
    assert_eq!(damage, None);
    history
}

fn empty() -> (TempDir, History) {
    let folder = TempDir::new().unwrap();
    let history = reopen(folder.path());
    (folder, history)
}

fn filled(bodies: &[Vec<u8>]) -> (TempDir, History) {
    let (folder, mut history) = empty();
    history.append(bodies).unwrap();
    history.sync().unwrap();
    (folder, history)
}

/// The blocks as they would arrive from a peer.
fn blocks(folder: &Path, from: u64) -> Vec<Block> {
    let snapshot = Snapshot::open(folder).unwrap();
    let sent = snapshot.blocks(from).map(|block| block.unwrap().as_bytes().to_vec());
    sent.map(|bytes| Block::from_bytes(bytes).unwrap()).collect()
}

fn read(folder: &Path) -> Vec<Vec<u8>> {
    let runs: Vec<_> = blocks(folder, 0).iter().map(|block| block.decode().unwrap()).collect();
    runs.iter().flat_map(|run| run.iter().map(|linked| linked.body.to_vec())).collect()
}

fn path(folder: &TempDir, name: FileName) -> std::path::PathBuf {
    Folder(folder.path().to_owned()).path(name)
}

fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn damage(result: Result<(), Error>) -> Damage {
    match result {
        Err(Error::Damaged(damage)) => damage,
        other => panic!("expected damage, got {other:?}"),
    }
}

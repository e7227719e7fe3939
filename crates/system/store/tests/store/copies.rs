//! A folder that was copied shows it, and one that has only lost power doesn't.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use qgate_chain::{Record, WallTime};
use qgate_history::{History, SEGMENT_RECORDS};

use crate::rig::{Machine, chain, copy_dir};

const FIRST_FILE: &str = "log/0000000000000001.wal";
/// No restore follows a node's last rename sooner.
const REBOOT_TIME: Duration = Duration::from_millis(1_100);

/// A stopped machine with 20 records, and a backup that was made in the same run.
fn backed_up() -> Machine {
    let machine = Machine::new("a");
    let mut node = machine.start();
    node.restore("oven");
    let stamp = fs::read(machine.data().join("stamp")).unwrap();
    node.commit("oven", &chain("oven", 20, 1), 0);
    // Times of birth go by the kernel's tick.
    thread::sleep(Duration::from_millis(20));
    node.store.close().unwrap();
    thread::sleep(Duration::from_millis(20));
    machine.back_up();
    fs::write(machine.data().with_file_name("earlier-stamp"), stamp).unwrap();
    machine
}

fn is_copy(machine: &Machine) -> bool {
    machine.start().restore("oven").ballot.is_copy()
}

#[test]
fn a_restore_shows_even_in_place_and_outlasts_further_starts() {
    let restores: [fn(&Path); 2] = [
        |data| {
            fs::remove_dir_all(data).unwrap();
            copy_dir(&data.with_file_name("backup"), data);
        },
        |data| _ = fs::copy(data.with_file_name("earlier-stamp"), data.join("stamp")).unwrap(),
    ];
    for restore in restores {
        let machine = backed_up();
        restore(&machine.data());
        machine.reboot();
        assert!(is_copy(&machine));
        assert!(is_copy(&machine), "a restart hid it");
        machine.reboot();
        assert!(is_copy(&machine), "a reboot hid it");
    }
}

#[test]
fn a_copy_keeps_its_records() {
    let machine = backed_up();
    machine.swap_with_backup();
    machine.reboot();
    let restored = machine.start().restore("oven");
    assert!(restored.ballot.is_copy());
    assert_eq!((restored.committed, restored.damaged), (20, false));
}

/// Changes what a stamp says, as if it had been made so.
fn restate(stamp: &Path, change: impl Fn(&mut Vec<&str>)) {
    let (text, found) = (fs::read_to_string(stamp).unwrap(), fs::metadata(stamp).unwrap());
    let mut words = Vec::from_iter(text.split_whitespace());
    change(&mut words);
    fs::write(stamp, words.join(" ")).unwrap();
    fs::File::open(stamp).unwrap().set_modified(found.modified().unwrap()).unwrap();
}

#[test]
fn a_stamp_that_was_written_again_shows_a_restore_though_its_inode_is_the_same() {
    let machine = backed_up();
    let stamp = machine.data().join("stamp");
    fs::write(&stamp, fs::read(&stamp).unwrap()).unwrap();
    machine.reboot();
    assert!(is_copy(&machine));
}

#[test]
fn a_reboot_new_rights_or_an_upgrade_make_no_copy() {
    let changes: [fn(&Path); 3] = [
        |_| (),
        |stamp| fs::set_permissions(stamp, PermissionsExt::from_mode(0o600)).unwrap(),
        |stamp| restate(stamp, |words| words.truncate(3)),
    ];
    for change in changes {
        let machine = backed_up();
        change(&machine.data().join("stamp"));
        machine.reboot();
        assert!(!is_copy(&machine));
    }
}

#[test]
fn a_restore_into_the_same_files_shows_by_their_change_times() {
    fn rewrite(path: &Path, keeps_time: bool) {
        let modified = fs::metadata(path).and_then(|it| it.modified()).unwrap();
        // This leaves a log file its reserve.
        let mut file = fs::File::options().write(true).open(path).unwrap();
        file.write_all(&fs::read(path).unwrap()).unwrap();
        if keeps_time {
            fs::File::open(path).and_then(|it| it.set_modified(modified)).unwrap();
        }
    }
    let restored = [None, Some(("log/checkpoint", false)), Some((FIRST_FILE, true))];
    let machines = restored.map(|_| Machine::new("a"));
    for machine in &machines {
        let mut node = machine.start();
        node.restore("oven");
        node.commit("oven", &chain("oven", 20, 1), 0);
    }
    thread::sleep(Duration::from_millis(1_100));
    for (machine, file) in machines.iter().zip(restored) {
        // So the node's own last write would leave it.
        rewrite(&machine.data().join(FIRST_FILE), false);
        file.inspect(|&(name, keeps_time)| rewrite(&machine.data().join(name), keeps_time));
        for _ in 0..2 {
            machine.reboot();
            let ballot = machine.start().restore("oven").ballot;
            assert_eq!(
                (ballot.is_touched(), ballot.is_copy()),
                (file.is_some(), false),
                "{file:?}"
            );
        }
    }
}

#[test]
fn a_copy_that_the_boot_memo_vouches_for_is_as_good_as_its_original() {
    let machine = backed_up();
    machine.swap_with_backup();
    assert!(!is_copy(&machine));
}

/// Kills a node a moment after its 20 records, and puts these of its files back in place as they
/// were after 10. No checkpoint lies between.
fn set_back_in_place(names: &[&str]) -> Machine {
    let (machine, records) = (Machine::new("a"), chain("oven", 20, 1));
    let read = |name| fs::read(machine.data().join(name)).unwrap();
    let mut node = machine.start();
    node.restore("oven");
    let mut commit = |range: std::ops::Range<usize>| {
        let stamp = read("stamp");
        node.commit("oven", &records[..range.end], range.start);
        let mut looks = (0..600).inspect(|_| thread::sleep(Duration::from_millis(25)));
        assert!(looks.any(|_| read("stamp") != stamp), "the stamp stays as it was");
    };
    commit(0..10);
    let backup = Vec::from_iter(names.iter().map(|&name| (name, read(name))));
    commit(10..20);
    drop(node);
    backup.iter().for_each(|(name, bytes)| fs::write(machine.data().join(name), bytes).unwrap());
    machine.reboot();
    machine
}

#[test]
fn a_backup_from_after_the_last_checkpoint_shows_too_even_without_its_stamp() {
    assert!(!is_copy(&set_back_in_place(&[])));
    assert!(is_copy(&set_back_in_place(&[FIRST_FILE, "stamp"])));
    assert!(is_copy(&set_back_in_place(&[FIRST_FILE])));
}

/// A slow flush delays the node's own renames, and btrfs makes them again after a power cut.
#[test]
fn a_late_rename_is_no_restore() {
    let machine = Machine::new("a");
    let mut node = machine.start();
    node.restore("oven");
    node.commit("oven", &chain("oven", 20, 1), 0);
    drop(node);
    thread::sleep(Duration::from_millis(1_100));
    for name in [FIRST_FILE, "log/0000000000000002.wal", "log/checkpoint", "stamp"] {
        let path = machine.data().join(name);
        fs::rename(&path, path.with_extension("old")).unwrap();
        fs::rename(path.with_extension("old"), &path).unwrap();
    }
    machine.reboot();
    let ballot = machine.start().restore("oven").ballot;
    assert!(!ballot.is_touched() && !ballot.is_copy());
}

#[test]
fn segments_that_a_restore_has_left_behind_are_set_aside_and_never_taken_up() {
    let machine = backed_up();
    let history = machine.data().join("history/oven");
    let records = chain("oven", SEGMENT_RECORDS as usize + 5_000, 1);
    let (mut newer, _) = History::open(&history).unwrap();
    newer.append(records[20..].iter().map(|it| &it.1)).and_then(|()| newer.sync()).unwrap();
    fs::copy(machine.data().with_file_name("backup/history/oven/tail"), history.join("tail"))
        .unwrap();
    machine.reboot();
    assert_eq!(machine.start().restore("oven").base.len(), 20);
    assert!(history.join("damaged/0000000001048576.seg.1").exists());
    assert!(!history.join("0000000001048576.seg").exists());

    // Once the loss is known, not even the growing segment leads a salvage into the old chain.
    History::open(&history).unwrap().0.retire_heads(&[]).unwrap();
    fs::write(history.join("tail"), [0; 512]).unwrap();
    assert_eq!(History::open(&history).unwrap().0.summary().len(), 0);
}

/// The stamp is the same in the backup and after the crash, as it is within any one second.
fn shell(machine: &Machine, line: &str) {
    let status = Command::new("sh").args(["-c", line]).current_dir(&machine.root).status();
    assert!(status.unwrap().success(), "{line}");
}

/// A machine that has crashed, with a backup of its log file that has the same stamp.
fn backed_up_in_the_last_second() -> Machine {
    let (machine, records) = (Machine::new("a"), chain("oven", 20, 1));
    let mut node = machine.start();
    node.restore("oven");
    shell(&machine, "ln data/stamp stamp");
    node.commit("oven", &records[..10], 0);
    shell(&machine, &format!("mkdir -p backup/log && cp -a data/{FIRST_FILE} backup/log"));
    node.commit("oven", &records, 10);
    drop(node);
    shell(&machine, "cp -a stamp backup && rm data/stamp && mv stamp data");
    machine.reboot();
    machine
}

#[test]
fn a_backup_from_the_last_second_shows_though_a_new_owner_does_not() {
    for (command, is_restore) in [
        ("chown -R $(id -u) data && chmod -R go-rwx data && cp -al data links", false),
        ("cp -a backup/. data", true),
        ("cp backup/log/*.wal data/log", true),
        ("mv backup/log/*.wal data/log", true),
    ] {
        let machine = backed_up_in_the_last_second();
        shell(&machine, command);
        assert_eq!(is_copy(&machine), is_restore, "{command}");
    }
}

#[test]
fn without_reserves_it_shows_by_its_times() {
    for (command, is_restore) in [("true", false), ("cp -a backup/log/*.wal data/log", true)] {
        let machine = backed_up_in_the_last_second();
        // As such a file system leaves the log and the stamp.
        shell(&machine, &format!("cp data/{FIRST_FILE} log && cat log > data/{FIRST_FILE}"));
        shell(&machine, "sed s/true/false/ backup/stamp > data/stamp");
        shell(&machine, "touch -r backup/stamp data/stamp");
        thread::sleep(REBOOT_TIME);
        shell(&machine, command);
        assert_eq!(is_copy(&machine), is_restore, "{command}");
    }
}

/// A machine with two records in a folder of format 4, which has no stamp.
fn from_before_stamps(is_sealed: bool) -> Machine {
    let machine = Machine::new("a");
    let mut node = machine.start();
    node.restore("oven");
    let mut records = chain("oven", 20, 1);
    let time = WallTime(UNIX_EPOCH.elapsed().unwrap().as_micros() as i64);
    let term =
        Record::Term { term: 9, time, seed: None, leader: "a", after_break: false }.to_body();
    records.truncate(1);
    records.push((records[0].0.link(&term), term.into()));
    node.commit("oven", &records, 0);
    is_sealed.then(|| node.store.close().unwrap());
    drop(node);

    let [checkpoint, draft] = ["log/checkpoint", "log/new"].map(|it| machine.data().join(it));
    let mut bytes = fs::read(&checkpoint).unwrap();
    bytes[8] = 4;
    let (covered, sum) = bytes.split_last_chunk_mut().unwrap();
    *sum = crc32fast::hash(covered).to_le_bytes();
    fs::write(&draft, bytes).unwrap();
    fs::rename(draft, checkpoint).unwrap();
    fs::remove_file(machine.data().join("stamp")).unwrap();
    machine.reboot();
    machine
}

#[test]
fn a_folder_from_before_stamps_is_a_copy_if_it_is_younger_than_its_records() {
    for (is_copied, is_sealed) in [(false, false), (false, true), (true, false), (true, true)] {
        let machine = from_before_stamps(is_sealed);
        if is_copied {
            thread::sleep(Duration::from_millis(20));
            machine.back_up();
            machine.swap_with_backup();
        }
        let restored = machine.start().restore("oven");
        assert_eq!((restored.ballot.is_copy(), restored.committed), (is_copied, 2));
    }
}

#[test]
fn so_it_is_if_a_backup_was_put_back_into_it() {
    for (command, is_restore) in [
        ("mv data moved && mv moved data", false),
        ("cp -a backup/. data", true),
        ("cp -r backup/. data", true),
    ] {
        let machine = from_before_stamps(false);
        shell(&machine, "cp -a data backup");
        thread::sleep(REBOOT_TIME);
        shell(&machine, command);
        assert_eq!(is_copy(&machine), is_restore, "{command}");
    }
}

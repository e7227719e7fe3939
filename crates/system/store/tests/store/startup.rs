//! What a node finds when it comes back, and when the boot memo vouches for it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use qgate_cell::{Ballot, CellId, Journal, Lateness, Progress};
use qgate_chain::{Answer, DropReason, Outcome, WriteRef};
use qgate_history::History;
use qgate_store::format::SECTOR_BYTES;
use qgate_store::{Error, LogDamage, Options, Store, read_tail};

use crate::rig::{Chain, Machine, assert_holds, audit, chain, eventually, files_in, flip, hashes};

/// A killed node that flushed `chain` of the cell `c` one record to a batch. Gives its boot.
fn killed_with(chain: &Chain) -> (Machine, u64) {
    let machine = Machine::new("a");
    let mut node = machine.start();
    node.restore("c");
    (0..chain.len()).for_each(|index| node.commit("c", &chain[..=index], index));
    let boot = node.store.boot();
    (machine, boot)
}

#[test]
fn a_killed_or_closed_node_keeps_its_records_and_its_boot() {
    let chain = chain("c", 30, 1);
    let (machine, boot) = killed_with(&chain[..10]);
    assert_eq!(audit(&machine.data(), "c", 0), hashes(&chain[..10]));
    fs::write(machine.data().join("log/.draftK3x9Qa"), "half a checkpoint").unwrap();
    for (len, close) in [(10, false), (20, true), (30, false)] {
        let mut node = machine.start();
        let restored = node.restore("c");
        assert_holds(&restored, &chain[..len]);
        assert_eq!((node.store.boot(), restored.damaged), (boot, false));
        assert_eq!(restored.committed, len as u64);
        node.commit("c", &chain[..chain.len().min(len + 10)], len);
        if close {
            node.store.close().unwrap();
            assert_eq!(files_in(&machine.data().join("log")).len(), 1, "only the checkpoint");
        }
    }
    assert_eq!(audit(&machine.data(), "c", 0), hashes(&chain));
}

#[test]
fn readers_see_only_what_is_committed() {
    let (machine, chain) = (Machine::new("a"), chain("c", 10, 1));
    let mut node = machine.start();
    node.append("c", &chain, 0);
    node.log.commit(CellId::of("c"), 4);
    node.flush();
    assert_eq!(audit(&machine.data(), "c", 0), hashes(&chain[..4]));
    assert_holds(&node.restore("c"), &chain);
}

#[test]
fn a_reboot_or_a_wipe_brings_a_new_boot() {
    let chain = chain("c", 5, 1);
    let (machine, first) = killed_with(&chain);
    machine.reboot();
    let node = machine.start();
    let (second, restored) = (node.store.boot(), node.restore("c"));
    assert_holds(&restored, &chain);
    assert!(second != first && !restored.damaged);
    drop(node);
    fs::remove_dir_all(machine.data()).unwrap();
    assert_ne!(machine.start().store.boot(), second);
}

#[test]
fn a_folder_rolled_back_within_a_run_is_known_to_be_behind() {
    let (machine, chain) = (Machine::new("a"), chain("c", 6, 1));
    let mut node = machine.start();
    node.commit("c", &chain[..5], 0);
    machine.back_up();
    node.log.ballot(CellId::of("c"), &Ballot::default());
    node.flush();
    let boot = node.store.boot();
    drop(node);
    machine.swap_with_backup();
    let node = machine.start();
    assert!(node.store.boot() != boot && node.restore("c").damaged);
}

#[test]
fn running_on_another_folder_ends_the_word_for_the_first() {
    let (machine, first) = killed_with(&chain("c", 5, 1));
    machine.back_up();
    assert_eq!(take_part(&machine), first);
    machine.swap_with_backup();
    let second = take_part(&machine);
    machine.swap_with_backup();
    let node = machine.start();
    assert!(second != first && ![first, second].contains(&node.store.boot()));
    assert!(node.restore("c").damaged);
}

/// Runs the node until it has recovered in the cell `c`, and gives its boot.
fn take_part(machine: &Machine) -> u64 {
    take_part_in(machine, "c")
}

fn take_part_in(machine: &Machine, cell: &str) -> u64 {
    let mut node = machine.start();
    node.log.ballot(CellId::of(cell), &Ballot::recovered(node.store.boot()));
    node.flush();
    node.store.boot()
}

#[test]
fn a_copy_from_before_a_restart_is_known_to_be_behind() {
    let (machine, _) = killed_with(&chain("c", 5, 1));
    take_part(&machine);
    machine.back_up();
    drop(machine.start());
    machine.swap_with_backup();
    assert!(machine.start().restore("c").damaged);
}

#[test]
fn runs_on_an_empty_folder_condemn_the_true_one_only_if_they_took_part() {
    for took_part in [false, true] {
        let (machine, first) = killed_with(&chain("c", 5, 1));
        take_part(&machine);
        fs::create_dir(machine.root.path().join("backup")).unwrap();
        machine.swap_with_backup();
        (0..3).for_each(|_| drop(machine.start()));
        took_part.then(|| take_part(&machine));
        machine.swap_with_backup();
        let node = machine.start();
        assert_ne!(node.store.boot(), first);
        assert_eq!(node.restore("c").damaged, took_part);
    }
}

#[test]
fn a_folder_from_before_a_reboot_is_behind_once_another_has_taken_part() {
    let (machine, _) = killed_with(&chain("c", 5, 1));
    (0..3).for_each(|_| _ = take_part(&machine));
    machine.reboot();
    fs::create_dir(machine.root.path().join("backup")).unwrap();
    machine.swap_with_backup();
    take_part(&machine);
    machine.swap_with_backup();
    assert!(machine.start().restore("c").damaged);
}

#[test]
fn a_folder_is_behind_only_in_the_cells_that_took_part_on_another() {
    let (machine, _) = killed_with(&chain("c", 5, 1));
    take_part_in(&machine, "d");
    take_part_in(&machine, "c");
    fs::create_dir(machine.root.path().join("backup")).unwrap();
    machine.swap_with_backup();
    take_part_in(&machine, "d");
    machine.swap_with_backup();
    let node = machine.start();
    assert!(node.restore("d").damaged && !node.restore("c").damaged);
}

#[test]
fn a_copy_from_within_a_run_is_behind_after_a_run_on_an_empty_folder() {
    let (machine, chain) = (Machine::new("a"), chain("c", 6, 1));
    take_part(&machine);
    let mut node = machine.start();
    node.commit("c", &chain[..5], 0);
    machine.back_up();
    node.commit("c", &chain, 5);
    drop(node);
    fs::remove_dir_all(machine.data()).unwrap();
    drop(machine.start());
    machine.swap_with_backup();
    assert!(machine.start().restore("c").damaged);
}

#[test]
fn a_folder_that_has_since_run_with_another_memo_is_not_behind() {
    let (machine, first) = killed_with(&chain("c", 5, 1));
    take_part(&machine);
    let memo_dir = Some(machine.root.path().join("other memo"));
    drop(Store::open(Options { memo_dir, ..machine.options() }).unwrap());
    let node = machine.start();
    assert!(node.store.boot() != first && !node.restore("c").damaged);
}

#[test]
fn a_log_file_that_is_gone_or_cut_short_is_damage() {
    for is_gone in [true, false] {
        let (machine, _) = killed_with(&chain("c", 10, 1));
        let file = machine.log_file();
        machine.reboot();
        if is_gone {
            fs::copy(&file, file.with_file_name("0000000000000002.wal")).unwrap();
            fs::remove_file(&file).unwrap();
        } else {
            let file = fs::File::options().write(true).open(&file).unwrap();
            file.set_len(4 * SECTOR_BYTES as u64).unwrap();
        }
        let mut node = machine.start();
        assert!(node.restore("c").damaged);
        node.wait_for_note("is missing or cut short");
    }
}

#[test]
fn a_log_that_has_lost_its_newest_files_is_damage_however_many_are_left() {
    for (left, is_cut) in [(0, false), (1, false), (0, true), (1, true)] {
        let (machine, _) = killed_with(&chain("c", 10, 1));
        machine.reboot();
        let mut files = files_in(&machine.data().join("log"));
        files.retain(|path| path.extension().is_some_and(|it| it == "wal"));
        for file in &files[left..] {
            if is_cut { fs::write(file, "") } else { fs::remove_file(file) }.unwrap();
        }
        let mut node = machine.start();
        assert!(node.restore("c").damaged, "{left} files are whole");
        node.wait_for_note("is missing or cut short");
    }
}

#[test]
fn damage_is_kept_as_evidence_and_remembered_until_a_ballot() {
    let chain = chain("c", 10, 1);
    let (machine, boot) = killed_with(&chain);
    machine.reboot();
    let file = machine.log_file();
    flip(&file, 4 * SECTOR_BYTES + 70);
    let damaged = fs::read(&file).unwrap();
    let offset = 4 * SECTOR_BYTES as u64;
    assert_eq!(
        read_tail(&machine.data()).unwrap().damage,
        Some(LogDamage::Batch { file: 1, offset })
    );

    let mut node = machine.start();
    let restored = node.restore("c");
    assert_holds(&restored, &chain[..4]);
    assert!(restored.damaged && node.store.boot() != boot);
    node.wait_for_note("damaged at byte 16384");
    drop(node);

    let mut node = machine.start();
    assert!(node.restore("c").damaged);
    node.log.ballot(CellId::of("c"), &Ballot::default());
    node.commit("c", &chain, 4);
    drop(node);
    assert!(!machine.start().restore("c").damaged);
    let evidence = files_in(&machine.data().join("evidence")).remove(0);
    assert!(fs::read(evidence.join(file.file_name().unwrap())).unwrap() == damaged);
}

#[test]
fn a_bad_last_batch_is_a_torn_tail_unless_the_memo_saw_it_flushed() {
    let chain = chain("c", 10, 1);
    for reboot in [true, false] {
        let (machine, boot) = killed_with(&chain);
        flip(&machine.log_file(), 9 * SECTOR_BYTES + 30);
        if reboot {
            machine.reboot();
        }
        assert_eq!(audit(&machine.data(), "c", 0), hashes(&chain[..9]));
        let node = machine.start();
        let restored = node.restore("c");
        assert_holds(&restored, &chain[..9]);
        assert_eq!(restored.damaged, !reboot);
        assert_ne!(node.store.boot(), boot);
    }
}

#[test]
fn a_lost_checkpoint_leaves_the_history() {
    let chain = chain("c", 10, 1);
    let (machine, boot) = killed_with(&chain);
    let node = machine.start();
    node.restore("c");
    node.store.close().unwrap();
    drop(node);
    flip(&machine.data().join("log/checkpoint"), 20);
    assert_eq!(read_tail(&machine.data()).unwrap().damage, Some(LogDamage::Checkpoint));
    let node = machine.start();
    assert_holds(&node.restore("c"), &chain);
    assert_ne!(node.store.boot(), boot);
}

#[test]
fn a_lost_history_is_damage_and_the_log_goes_on_from_what_is_left() {
    let chain = chain("c", 20, 1);
    let (machine, _) = killed_with(&chain[..10]);
    let node = machine.start();
    node.restore("c");
    node.store.close().unwrap();
    drop(node);
    fs::remove_dir_all(machine.data().join("history/c")).unwrap();
    let mut node = machine.start();
    let restored = node.restore("c");
    assert_holds(&restored, &[]);
    assert!(restored.damaged);
    node.wait_for_note("only 0 of 10");
    node.commit("c", &chain, 0);
    drop(node);
    assert_holds(&machine.start().restore("c"), &chain);
}

#[test]
fn committed_records_that_a_longer_history_contradicts_are_kept_as_evidence() {
    let (machine, _) = killed_with(&chain("c", 10, 1));
    let (mut history, _) = History::open(&machine.data().join("history/c")).unwrap();
    history.append(chain("c", 20, 2).iter().map(|record| &record.1)).unwrap();
    history.sync().unwrap();
    let mut node = machine.start();
    assert!(node.restore("c").damaged);
    node.wait_for_note("contradicts the log");
    assert!(files_in(&machine.data().join("evidence"))[0].join("checkpoint").exists());
}

#[test]
fn a_folder_is_refused_while_in_use_or_if_it_is_anothers() {
    let machine = Machine::new("a");
    let open = |change: fn(&mut Options)| {
        let mut options = machine.options();
        change(&mut options);
        Store::open(options).err().unwrap()
    };
    let node = machine.start();
    assert!(matches!(open(|_| ()), Error::InUse(_)));
    assert!(matches!(open(|options| options.dir.push("../other")), Error::AlreadyRunning(_)));
    let boot = node.store.boot();
    drop(node);
    assert!(matches!(open(|options| options.node = "b".into()), Error::Foreign { .. }));
    assert!(matches!(open(|options| options.plant = "x".into()), Error::Foreign { .. }));
    assert_eq!(machine.start().store.boot(), boot);
    fs::remove_file(machine.data().join("log/checkpoint")).unwrap();
    assert!(matches!(open(|options| options.node = "b".into()), Error::Foreign { .. }));
    assert!(matches!(read_tail(&machine.memo_dir()), Err(Error::NotAFolder(_))));
}

#[test]
fn a_memo_that_is_deleted_under_a_running_node_comes_back() {
    let (machine, chain) = (Machine::new("a"), chain("c", 6, 1));
    let mut node = machine.start();
    let (boot, memo) = (node.store.boot(), files_in(&machine.memo_dir()).remove(0));
    node.commit("c", &chain[..3], 0);
    fs::remove_file(&memo).unwrap();
    eventually(|| memo.exists());
    node.commit("c", &chain, 3);
    let write = WriteRef { index: 5, tag: 1 };
    node.log.note(
        qgate_cell::CellKey { id: CellId::of("c"), ..Default::default() },
        write,
        Progress::Sending,
    );
    drop(node);
    let node = machine.start();
    assert_eq!(node.store.boot(), boot);
    assert_eq!(node.restore("c").notes, [(write, Progress::Sending)]);
}

#[test]
fn the_memo_knows_the_era_of_its_notes_when_the_disk_is_lost() {
    let (machine, id) = (Machine::new("a"), CellId::of("c"));
    // A ballot's first field is its term.
    let mut bytes = postcard::to_extend(&(7u64 << 20), Vec::new()).unwrap();
    bytes.extend(&postcard::to_extend(&Ballot::default(), Vec::new()).unwrap()[1..]);
    let mut node = machine.start();
    node.log.ballot(id, &postcard::from_bytes(&bytes).unwrap());
    let write = WriteRef { index: 5, tag: 1 };
    node.log.note(qgate_cell::CellKey { id, ..Default::default() }, write, Progress::Queued);
    drop(node);
    fs::remove_dir_all(machine.data()).unwrap();
    let restored = machine.start().restore("c");
    assert_eq!((restored.notes, restored.noted_era), (vec![(write, Progress::Queued)], 7));
}

#[test]
fn a_memo_that_others_could_write_is_refused() {
    let (machine, _) = killed_with(&[]);
    let memo = files_in(&machine.memo_dir()).remove(0);
    let refused = || matches!(Store::open(machine.options()), Err(Error::MemoExposed(_)));
    fs::set_permissions(&memo, fs::Permissions::from_mode(0o666)).unwrap();
    assert!(refused());
    let bait = machine.root.path().join("bait");
    fs::remove_file(&memo).unwrap();
    std::os::unix::fs::symlink(&bait, &memo).unwrap();
    assert!(refused() && !bait.exists());
}

#[test]
fn the_memo_gives_back_the_newest_note_or_none() {
    let forwarded = |answer| Progress::Settled(Outcome::Forwarded { waited_us: u32::MAX, answer });
    let long = [7; 33];
    let marked = |answer, it| Progress::Marked(Outcome::Forwarded { waited_us: 1, answer }, it);
    let lasts: [Progress<&[u8]>; 10] = [
        Progress::Queued,
        Progress::Sending,
        Progress::Settled(Outcome::InDoubt),
        Progress::Settled(Outcome::Dropped(DropReason::LeaderLost)),
        forwarded(Answer::Echo),
        forwarded(Answer::Pdu(&[0x86, 2][..])),
        forwarded(Answer::Pdu(&long[..32])),
        forwarded(Answer::Pdu(&long[..])),
        marked(Answer::Echo, Lateness::Late { late_us: u32::MAX }),
        marked(Answer::Pdu(&long[..24]), Lateness::MaybeLate { within_us: 3 }),
    ];
    let machine = Machine::new("a");
    let mut node = machine.start();
    const WRITES: u64 = 50_000;
    for index in 0..WRITES {
        for progress in [Progress::Queued, lasts[index as usize % 10]] {
            node.log.note(
                qgate_cell::CellKey { id: CellId::of("c"), ..Default::default() },
                WriteRef { index, tag: !index },
                progress,
            );
        }
    }
    drop(node);
    fs::remove_dir_all(machine.data()).unwrap();
    let node = machine.start();
    assert!(node.restore("other").notes.is_empty());
    let notes = node.restore("c").notes;
    assert!((10_000..WRITES as usize).contains(&notes.len()));
    for ((write, progress), index) in notes.iter().rev().zip((0..WRITES).rev()) {
        assert_eq!(*write, WriteRef { index, tag: !index });
        let expected =
            if index % 10 == 7 { forwarded(Answer::Unknown) } else { lasts[index as usize % 10] };
        assert_eq!(format!("{progress:?}"), format!("{expected:?}"));
    }
}

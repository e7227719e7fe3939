//! Records that somebody without a key has put into a node's folder.

use std::collections::BTreeMap;
use std::fs;

use qgate_cell::{Ballot, CellId, Journal};
use qgate_chain::{FORMAT_VERSION, Hash, Record};
use qgate_history::History;
use qgate_history::synthetic::Traffic;
use qgate_store::format::{Checkpoint, LogEntries, LogEntry};
use qgate_store::{Error, Notice};

use crate::rig::{Machine, Node, assert_holds, audit, eventually, hashes, link};
use crate::trio::{CELL, Member, Switch, open_with_keys};

/// So many records are true, and two more are invented.
const TRUE: usize = 100;

fn chain() -> Vec<(Hash, Box<[u8]>)> {
    let genesis = Record::Genesis { version: FORMAT_VERSION, cell: CELL }.to_body();
    link([genesis].into_iter().chain(Traffic::new(CELL, 200, 1).skip(1)).take(TRUE + 2))
}

/// A node that has committed the true records, the second half in a batch of its own.
fn honest(name: &str) -> (Machine, Node) {
    let machine = Machine::new(name);
    let mut node = Node::on(open_with_keys(&machine).unwrap());
    node.restore(CELL);
    node.commit(CELL, &chain()[..TRUE / 2], 0);
    node.commit(CELL, &chain()[..TRUE], TRUE / 2);
    (machine, node)
}

fn stopped(name: &str) -> Machine {
    let (machine, node) = honest(name);
    node.store.close().unwrap();
    machine
}

fn invent_history(machine: &Machine) {
    let (mut history, _) = History::open(&machine.data().join("history").join(CELL)).unwrap();
    history.append(chain()[TRUE..].iter().map(|record| &record.1)).unwrap();
    history.sync().unwrap();
}

/// Has an empty node try to copy from `a`, and checks that it gets no invented record.
fn assert_refused(switch: &Switch) {
    let mut b = Member::with(switch, "b", &[]);
    b.services.fetch(CellId::of(CELL), "a");
    b.node.wait_for_note("no node has signed it");
    assert_eq!(audit(&b.machine.data(), CELL, 0), []);
}

#[test]
fn an_invented_end_of_a_history_is_neither_signed_nor_copied_however_often_its_node_starts() {
    let machine = stopped("a");
    invent_history(&machine);
    for _ in 0..2 {
        let mut node = Node::on(open_with_keys(&machine).unwrap());
        assert!(node.restore(CELL).damaged);
        node.wait_for_note("no node has signed");
        node.log.ballot(CellId::of(CELL), &Ballot::default());
        node.flush();
    }
    let switch = Switch::default();
    let a = Member::on(&switch, machine);
    assert_refused(&switch);
    // Two rounds of signatures give it time to sign, and to be asked.
    let mut c = Member::on(&switch, stopped("c"));
    eventually(|| c.signed()[2] == TRUE as u64);
    c.node.commit(CELL, &chain(), TRUE);
    eventually(|| c.signed()[2] > TRUE as u64);
    assert_eq!((a.signed()[0], c.signed()[0]), (0, 0));
}

#[test]
fn an_end_that_is_invented_behind_a_running_node_is_not_copied() {
    assert!((0..10).any(|_| is_refused_behind_a_running_node()), "no round kept the invented end");
}

/// Fails if an invented record is copied, and says whether the copy was refused.
fn is_refused_behind_a_running_node() -> bool {
    let switch = Switch::default();
    let a = Member::on(&switch, stopped("a"));
    eventually(|| a.signed()[0] == TRUE as u64);
    // This has it flush its head, which it would otherwise do on top of the invented end.
    Member::with(&switch, "c", &[]).fetch("a");
    switch.lock().remove("c");
    invent_history(&a.machine);
    // A later flush of its own can still overwrite that end, which leaves only true records.
    let mut b = Member::with(&switch, "b", &[]);
    b.services.fetch(CellId::of(CELL), "a");
    let is_refused = b.node.wait_for(|notice| match notice {
        Notice::Note { text, .. } if text.contains("no node has signed it") => Some(true),
        Notice::Installed { .. } => Some(false),
        _ => None,
    });
    let copied = if is_refused { 0 } else { TRUE };
    assert_eq!(audit(&b.machine.data(), CELL, 0), hashes(&chain()[..copied]));
    is_refused
}

#[test]
fn a_true_end_that_only_its_node_has_signed_is_copied() {
    let switch = Switch::default();
    let machine = stopped("a");
    assert!(!Node::on(open_with_keys(&machine).unwrap()).restore(CELL).damaged);
    let _a = Member::on(&switch, machine);
    assert_eq!(Member::with(&switch, "b", &[]).fetch("a").len(), TRUE as u64);
}

/// The files are those of an honest survivor.
#[test]
// Open bug 47.
#[should_panic(expected = "invented records were copied")]
fn an_end_that_was_invented_with_its_nodes_key_is_not_copied() {
    let (switch, machine) = (Switch::default(), stopped("a"));
    {
        let mut forger = Node::on(open_with_keys(&machine).unwrap());
        forger.restore(CELL);
        forger.commit(CELL, &chain(), TRUE);
        forger.store.close().unwrap();
    }
    let _a = Member::on(&switch, machine);
    let copied = Member::with(&switch, "b", &[]).fetch("a").len();
    assert!(copied <= TRUE as u64, "invented records were copied");
}

#[test]
fn an_accepted_loss_goes_on_from_a_history_that_nothing_vouches_for() {
    let (switch, machine) = (Switch::default(), stopped("a"));
    invent_history(&machine);
    let mut a = Member::on(&switch, machine);
    a.node.log.ballot(CellId::of(CELL), &Ballot::after_loss());
    a.node.flush();
    let mut b = Member::with(&switch, "b", &[]);
    b.fetch("a");
    assert_eq!(audit(&b.machine.data(), CELL, 0), hashes(&chain()));
}

/// Kills an honest node, has `forge` change its checkpoint and its batches, and starts it again.
fn start_after(
    forge: impl FnOnce(&mut Option<Checkpoint>, &mut Vec<Vec<u8>>),
) -> Result<Node, Error> {
    let (machine, node) = honest("a");
    drop(node);
    machine.reboot();
    let path = machine.data().join("log/checkpoint");
    let start = Checkpoint::decode(&fs::read(&path).unwrap()).unwrap();
    let mut file = fs::read(machine.log_file()).unwrap();
    let (mut state, mut batches) = (start.clone(), Vec::new());
    state.replay(&BTreeMap::from([(start.position.file, &file)])).unwrap();
    let mut rest = &file[..state.position.offset as usize];
    while let Some(header) = rest.get(..16) {
        let len = u32::from_le_bytes(header[4..8].try_into().unwrap()) as usize;
        batches.push(rest[16..16 + len].to_vec());
        rest = &rest[start.alignment.framed_len(&rest[16..16 + len])..];
    }
    let mut checkpoint = None;
    forge(&mut checkpoint, &mut batches);
    if let Some(forged) = checkpoint {
        fs::write(path, Checkpoint { cells: forged.cells, ..start.clone() }.encode()).unwrap();
    }
    let (mut position, mut forged) = (start.position, Vec::new());
    batches.iter().for_each(|payload| position.frame(payload, &mut forged));
    forged.resize(file.len(), 0);
    file = forged;
    fs::write(machine.log_file(), file).unwrap();
    let node = open_with_keys(&machine).map(Node::on)?;
    assert_holds(&node.restore(CELL), &chain()[..TRUE]);
    Ok(node)
}

/// The entries that append and commit the invented records.
fn invented_entries() -> Vec<u8> {
    let (mut payload, cell) = (Vec::new(), CellId::of(CELL));
    for (index, (hash, body)) in (0..).zip(&chain()).skip(TRUE) {
        LogEntry::Append { index, hash: *hash, body }.encode(cell, &mut payload);
    }
    LogEntry::Commit { len: TRUE as u64 + 2 }.encode(cell, &mut payload);
    payload
}

#[test]
fn a_log_with_anything_that_its_node_did_not_sign_is_refused() {
    let is_refused = |started| matches!(started, Err(Error::UnsignedLog(_)));
    assert!(start_after(|_, _| ()).is_ok());
    assert!(is_refused(start_after(|_, batches| batches.push(invented_entries()))));
    for batch in 0..2 {
        assert!(is_refused(start_after(|_, batches| batches[batch].extend(invented_entries()))));
    }
    assert!(is_refused(start_after(|_, batches| {
        let mut entries = LogEntries(&batches[1]);
        entries.next();
        let signature = &batches[1][..batches[1].len() - entries.0.len()];
        batches.push([signature, &invented_entries()].concat());
    })));
    assert!(is_refused(start_after(|checkpoint, batches| {
        let state = checkpoint.insert(Checkpoint::default());
        batches.drain(..).chain([invented_entries()]).for_each(|it| state.apply(&it).unwrap());
    })));
}

#[test]
fn a_log_that_the_memo_has_seen_signed_cannot_pass_for_an_earlier_releases() {
    let machine = Machine::new("a");
    drop(open_with_keys(&machine).unwrap());
    let path = machine.data().join("log/checkpoint");
    fs::write(&path, Checkpoint::decode(&fs::read(&path).unwrap()).unwrap().encode()).unwrap();
    assert!(matches!(open_with_keys(&machine), Err(Error::UnsignedLog(_))));
}

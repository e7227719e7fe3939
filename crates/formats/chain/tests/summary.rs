//! What a summary remembers, and that it stays small.

use std::collections::HashSet;

use qgate_chain::{
    Answer, CloseCause, Closed, DropReason, Hash, Leaf, Names, Opened, Origin, Outcome, Outcomes,
    PutOffNews, Receipt, Receipts, Record, Renewed, Revision, Statement, Summary, Topic, Transport,
    WallTime, Write, WriteRef, WriteVersion,
};

fn apply(summary: &mut Summary, record: &Record<'_>) -> WriteRef {
    let (index, hash) = (summary.len(), summary.head().link(&record.to_body()));
    summary.apply(record, hash);
    WriteRef { index, tag: hash.tag() }
}

fn write(summary: &mut Summary, incarnation: u64, sequence: u64) -> WriteRef {
    write_to(summary, 1, incarnation, sequence)
}

fn write_to(summary: &mut Summary, unit: u8, incarnation: u64, sequence: u64) -> WriteRef {
    let write = Write {
        origin: Origin { incarnation, sequence },
        time: WallTime(0),
        version: WriteVersion::V1 { retry_of: None, ids_advance: false },
        session: None,
        station_name: "",
        station: "127.0.0.1:1".parse().unwrap(),
        controller: "oven",
        unit,
        transaction: 1,
        pdu: &[6, 0, 1, 0, 3],
    };
    apply(summary, &Record::Write(write))
}

fn settle(summary: &mut Summary, write: WriteRef, outcome: Outcome) {
    let mut list = Vec::new();
    outcome.encode(write.index, &mut list);
    apply(summary, &Record::Outcomes(Outcomes::parse(&list).unwrap()));
}

#[test]
fn a_doubt_can_be_amended_and_a_final_outcome_cannot() {
    let summary = &mut Summary::default();
    let first = write(summary, 1, 1);
    assert!(summary.is_open(first));
    assert!(!summary.is_open(WriteRef { tag: !first.tag, ..first }));

    settle(summary, first, Outcome::InDoubt);
    assert!(!summary.is_open(first) && summary.is_in_doubt(first));

    settle(summary, first, Outcome::Dropped(DropReason::LeaderLost));
    settle(summary, first, Outcome::InDoubt);
    assert!(!summary.is_open(first) && !summary.is_in_doubt(first));
}

#[test]
fn an_unanswered_write_is_remembered_until_its_controller_answers_a_later_one() {
    let summary = &mut Summary::default();
    let time = WallTime(0);
    apply(summary, &Record::Layout { time, digest: 1, deadline_us: 1, names: Names::Kept });
    let unread = |summary: &Summary| Vec::from_iter(summary.unread().map(|it| it.write));
    let writes = [1, 2, 3].map(|sequence| write(summary, 1, sequence));
    assert_eq!(unread(summary), writes);
    assert!(summary.unread().all(|it| it.is_for("oven") && !it.is_for("dryer")));

    settle(summary, writes[0], Outcome::Forwarded { waited_us: 1, answer: Answer::Unknown });
    settle(summary, writes[1], Outcome::Dropped(DropReason::Held));
    let mut stored = Vec::new();
    summary.encode(&mut stored);
    let summary = &mut Summary::decode(4, &mut &stored[..]).unwrap();
    assert_eq!(unread(summary), [writes[0], writes[2]]);

    settle(summary, writes[2], Outcome::Forwarded { waited_us: 1, answer: Answer::Echo });
    assert!(unread(summary).is_empty());
}

#[test]
fn an_incarnation_in_use_outlasts_any_number_of_restarts_of_others() {
    let summary = &mut Summary::default();
    for restart in 1..1000 {
        write(summary, 0, restart);
        write(summary, restart, 1);
    }
    assert!(summary.has_reached(Origin { incarnation: 0, sequence: 999 }));
    assert!(!summary.has_reached(Origin { incarnation: 0, sequence: 1000 }));
    assert!(!summary.has_reached(Origin { incarnation: 1, sequence: 1 }));
}

#[test]
fn a_device_s_newest_address_is_remembered_across_storage() {
    let summary = &mut Summary::default();
    let (origin, time) = (Origin { incarnation: 1, sequence: 1 }, WallTime(0));
    for (device, host) in [("a:502", 1), ("b:502", 2), ("a:502", 3)] {
        let address = [10, 0, 0, host].into();
        apply(summary, &Record::Destination { origin, time, address, device });
    }
    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    let stored = Summary::decode(summary.version(), &mut &bytes[..]).unwrap();
    let said = stored.destination("a:502").map(|it| (it.address, it.since));
    assert_eq!((said, stored.version(), &stored), (Some(([10, 0, 0, 3].into(), 2)), 6, &*summary));
}

#[test]
fn exemptions_are_remembered_across_storage() {
    let summary = &mut Summary::default();
    let (origin, time) = (Origin { incarnation: 1, sequence: 1 }, WallTime(0));
    for (device, is_exempt) in [("a:502", true), ("b:502", true), ("a:502", false)] {
        apply(summary, &Record::Exemption { origin, time, is_exempt, device });
    }
    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    let stored = Summary::decode(summary.version(), &mut &bytes[..]).unwrap();
    let said = stored.exemptions().iter().map(|it| (it.device.as_str(), it.is_exempt, it.since));
    assert_eq!(Vec::from_iter(said), [("b:502", true, 1), ("a:502", false, 2)]);
    assert_eq!((stored.version(), &stored), (3, &*summary));
}

#[test]
fn the_newest_resent_writes_are_remembered_across_storage() {
    let summary = &mut Summary::default();
    let (origin, time) = (Origin { incarnation: 1, sequence: 1 }, WallTime(0));
    apply(summary, &Record::Members { origin, time, nodes: ["a", "b", "c"] });
    for of in (0..2_000).rev() {
        let station = "127.0.0.1:1".parse().unwrap();
        apply(summary, &Record::Resend { origin, time, station, of: 2 * of });
    }
    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    let stored = Summary::decode(summary.version(), &mut &bytes[..]).unwrap();
    assert_eq!(stored, *summary);
    assert_eq!([0, 3_997, 3_998].map(|index| stored.is_resent(index)), [false, false, true]);
}

fn seeded_term(seed: u8) -> Record<'static> {
    Record::Term {
        term: 1,
        time: WallTime(0),
        seed: Some([seed; 32]),
        leader: "a",
        after_break: false,
    }
}

#[test]
fn the_revision_and_the_open_connections_are_remembered_across_storage() {
    let summary = &mut Summary::default();
    let (origin, time) = (Origin { incarnation: 9, sequence: 1 }, WallTime(0));
    let (hash, parent) = (Hash([7; 32]), Hash::ZERO);
    apply(summary, &seeded_term(1));
    apply(
        summary,
        &Record::Revision(Revision { time, number: 3, hash, parent, person: "", reason: "" }),
    );
    let opened = Record::Opened(Opened {
        origin,
        time,
        lease_ms: 3,
        transport: Transport::Tcp,
        is_outbound: false,
        remote: "127.0.0.1:1".parse().unwrap(),
        port: 80,
        remote_name: "",
        controller: "oven",
    });
    let [of, open] = [(); 2].map(|()| apply(summary, &opened).index);
    let cause = CloseCause::Idle;
    let closed = Closed {
        origin,
        time,
        of,
        cause,
        may_set_values: true,
        bytes_to_controller: 0,
        bytes_from_controller: 0,
    };
    apply(summary, &Record::Closed(closed));
    // Neither a clock that has stepped back nor another process changes when the lease ends.
    for (incarnation, later_us) in [(9, 1000), (9, 500), (8, 9000)] {
        let (origin, time) = (Origin { incarnation, ..origin }, WallTime(time.0 + later_us));
        apply(summary, &Record::Renewed(Renewed { origin, time, lease_ms: 3 }));
    }

    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    let stored = Summary::decode(summary.version(), &mut &bytes[..]).unwrap();
    assert_eq!((stored.version(), &stored), (5, &*summary));
    assert_eq!(stored.revision().map(|it| (it.number, it.hash, it.since)), Some((3, hash, 1)));
    let passages = stored.passages().iter().map(|it| (it.index, it.origin, it.leased_at, it.until));
    assert!(passages.eq([(open, origin, open + 3, WallTime(time.0 + 4000))]));
    let reaches_beyond = |name: &str| stored.passages()[0].reaches_beyond(&[name.into()]);
    assert!(reaches_beyond("belt") && !reaches_beyond("oven"));
}

#[test]
fn a_chain_that_goes_from_format_3_to_5_still_has_an_unknown_past() {
    for (version, is_unknown) in [(3, true), (4, false), (5, false)] {
        let summary = &mut Summary::default();
        apply(summary, &Record::Genesis { version, cell: "paint" });
        apply(summary, &seeded_term(1));
        assert_eq!(summary.version(), 5);
        assert_eq!(
            [summary.has_unknown_past("oven"), summary.lacks_first_layout()],
            [is_unknown; 2]
        );
    }
}

/// The leaves of an outcomes record, after a term with this seed and a write with this sequence.
fn leaves_after(seed: u8, sequence: u64) -> Vec<Leaf> {
    let (summary, mut list) = (&mut Summary::default(), Vec::new());
    // The other links are fixed, as if the leaves' holder knew them.
    summary.apply(&seeded_term(seed), Hash::ZERO);
    write(summary, 1, sequence);
    <Outcome>::InDoubt.encode(1, &mut list);
    Statement::Receipts(Receipts { receipt: Receipt::Closed, first: 2, others: 0b10 })
        .encode(&mut list);
    let record = Record::Outcomes(Outcomes::parse(&list).unwrap());
    summary.apply(&record, Hash::ZERO);
    summary.salts().unwrap().leaves(2, &record.to_body()).collect()
}

#[test]
fn each_leaf_speaks_of_one_write_under_a_salt_that_takes_every_seed_and_link() {
    let leaves = leaves_after(1, 1);
    let bodies =
        ["03000000000000000100", "0300000000000000021200000000", "0300000000000000041200000000"];
    assert_eq!(Vec::from_iter(leaves.iter().map(|it| hex::encode(&it.body))), bodies);

    let all = [leaves, leaves_after(2, 1), leaves_after(1, 2)].concat();
    let hashes = HashSet::<_>::from_iter(all.iter().map(Leaf::hash));
    let salts = HashSet::<_>::from_iter(all.iter().map(|it| it.salt));
    assert_eq!([hashes.len(), salts.len()], [9; 2]);
}

#[test]
fn a_stored_summary_says_from_where_its_chain_records_its_breaks() {
    let (time, seed) = (WallTime(0), Some([0; 32]));
    let term = |after_break| Record::Term { term: 1, time, seed, leader: "a", after_break };
    for (version, before, after) in [(1, None, 2), (6, None, 2), (7, Some(0), 0)] {
        let summary = &mut Summary::default();
        apply(summary, &Record::Genesis { version, cell: "oven" });
        apply(summary, &term(false));
        assert_eq!(summary.records_breaks_from(), before);
        apply(summary, &term(true));
        apply(summary, &term(true));
        let mut bytes = Vec::new();
        summary.encode(&mut bytes);
        let stored = Summary::decode(summary.version(), &mut &bytes[..]).unwrap();
        assert_eq!((stored.records_breaks_from(), &stored), (Some(after), &*summary));
    }
}

fn stored(summary: &Summary) -> Summary {
    let mut bytes = Vec::new();
    summary.encode(&mut bytes);
    Summary::decode(summary.version(), &mut &bytes[..]).unwrap()
}

#[test]
fn a_unit_owes_a_write_s_reply_until_that_very_unit_answers_a_later_one() {
    let (summary, time) = (&mut Summary::default(), WallTime(0));
    apply(summary, &Record::Genesis { version: 7, cell: "oven" });
    apply(summary, &Record::Layout { time, digest: 1, deadline_us: 1, names: Names::Kept });
    let mut owing_after = |unit, answer| {
        let write = write_to(summary, unit, 1, summary.len());
        settle(summary, write, Outcome::Forwarded { waited_us: 0, answer });
        HashSet::<_>::from_iter(stored(summary).owed_writes().map(|it| it.unit))
    };
    assert_eq!(owing_after(2, Answer::Unknown), [2].into());
    assert_eq!(owing_after(1, Answer::Echo), [2].into());
    assert_eq!(owing_after(2, Answer::Echo), [].into());
    assert_eq!(owing_after(2, Answer::Pdu([0x86, 5].into())), [2].into());
    assert_eq!(owing_after(2, Answer::Pdu([0x86, 3].into())), [].into());
}

#[test]
fn exception_5_stands_until_each_is_answered_or_the_device_is_declared() {
    use PutOffNews::*;
    let cases: [(&[_], _); 5] = [
        (&[Began], true),
        (&[Began, Answered], false),
        (&[Began, Began, Answered], true),
        (&[Lasts, Answered], true),
        (&[Lasts, Began, Declared], false),
    ];
    for (notes, stands) in cases {
        let summary = &mut Summary::default();
        apply(summary, &Record::Genesis { version: 7, cell: "oven" });
        for news in notes {
            let origin = Origin { incarnation: 1, sequence: summary.len() };
            let (time, topic, text) =
                (WallTime(0), Topic::Exception5, &news.text("[::1]:502", 2, 3));
            apply(summary, &Record::Note { origin, time, topic, node: "a", text });
        }
        let kept = stored(summary);
        let kept =
            Vec::from_iter(kept.put_off().iter().map(|it| (&*it.device, it.unit, it.function)));
        assert_eq!(kept, Vec::from_iter(stands.then_some(("[::1]:502", 2, 3))), "{notes:?}");
    }
}

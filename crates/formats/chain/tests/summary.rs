//! What a summary remembers, and that it stays small.

use qgate_chain::{
    Answer, DropReason, Names, Origin, Outcome, Outcomes, Record, Summary, WallTime, Write,
    WriteRef, WriteVersion,
};

fn apply(summary: &mut Summary, record: &Record<'_>) -> WriteRef {
    let (index, hash) = (summary.len(), summary.head().link(&record.to_body()));
    summary.apply(record, hash);
    WriteRef { index, tag: hash.tag() }
}

fn write(summary: &mut Summary, incarnation: u64, sequence: u64) -> WriteRef {
    let write = Write {
        origin: Origin { incarnation, sequence },
        time: WallTime(0),
        version: WriteVersion::V1 { retry_of: None, ids_advance: false },
        station_name: "",
        station: "127.0.0.1:1".parse().unwrap(),
        controller: "oven",
        unit: 1,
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

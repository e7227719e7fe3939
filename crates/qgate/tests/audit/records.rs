//! Hand-made records, for the cases that synthetic traffic lacks.

use qgate_chain::{
    Answer, DropReason, Origin, Outcome, Outcomes, Record, Topic, WallTime, Write, WriteVersion,
};
use qgate_history::synthetic::START;

use crate::site::Bodies;

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const ORIGIN: Origin = Origin { incarnation: 1, sequence: 1 };
pub(crate) const CONFIRMED: Outcome<&[u8]> =
    Outcome::Forwarded { waited_us: 5, answer: Answer::Echo };
pub(crate) const DROPPED: Outcome<&[u8]> = Outcome::Dropped(DropReason::NoQuorum);

/// So many microseconds after the chain began.
pub(crate) fn after(micros: i64) -> WallTime {
    WallTime(START.0 + micros)
}

/// A write from 10.0.0.7 to unit 1.
pub(crate) fn command<'a>(controller: &'a str, after_us: i64, pdu: &'a [u8]) -> Write<'a> {
    Write {
        origin: ORIGIN,
        time: after(after_us),
        version: WriteVersion::V2 { resendable: true, early_ms: 0, denied: false },
        session: None,
        station_name: "",
        station: "10.0.0.7:50122".parse().unwrap(),
        controller,
        unit: 1,
        transaction: 7,
        pdu,
    }
}

pub(crate) fn write(controller: &str, after_us: i64, pdu: &[u8]) -> Vec<u8> {
    Record::Write(command(controller, after_us, pdu)).to_body()
}

/// Appends a write and its outcome, and gives the write's index.
pub(crate) fn settle(bodies: &mut Bodies, write: Write<'_>, end: Outcome<&[u8]>) -> u64 {
    let index = bodies.len() as u64;
    bodies.extend([Record::Write(write).to_body(), outcome(index, end)]);
    index
}

pub(crate) fn outcome(index: u64, outcome: Outcome<&[u8]>) -> Vec<u8> {
    let mut list = Vec::new();
    outcome.encode(index, &mut list);
    Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body()
}

pub(crate) fn note(text: &str) -> Vec<u8> {
    Record::Note { origin: ORIGIN, time: START, topic: Topic::Operator, node: "a", text }.to_body()
}

pub(crate) fn release_note() -> Vec<u8> {
    Record::Note { origin: ORIGIN, time: START, topic: Topic::Released, node: "a", text: "" }
        .to_body()
}

/// Appends notes until the next record has the index `len`.
pub(crate) fn pad(bodies: &mut Bodies, len: usize) {
    bodies.resize(len, note("filler"));
}

/// Records of the rarer shapes, for the verifier in Python.
pub(crate) fn oddities(first: u64) -> Bodies {
    let forwarded = |answer| Outcome::Forwarded { waited_us: 70_000, answer };
    let of_version =
        |version| Record::Write(Write { version, ..command("oven", 9, &[6; 5]) }).to_body();
    let early = of_version(WriteVersion::V2 { resendable: false, early_ms: 70_000, denied: false });
    let retry = of_version(WriteVersion::V1 { retry_of: first.try_into().ok(), ids_advance: true });
    let named = Record::Write(Write { station_name: "batch,hall", ..command("oven", 9, &[6; 5]) });
    let (origin, time) = (ORIGIN, START);
    vec![
        write("oven", -5, &[100]),
        write("oven", 5, &[90; 1000]),
        note("déjà vu"),
        outcome(first, forwarded(Answer::Pdu(&[0xe4, 1][..]))),
        outcome(first + 1, Outcome::InDoubt),
        outcome(first + 1, forwarded(Answer::Pdu(&[90; 300][..]))),
        early.clone(),
        early,
        retry.clone(),
        retry,
        named.to_body(),
        named.to_body(),
        outcome(first + 6, forwarded(Answer::Unknown)),
        outcome(first + 7, Outcome::Dropped(DropReason::Denied)),
        Record::Late { origin, time, of: first, late_us: 3, overtaken: true }.to_body(),
        Record::Members { origin, time, nodes: ["a", "b", "c"] }.to_body(),
        Record::Note { origin, time, topic: Topic::LossAccepted, node: "a", text: "" }.to_body(),
    ]
}

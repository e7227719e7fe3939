//! Each record has exactly one body, and no bytes make the decoder panic.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use qgate_chain::{
    Act, Action, Answer, Certificate, CloseCause, Closed, DecodeError, DropReason, Hash, IdStyle,
    Names, Observed, Opened, Origin, Outcome, Outcomes, PDU_BYTES_MAX, Purpose, Receipt, Receipts,
    Record, Remark, Renewed, Revision, Session, Statement, Topic, Transport, WallTime, Write,
    WriteVersion,
};

fn pdu() -> impl Strategy<Value = Vec<u8>> {
    vec(any::<u8>(), 1..=PDU_BYTES_MAX)
}

fn outcome() -> impl Strategy<Value = Outcome> {
    let pdu = vec(any::<u8>(), 1..400).prop_map(|pdu| Answer::Pdu(pdu.into()));
    let answer = prop_oneof![Just(Answer::Echo), Just(Answer::Unknown), pdu];
    prop_oneof![
        Just(Outcome::InDoubt),
        select(&DropReason::ALL[..]).prop_map(Outcome::Dropped),
        (any::<u32>(), answer)
            .prop_map(|(waited_us, answer)| Outcome::Forwarded { waited_us, answer }),
    ]
}

/// Mostly of one kind and close together, as in a flood, but in any order.
fn receipts() -> impl Strategy<Value = Vec<(u64, Receipt)>> {
    let index = prop_oneof![4 => 0..80u64, 1 => u64::MAX - 40..=u64::MAX];
    vec((index, prop_oneof![3 => Just(Receipt::Delivered), 1 => select(&Receipt::ALL[..])]), 0..12)
}

fn pick<T: Copy>(all: &[T], number: u64) -> T {
    all[number as usize % all.len()]
}

prop_compose! {
    /// The fields of a record of any kind.
    fn fields()(
        kind in 0..28u8,
        numbers in any::<[u64; 4]>(),
        retry_of in any::<Option<NonZeroU64>>(),
        flag in any::<bool>(),
        station in any::<(IpAddr, u16)>(),
        name in "\\PC{0,16}",
        text in "\\PC{0,200}",
        pdu in pdu(),
        topic in select(&Topic::ALL[..]),
        outcomes in vec((any::<u64>(), outcome()), 0..8),
        repeats in vec(any::<(u64, u64)>(), 0..2),
        receipts in receipts(),
    ) -> Fields {
        let mut list = Vec::new();
        outcomes.iter().for_each(|(index, outcome)| outcome.encode(*index, &mut list));
        repeats.into_iter().for_each(|(write, of)| Statement::Repeat { write, of }.encode(&mut list));
        Receipts::group(receipts.into_iter()).for_each(|it| Statement::Receipts(it).encode(&mut list));
        let station = station.into();
        Fields { kind, numbers, retry_of, flag, station, name, text, pdu, topic, list }
    }
}

#[derive(Debug)]
struct Fields {
    kind: u8,
    numbers: [u64; 4],
    retry_of: Option<NonZeroU64>,
    flag: bool,
    station: SocketAddr,
    name: String,
    text: String,
    pdu: Vec<u8>,
    topic: Topic,
    list: Vec<u8>,
}

impl Fields {
    fn record(&self) -> Record<'_> {
        let Self { numbers: [incarnation, sequence, time, number], station, topic, .. } = *self;
        let (origin, time) = (Origin { incarnation, sequence }, WallTime(time as i64));
        let (name, transport) = (&*self.name, pick(&Transport::ALL, sequence));
        match self.kind {
            0 => Record::Genesis { version: number as u16, cell: &self.name },
            1 | 15 | 27 => Record::Term {
                term: number,
                time,
                seed: (self.kind != 1).then(|| Hash::ZERO.link(&self.pdu).0),
                after_break: self.kind == 27,
                leader: &self.name,
            },
            2 | 7 | 12 | 16 => Record::Write(Write {
                origin,
                time,
                version: match self.kind {
                    2 => WriteVersion::V1 { retry_of: self.retry_of, ids_advance: self.flag },
                    _ => WriteVersion::V2 {
                        resendable: self.flag,
                        early_ms: (number % 3) as u32,
                        denied: self.flag && number % 2 == 0,
                    },
                },
                session: (self.kind == 16).then(|| Session {
                    number: number as u32,
                    ordinal: (number >> 32) as u32,
                    ids: pick(&IdStyle::ALL, number),
                    transport,
                    undated: self.flag && number % 3 == 0,
                    certificate: self.retry_of.map(|_| Certificate { name, role: "operator" }),
                }),
                station_name: if self.kind >= 12 { &self.name } else { "" },
                station,
                controller: &self.name,
                unit: (number >> 16) as u8,
                transaction: number as u16,
                pdu: &self.pdu,
            }),
            3 => Record::Outcomes(Outcomes::parse(&self.list).unwrap()),
            4 => Record::Resend { origin, time, station, of: number },
            5 => Record::Refused { origin, time, until: WallTime(!time.0), count: number },
            6 => Record::Note { origin, time, topic, node: &self.name, text: &self.text },
            8 => Record::Late {
                origin,
                time,
                of: number,
                late_us: !number as u32,
                overtaken: self.flag,
            },
            9 => Record::Address { origin, time, address: station.ip(), holder: &self.name },
            11 => Record::Exemption { origin, time, is_exempt: self.flag, device: &self.text },
            26 => Record::Destination { origin, time, address: station.ip(), device: &self.text },
            14 => Record::MaybeLate { origin, time, of: number, within_us: !number as u32 },
            13 => Record::Layout {
                time,
                digest: number,
                deadline_us: !number as u32,
                names: [Names::Kept, Names::Changed, Names::Unknown][(number % 3) as usize],
            },
            10 => Record::Members { origin, time, nodes: ["a", name, "c"] },
            _ => self.event_of_version_5(origin, time),
        }
    }

    fn event_of_version_5(&self, origin: Origin, time: WallTime) -> Record<'_> {
        let Self { numbers: [_, sequence, _, number], station, .. } = *self;
        let (name, text, transport) = (&*self.name, &*self.text, pick(&Transport::ALL, sequence));
        match self.kind {
            17 => {
                let [hash, parent] = [name, text].map(|it| Hash::ZERO.link(it.as_bytes()));
                Record::Revision(Revision {
                    time,
                    number,
                    hash,
                    parent,
                    person: name,
                    reason: text,
                })
            }
            18 => {
                let (action, node, subject) = (pick(&Action::ALL, number), "a", "b, c");
                Record::Act(Act { origin, time, action, node, person: name, subject, reason: text })
            }
            20 => Record::Opened(Opened {
                origin,
                time,
                lease_ms: number as u32,
                transport,
                is_outbound: self.flag,
                remote: station,
                port: number as u16,
                remote_name: name,
                controller: "oven",
            }),
            21 => Record::Closed(Closed {
                origin,
                time,
                of: number,
                cause: pick(&CloseCause::ALL, number),
                may_set_values: sequence.is_multiple_of(2),
                bytes_to_controller: !number,
                bytes_from_controller: !sequence,
            }),
            23 => Record::Renewed(Renewed { origin, time, lease_ms: number as u32 }),
            22 if let (values @ [_, _, ..], _) = self.pdu.as_chunks() => {
                Record::Observed(Observed {
                    origin,
                    time,
                    since: WallTime(!time.0),
                    controller: name,
                    unit: number as u8,
                    are_coils: self.flag,
                    address: !number as u16,
                    expected: &values[1..],
                    seen: &values[..values.len() - 1],
                })
            }
            _ => {
                let (purpose, person, lot) = (Purpose::ALL[text.len() % 3], "batch", "B-4711");
                Record::Remark(Remark { origin, time, purpose, person, user: name, lot, text })
            }
        }
    }
}

proptest! {
    #[test]
    fn a_record_survives_encoding(fields in fields()) {
        let body = fields.record().to_body();
        prop_assert_eq!(Record::decode(&body), Ok(fields.record()));
    }

    #[test]
    fn outcomes_come_back_in_order(outcomes in vec((any::<u64>(), outcome()), 0..16)) {
        let mut list = Vec::new();
        outcomes.iter().for_each(|(index, outcome)| outcome.encode(*index, &mut list));
        let decoded = Outcomes::parse(&list).unwrap().map(|(index, outcome)| (index, outcome.owned()));
        prop_assert_eq!(decoded.collect::<Vec<_>>(), outcomes);
    }

    #[test]
    fn receipts_come_back_in_order_and_hide_no_outcome(receipts in receipts(), last in outcome()) {
        let mut list = Vec::new();
        let groups = Receipts::group(receipts.iter().copied());
        groups.for_each(|group| Statement::Receipts(group).encode(&mut list));
        last.encode(7, &mut list);
        let list = Outcomes::parse(&list).unwrap();
        prop_assert_eq!(Vec::from_iter(list.receipts()), receipts);
        prop_assert_eq!(Vec::from_iter(list), [(7, last.borrowed())]);
    }

    /// A store that keeps only the fields relies on this to rebuild the hashed bytes.
    #[test]
    fn an_altered_body_is_refused_or_is_the_only_encoding_of_its_record(
        fields in fields(),
        edits in vec(any::<(Index, u8)>(), 0..3),
        end in any::<Option<Index>>(),
        tail in vec(any::<u8>(), 0..3),
    ) {
        let mut body = fields.record().to_body();
        edits.into_iter().for_each(|(place, byte)| *place.get_mut(&mut body) = byte);
        body.truncate(end.map_or(usize::MAX, |end| end.index(body.len())));
        body.extend(tail);
        if let Ok(record) = Record::decode(&body) {
            prop_assert_eq!(record.to_body(), &body[..]);
        }
    }
}

/// Stored chains depend on these bytes. The hash is from `sha256sum`.
#[test]
fn the_encoding_of_version_1_never_changes() {
    let write = Record::Write(Write {
        origin: Origin { incarnation: 0x0102_0304_0506_0708, sequence: 9 },
        time: WallTime(0x0a0b),
        version: WriteVersion::V1 { retry_of: NonZeroU64::new(17), ids_advance: true },
        session: None,
        station_name: "",
        station: "127.0.0.1:50122".parse().unwrap(),
        controller: "oven",
        unit: 1,
        transaction: 7,
        pdu: &[6, 0, 1, 0, 3],
    });
    let expected = "02 0102030405060708 0000000000000009 0000000000000a0b 03 0000000000000011 \
                    04 7f000001 c3ca 04 6f76656e 01 0007 0600010003";
    assert_eq!(hex::encode(write.to_body()), expected.replace(' ', ""));
    assert_eq!(
        Hash::ZERO.link(&write.to_body()).to_string(),
        "e61b265fd2ba0202bb77123f83d6506f10a9408909b8e446a82823711a9e34db"
    );
}

#[test]
fn the_encodings_of_later_versions_never_change() {
    let (origin, time) = (Origin { incarnation: 1, sequence: 2 }, WallTime(3));
    let station: SocketAddr = "10.0.0.1:258".parse().unwrap();
    let version = WriteVersion::V2 { resendable: true, early_ms: 9, denied: false };
    let write = Write {
        origin,
        time,
        version,
        session: None,
        station_name: "",
        station,
        controller: "o",
        unit: 1,
        transaction: 7,
        pdu: &[6],
    };
    for (record, kind, rest) in [
        (Record::Write(write), "07", "03 00000009 04 0a000001 0102 01 6f 01 0007 06"),
        (
            Record::Late { origin, time, of: 4, late_us: 5, overtaken: true },
            "08",
            "0000000000000004 00000005 01",
        ),
        (
            Record::Address { origin, time, address: station.ip(), holder: "a" },
            "09",
            "04 0a000001 01 61",
        ),
        (Record::Members { origin, time, nodes: ["a", "b", "c"] }, "0a", "01 61 01 62 01 63"),
    ] {
        let expected = format!("{kind} 0000000000000001 0000000000000002 0000000000000003 {rest}");
        assert_eq!(hex::encode(record.to_body()), expected.replace(' ', ""));
        assert_eq!(record.version(), 2);
    }

    let named = Record::Write(Write { station_name: "s", ..write });
    let expected = "0c 0000000000000001 0000000000000002 0000000000000003 03 00000009 \
                    04 0a000001 0102 01 73 01 6f 01 0007 06";
    assert_eq!((hex::encode(named.to_body()), named.version()), (expected.replace(' ', ""), 3));
}

fn assert_needs_version_5<const N: usize>(encodings: [(Record<'_>, String); N]) {
    for (record, expected) in encodings {
        assert_eq!(hex::encode(record.to_body()), expected.replace(' ', ""));
        assert_eq!(record.version(), 5);
    }
}

#[test]
fn the_writes_and_receipts_of_version_5_are_encoded_as_the_manual_says() {
    let (origin, time) = (Origin { incarnation: 1, sequence: 2 }, WallTime(3));
    let head = "0000000000000001 0000000000000002 0000000000000003";
    let (station, transport) = ("10.0.0.1:258".parse().unwrap(), Transport::Udp);
    let certificate = Some(Certificate { name: "n", role: "r" });
    let write = Write {
        origin,
        time,
        version: WriteVersion::V2 { resendable: true, early_ms: 9, denied: true },
        session: Some(Session { transport, certificate, ..Session::new(4, 5, IdStyle::Counting) }),
        station,
        station_name: "",
        controller: "o",
        unit: 1,
        transaction: 7,
        pdu: &[6],
    };
    let mut list = Vec::new();
    Statement::Repeat { write: 9, of: 4 }.encode(&mut list);
    let closed = [4, 5, 36].map(|index| (index, Receipt::Closed));
    Receipts::group(closed.into_iter()).for_each(|it| Statement::Receipts(it).encode(&mut list));
    let (hash, ones) = (Hash([1; 32]), "01".repeat(32));
    assert_needs_version_5([
        (
            Record::Outcomes(Outcomes::parse(&list).unwrap()),
            "03 0000000000000009 06 0000000000000004 0000000000000004 12 80000001".into(),
        ),
        (
            Record::Term { term: 4, time, seed: Some(hash.0), leader: "a", after_break: false },
            format!("0f 0000000000000004 0000000000000003 {ones} 01 61"),
        ),
        (
            Record::Write(write),
            format!(
                "10 {head} 07 00000009 00000004 00000005 c4 01 6e 01 72 \
                 04 0a000001 0102 00 01 6f 01 0007 06"
            ),
        ),
    ]);
}

#[test]
fn the_events_of_version_5_are_encoded_as_the_manual_says() {
    let (origin, time) = (Origin { incarnation: 1, sequence: 2 }, WallTime(3));
    let head = "0000000000000001 0000000000000002 0000000000000003";
    let (station, transport) = ("10.0.0.1:258".parse().unwrap(), Transport::Udp);
    let (hash, parent, ones, zeros) = (Hash([1; 32]), Hash::ZERO, "01".repeat(32), "00".repeat(32));
    let (person, reason, controller) = ("p", "why", "o");
    assert_needs_version_5([
        (
            Record::Revision(Revision { time, number: 4, hash, parent, person, reason }),
            format!("11 0000000000000003 0000000000000004 {ones} {zeros} 01 70 776879"),
        ),
        (
            Record::Act(Act {
                origin,
                time,
                action: Action::Move,
                node: "a",
                person,
                subject: "d",
                reason,
            }),
            format!("12 {head} 04 01 61 01 70 01 64 776879"),
        ),
        (
            Record::Remark(Remark {
                origin,
                time,
                purpose: Purpose::Begin,
                person,
                user: "u",
                lot: "l",
                text: reason,
            }),
            format!("13 {head} 02 01 70 01 75 01 6c 776879"),
        ),
        (
            Record::Opened(Opened {
                origin,
                time,
                lease_ms: 3000,
                transport,
                is_outbound: false,
                remote: station,
                port: 80,
                remote_name: "s",
                controller,
            }),
            format!("14 {head} 00000bb8 01 00 04 0a000001 0102 0050 01 73 01 6f"),
        ),
        (Record::Renewed(Renewed { origin, time, lease_ms: 3000 }), format!("17 {head} 00000bb8")),
        (
            Record::Closed(Closed {
                origin,
                time,
                of: 4,
                cause: CloseCause::Idle,
                may_set_values: true,
                bytes_to_controller: 5,
                bytes_from_controller: 6,
            }),
            format!("15 {head} 0000000000000004 02 0000000000000005 0000000000000006"),
        ),
        (
            Record::Observed(Observed {
                origin,
                time,
                since: WallTime(2),
                controller,
                unit: 1,
                are_coils: false,
                address: 40,
                expected: &[[0, 7]],
                seen: &[[0, 8]],
            }),
            format!("16 {head} 0000000000000002 01 6f 01 00 0028 0007 0008"),
        ),
    ]);
}

#[test]
fn a_new_drop_reason_needs_version_2() {
    for (reason, version) in [(DropReason::LeaderLost, 1), (DropReason::Denied, 2)] {
        let mut list = Vec::new();
        <Outcome>::Dropped(reason).encode(1, &mut list);
        <Outcome>::InDoubt.encode(2, &mut list);
        assert_eq!(Record::Outcomes(Outcomes::parse(&list).unwrap()).version(), version);
    }
}

#[test]
fn errors_name_what_is_wrong() {
    assert_eq!(Record::decode(&[]), Err(DecodeError::Short));
    assert_eq!(Record::decode(&[99]), Err(DecodeError::Invalid("kind")));
    assert_eq!(Record::decode(&[0, 0, 1, 1, b'c', 0]), Err(DecodeError::Surplus));
}

//! Each record has exactly one body, and no bytes make the decoder panic.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU64;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use qgate_chain::{
    Answer, DecodeError, DropReason, Hash, Names, Origin, Outcome, Outcomes, PDU_BYTES_MAX, Record,
    Topic, WallTime, Write, WriteVersion,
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

prop_compose! {
    /// The fields of a record of any kind.
    fn fields()(
        kind in 0..15u8,
        numbers in any::<[u64; 4]>(),
        retry_of in any::<Option<NonZeroU64>>(),
        flag in any::<bool>(),
        station in any::<(IpAddr, u16)>(),
        name in "\\PC{0,16}",
        text in "\\PC{0,200}",
        pdu in pdu(),
        topic in select(&Topic::ALL[..]),
        outcomes in vec((any::<u64>(), outcome()), 0..8),
    ) -> Fields {
        let mut list = Vec::new();
        outcomes.iter().for_each(|(index, outcome)| outcome.encode(*index, &mut list));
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
        match self.kind {
            0 => Record::Genesis { version: number as u16, cell: &self.name },
            1 => Record::Term { term: number, time, leader: &self.name },
            2 | 7 | 12 => Record::Write(Write {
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
                station_name: if self.kind == 12 { &self.name } else { "" },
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
            14 => Record::MaybeLate { origin, time, of: number, within_us: !number as u32 },
            13 => Record::Layout {
                time,
                digest: number,
                deadline_us: !number as u32,
                names: [Names::Kept, Names::Changed, Names::Unknown][(number % 3) as usize],
            },
            _ => Record::Members { origin, time, nodes: ["a", &self.name, "c"] },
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

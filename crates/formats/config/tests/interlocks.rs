//! Which writes are starts, and which missing setpoints they need.

use qgate_chain::{
    Answer, DropReason, Hash, Origin, Outcome, Outcomes, Record, SetpointNews, Summary, Topic,
    WallTime, Write, WriteVersion,
};
use qgate_config::{Interlocks, Plant};

const CONFIRMED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 0, answer: Answer::Echo };
const UNANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 0, answer: Answer::Unknown };
const REJECTED: Outcome<&[u8]> =
    Outcome::Forwarded { waited_us: 0, answer: Answer::Pdu(&[0x86, 3]) };
const DROPPED: Outcome<&[u8]> = Outcome::Dropped(DropReason::Late);
const REPEAT: Outcome<&[u8]> = Outcome::Dropped(DropReason::Duplicate);
const RECIPE: &str =
    r#"interlocks = [{ start = "holding 100 value 1", after = ["holding 0-9", "coil 0-15"] }]"#;
const START: [u8; 5] = [6, 0, 100, 0, 1];
const STATION: &str = "10.0.3.7:4000";

fn parse(settings: &str) -> Result<Interlocks, String> {
    let text = format!(
        r#"
node = [
    {{ name = "a", host = "10.0.0.1", peer_port = 7400, admin_port = 7401 }},
    {{ name = "b", host = "10.0.0.2", peer_port = 7400, admin_port = 7401 }},
    {{ name = "c", host = "10.0.0.3", peer_port = 7400, admin_port = 7401 }},
]
[[cell]]
name = "paint"
nodes = ["a", "b", "c"]
[[cell.controller]]
name = "oven"
address = "10.0.1.1:502"
floating_address = "10.0.1.1"
port = 6001
{settings}"#
    );
    let plant = Plant::parse(&text, "plant.toml").map_err(|it| it.to_string())?;
    assert_eq!(Plant::parse(&plant.to_toml(), "plant.toml").unwrap(), plant);
    Ok(Interlocks::of(&plant.cells[0].controllers[0]).unwrap())
}

/// A chain with one controller.
struct Oven {
    chain: Summary,
    interlocks: Interlocks,
    name: &'static str,
    process: u64,
    unit: u8,
}

impl Oven {
    fn unfollowed(settings: &str) -> Self {
        let (interlocks, process) = (parse(settings).unwrap(), Origin::incarnation_of("a", 1));
        let mut it = Self { chain: Summary::default(), interlocks, name: "oven", process, unit: 1 };
        it.log(Record::Genesis { version: 7, cell: "paint" });
        it.move_to("a");
        it
    }

    fn new(settings: &str) -> Self {
        let mut it = Self::unfollowed(settings);
        it.follow();
        it
    }

    /// Goes through the stored form each time, as a restart would.
    fn log(&mut self, record: Record<'_>) -> u64 {
        self.chain.apply(&record, Hash::ZERO);
        let mut bytes = Vec::new();
        self.chain.encode(&mut bytes);
        assert_eq!(Summary::decode(7, &mut &bytes[..]).as_ref(), Some(&self.chain));
        self.chain.len() - 1
    }

    fn origin(&self) -> Origin {
        Origin { incarnation: self.process, sequence: self.chain.len() }
    }

    fn note(&mut self, news: &SetpointNews) {
        let (origin, text) = (self.origin(), &news.text(self.name));
        self.log(Record::Note {
            origin,
            time: WallTime(0),
            topic: Topic::Setpoints,
            node: "a",
            text,
        });
    }

    fn follow(&mut self) {
        self.note(&SetpointNews::Followed(self.interlocks.following().clone()));
        assert_eq!(self.chain.setpoints().following(self.name), Some(self.interlocks.following()));
    }

    fn move_to(&mut self, holder: &str) {
        let (origin, address) = (self.origin(), "10.0.1.1".parse().unwrap());
        self.log(Record::Address { origin, time: WallTime(0), address, holder });
        self.process = Origin::incarnation_of(holder, 1);
    }

    fn open(&mut self, pdu: &[u8]) -> u64 {
        self.log(Record::Write(Write {
            origin: self.origin(),
            time: WallTime(0),
            version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
            session: None,
            station: STATION.parse().unwrap(),
            station_name: "",
            controller: self.name,
            unit: self.unit,
            transaction: 0,
            pdu,
        }))
    }

    fn end(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        let mut list = Vec::new();
        outcome.encode(index, &mut list);
        self.log(Record::Outcomes(Outcomes::parse(&list).unwrap()));
    }

    fn write(&mut self, pdu: &[u8], outcome: Outcome<&[u8]>) -> u64 {
        let index = self.open(pdu);
        self.end(index, outcome);
        index
    }

    /// What this start would lack now.
    fn lacks_for(&self, start: &[u8]) -> String {
        let survey = self.chain.setpoints().survey(self.name, |_| None);
        let missing = survey.missing(self.chain.len(), |it| it == self.process);
        let needed = self.interlocks.needs_of(self.unit, start).unwrap().among(&survey, missing);
        Vec::from_iter(needed.iter().map(|it| it.span.to_string())).join(", ")
    }

    fn lacks(&self) -> String {
        self.lacks_for(&START)
    }
}

fn set(first: u8, count: u8, value: u8) -> Vec<u8> {
    [&[16, 0, first, 0, count, 2 * count][..], &vec![value; 2 * usize::from(count)]].concat()
}

fn mask(and: u16, or: u16) -> Vec<u8> {
    [&[22, 0, 4][..], &and.to_be_bytes(), &or.to_be_bytes()].concat()
}

#[test]
fn only_a_write_that_can_give_the_start_its_value_is_one() {
    let interlocks = parse(RECIPE).unwrap();
    let cases: [(&[u8], bool); 11] = [
        (&START, true),
        (&[6, 0, 100, 0, 0], false),
        (&[6, 0, 100, 0, 2], false),
        (&[6, 0, 101, 0, 1], false),
        (&[16, 0, 99, 0, 2, 4, 0, 0, 0, 1], true),
        (&[16, 0, 99, 0, 2, 4, 0, 1, 0, 0], false),
        (&[23, 0, 0, 0, 1, 0, 100, 0, 1, 2, 0, 1], true),
        (&[22, 0, 100, 0xff, 0xfe, 0, 1], true),
        (&[22, 0, 100, 0xff, 0xfe, 0, 0], false),
        (&[22, 0, 100, 0xff, 0xfd, 0, 2], false),
        (&[5, 0, 100, 0xff, 0], false),
    ];
    for (pdu, is_start) in cases {
        assert_eq!(interlocks.needs_of(1, pdu).is_some(), is_start, "{pdu:?}");
    }
    let coil =
        parse(r#"interlocks = [{ start = "coil 7 value 1", after = "holding 0" }]"#).unwrap();
    assert_eq!([0xff, 0].map(|it| coil.needs_of(1, &[5, 0, 7, it, 0]).is_some()), [true, false]);
    let signed = parse(r#"interlocks = [{ start = "holding 1 value -5..-1", after = "coil 0" }]"#);
    assert!(signed.unwrap().needs_of(1, &[6, 0, 1, 0xff, 0xfe]).is_some());
}

#[test]
fn a_setpoint_is_missing_from_a_failed_write_to_a_confirmed_one() {
    for failure in
        [DROPPED, REJECTED, UNANSWERED, Outcome::InDoubt, Outcome::Dropped(DropReason::OutOfRange)]
    {
        let mut oven = Oven::new(RECIPE);
        assert_eq!(oven.lacks(), "");
        oven.write(&set(7, 9, 1), failure);
        oven.write(&[15, 0, 2, 0, 3, 1, 7], failure);
        assert_eq!(oven.lacks(), "coil 2-4, holding 7-9");
        oven.write(&set(8, 1, 1), CONFIRMED);
        oven.write(&[5, 0, 2, 0xff, 0], CONFIRMED);
        assert_eq!(oven.lacks(), "coil 3-4, holding 7, holding 9");
    }
}

#[test]
fn the_later_write_decides_in_whatever_order_the_outcomes_come() {
    for (first, second, lacking) in [(DROPPED, CONFIRMED, ""), (CONFIRMED, DROPPED, "holding 4")] {
        let mut oven = Oven::new(RECIPE);
        let [one, other] = [1, 2].map(|value| oven.open(&set(4, 1, value)));
        oven.end(other, second);
        oven.end(one, first);
        assert_eq!(oven.lacks(), lacking);
    }
    let mut oven = Oven::new(RECIPE);
    let doubted = oven.write(&set(4, 1, 1), Outcome::InDoubt);
    oven.end(doubted, CONFIRMED);
    assert_eq!(oven.lacks(), "");
}

#[test]
fn neither_a_denied_write_counts_nor_the_repeat_of_a_confirmed_one() {
    let mut oven = Oven::new(RECIPE);
    oven.write(&set(4, 1, 1), CONFIRMED);
    oven.write(&set(4, 1, 2), Outcome::Dropped(DropReason::Denied));
    oven.write(&set(4, 1, 1), REPEAT);
    let original = oven.open(&set(4, 1, 3));
    oven.write(&set(4, 1, 3), REPEAT);
    oven.end(original, CONFIRMED);
    assert_eq!(oven.lacks(), "");
    // The address has had another value since, or the original is in doubt.
    oven.write(&set(4, 1, 1), REPEAT);
    oven.write(&set(6, 1, 1), Outcome::InDoubt);
    oven.write(&set(6, 1, 1), REPEAT);
    assert_eq!(oven.lacks(), "holding 4, holding 6");
}

#[test]
fn a_mask_write_makes_up_only_for_its_own_bits() {
    let mut oven = Oven::new(RECIPE);
    oven.write(&mask(!1, 1), DROPPED);
    oven.write(&mask(!2, 2), CONFIRMED);
    assert_eq!(oven.lacks(), "holding 4");
    oven.write(&mask(!1, 0), CONFIRMED);
    assert_eq!(oven.lacks(), "");
    oven.write(&set(4, 1, 1), DROPPED);
    oven.write(&mask(!1, 0), CONFIRMED);
    assert_eq!(oven.lacks(), "holding 4");
}

#[test]
fn a_start_does_not_lack_what_it_writes_itself() {
    let mut oven = Oven::new(r#"interlocks = [{ start = "holding 10", after = "holding 0-10" }]"#);
    oven.write(&set(0, 11, 1), DROPPED);
    assert_eq!(oven.lacks_for(&set(0, 11, 1)), "");
    assert_eq!(oven.lacks_for(&set(3, 8, 1)), "holding 0-2");
}

#[test]
fn another_unit_id_counts_unless_it_is_another_device_or_has_been_overwritten() {
    for (gateway, unit, lacking) in [(false, 2, "holding 4"), (true, 2, ""), (true, 0, "holding 4")]
    {
        let mut oven = Oven::new(&format!("{RECIPE}\ngateway = {gateway}"));
        oven.unit = unit;
        oven.write(&set(4, 1, 1), DROPPED);
        oven.unit = 1;
        assert_eq!(oven.lacks(), lacking);
        oven.write(&set(4, 1, 1), CONFIRMED);
        assert_eq!(oven.lacks(), "");
        oven.unit = unit;
        assert_eq!(oven.lacks(), "holding 4");
    }
    let mut oven = Oven::new(&format!("{RECIPE}\nbroadcast_unit_0 = true"));
    oven.unit = 0;
    oven.write(&set(4, 1, 1), UNANSWERED);
    assert_eq!(oven.lacks(), "");
}

#[test]
fn a_setpoint_is_missing_once_the_way_of_its_write_has_broken() {
    let after = |event: &dyn Fn(&mut Oven)| {
        let mut oven = Oven::new(RECIPE);
        oven.write(&set(0, 3, 1), CONFIRMED);
        event(&mut oven);
        oven.write(&set(2, 1, 2), CONFIRMED);
        oven.lacks()
    };
    let (station, from) = (STATION.parse().unwrap(), Origin::incarnation_of("a", 1));
    let hand_over = |it: &mut Oven, to, from| {
        it.move_to(to);
        it.note(&SetpointNews::HandedOver { from });
    };
    assert_eq!(after(&|it| it.note(&SetpointNews::Broken(station))), "holding 0-1");
    assert_eq!(after(&|it| it.note(&SetpointNews::Broken("10.0.3.7:1".parse().unwrap()))), "");
    let silence = [SetpointNews::Silent(station), SetpointNews::Heard(station)];
    assert_eq!(after(&|it| it.note(&silence[0])), "holding 0-1");
    assert_eq!(after(&|it| silence.iter().for_each(|news| it.note(news))), "");
    assert_eq!(after(&|it| it.note(&SetpointNews::CutOff)), "holding 0-1");
    assert_eq!(after(&|it| it.process += 1), "holding 0-1");
    assert_eq!(after(&|it| ["b", "a"].into_iter().for_each(|to| it.move_to(to))), "holding 0-1");
    assert_eq!(after(&|it| hand_over(it, "b", from)), "");
    assert_eq!(after(&|it| hand_over(it, "b", from + 1)), "holding 0-1");
    let kept = |it: &mut Oven| {
        it.move_to("b");
        it.note(&SetpointNews::Kept(station));
    };
    assert_eq!(after(&kept), "");
    let span = qgate_modbus::Span::parse("holding 2-5").unwrap();
    assert_eq!(after(&|it| it.note(&SetpointNews::Unlogged { unit: 1, span })), "holding 3-5");
}

#[test]
fn a_new_interlock_knows_of_earlier_losses_and_a_new_name_forgets_none() {
    let mut oven = Oven::unfollowed(RECIPE);
    oven.write(&set(3, 3, 1), DROPPED);
    oven.write(&set(5, 2, 1), CONFIRMED);
    oven.follow();
    assert_eq!(oven.lacks(), "holding 3-4");
    oven.name = "kiln";
    oven.follow();
    assert_eq!(oven.lacks(), "holding 3-4");
}

#[test]
fn losses_elsewhere_neither_grow_the_summary_nor_push_a_setpoint_out() {
    let mut oven = Oven::new(RECIPE);
    oven.write(&set(4, 1, 1), DROPPED);
    (0..2000_u16)
        .for_each(|it| _ = oven.write(&[6, 1 + (it / 200) as u8, (it % 200) as u8, 0, 0], DROPPED));
    let mut bytes = Vec::new();
    oven.chain.encode(&mut bytes);
    assert!(bytes.len() < 12_000, "{}", bytes.len());
    assert_eq!(oven.lacks(), "holding 4");
}

#[test]
fn a_mistake_is_named() {
    for (start, after, complaint) in [
        ("holding 100", "\"input 0-9\"", "nothing writes to input 0-9"),
        ("holding 100", "\"holding 0-9 value 1\"", "only a start takes a value"),
        ("holding 100", "[]", "name the setpoints"),
        ("holding 100", "\"holding 0-9999\"", "the limit is 4096 setpoints"),
        ("holding 100", "\"0-9\"", "is not a range of addresses"),
        ("holding 100", "[\"coil 0\", \"input 3\"]", "nothing writes to input 3"),
        ("holding 100", "5", "expected a range like"),
        ("coil 1 value 2", "\"holding 0\"", "a coil holds 0 to 1"),
        ("unit 300 coil 1", "\"holding 0\"", "is not a unit id"),
    ] {
        let error = parse(&format!("interlocks = [{{ start = \"{start}\", after = {after} }}]"));
        let error = error.unwrap_err();
        assert!(error.contains(complaint) && error.lines().count() == 1, "{error}");
        println!("{error}");
    }
}

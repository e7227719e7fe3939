use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use qgate_chain::{
    Answer, BODY_BYTES_MAX, CloseCause, Closed, DropReason, Hash, Origin, Transport, Write,
    WriteVersion,
};

use super::*;
use crate::config::DeviceId;

const ORIGIN: Origin = Origin { incarnation: 1, sequence: 1 };
const STATION: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));
const SECOND: Duration = Duration::from_secs(1);
const NOON: WallTime = WallTime(43_200_000_000);
const POLL_BOTH: &[u8] = &[3, 0, 40, 0, 2];
const CONFIRMED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 0, answer: Answer::Echo };

/// A watch on holding register 40 and coil 9, and a clock.
struct Oven {
    watch: Watch,
    now: Instant,
    len: u64,
}

impl Oven {
    /// Unit 1 has long held 7.
    fn new() -> Self {
        let mut watch = Watch::new(ControllerConfig {
            name: "oven".into(),
            id: DeviceId::default(),
            device: String::new(),
            deadline: SECOND,
            transit_max: SECOND,
            timeout: SECOND,
            max_in_flight: 1,
            meanings: Default::default(),
            polls_without_leader: false,
            is_serial: false,
            broadcast_unit_0: false,
            repeats: Default::default(),
            commanders: None,
            interlocks: None,
            watch: vec![Span::new(Table::HoldingRegisters, 40, 1), Span::new(Table::Coils, 9, 1)],
        });
        watch.elsewhere = vec!["belt".into()];
        watch.begin(Instant(1), 0);
        let mut oven = Self { watch, now: Instant(1), len: 1 };
        oven.write(1, 7, CONFIRMED);
        oven
    }

    fn apply(&mut self, record: &Record<'_>) -> u64 {
        self.watch.apply(self.now, self.len, record);
        self.len += 1;
        self.len - 1
    }

    fn send(&mut self, unit: u8, pdu: &[u8]) -> u64 {
        self.apply(&Record::Write(Write {
            origin: ORIGIN,
            time: WallTime(0),
            version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
            session: None,
            station: STATION,
            station_name: "",
            controller: "oven",
            unit,
            transaction: 0,
            pdu,
        }))
    }

    /// Ends a write, and lets the controller's timeout pass.
    fn end(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        self.watch.settle(self.now, index, outcome);
        self.now = self.now + 2 * SECOND;
    }

    fn write(&mut self, unit: u8, value: u8, outcome: Outcome<&[u8]>) {
        let index = self.send(unit, &[6, 0, 40, 0, value]);
        self.end(index, outcome);
    }

    /// Watches `span` in place of those, and knows nothing of it.
    fn watching(span: Span) -> Self {
        let mut oven = Self::new();
        oven.watch = Watch::new(ControllerConfig { watch: vec![span], ..oven.watch.config });
        oven.watch.begin(oven.now, 0);
        oven
    }

    /// The records for a poll of unit 1. Those without a change commit at once.
    fn poll_at(&mut self, sent_at: Instant, pdu: &[u8], answer: &[u8]) -> Vec<Run> {
        self.now = self.now + SECOND / 1000;
        let poll = Poll { number: 0, unit: 1, pdu: pdu.into() };
        let now = Now { instant: self.now, wall: NOON };
        let sightings = self.watch.compare(now, sent_at, (&poll, answer), std::iter::empty());
        let runs = Vec::from_iter(Run::all(&sightings));
        for run in runs.iter().filter(|it| !it.has_changes()) {
            self.commit(pdu, run);
        }
        runs
    }

    fn poll(&mut self, pdu: &[u8], answer: &[u8]) -> Vec<Run> {
        self.poll_at(self.now + SECOND / 2000, pdu, answer)
    }

    fn commit(&mut self, pdu: &[u8], run: &Run) {
        self.watch.note_logged(self.now, &Poll { number: 0, unit: 1, pdu: pdu.into() }, run);
        self.apply(&run.record(ORIGIN, NOON, ("oven", 1)));
    }

    fn alarms_if_sent_at(&mut self, sent_at: Instant, value: u8) -> bool {
        let runs = self.poll_at(sent_at, &[3, 0, 39, 0, 2], &[3, 4, 9, 9, 0, value]);
        runs.iter().any(Run::has_changes)
    }

    /// Whether a poll of unit 1 that shows `value` is logged as a change.
    fn alarms(&mut self, value: u8) -> bool {
        self.alarms_if_sent_at(self.now + SECOND / 2000, value)
    }
}

fn answered(pdu: &[u8]) -> Outcome<&[u8]> {
    Outcome::Forwarded { waited_us: 0, answer: Answer::Pdu(pdu) }
}

#[test]
fn a_poll_counts_only_if_it_left_well_after_the_last_change_had_ended() {
    let mut oven = Oven::new();
    let (index, sent_at) = (oven.send(1, &[6, 0, 40, 0, 8]), oven.now);
    assert!(!oven.alarms(8));
    oven.end(index, CONFIRMED);
    assert!(!oven.alarms_if_sent_at(sent_at, 7) && !oven.alarms_if_sent_at(sent_at + SECOND, 7));
    assert!(!oven.alarms(8) && oven.alarms(7));
}

#[test]
fn a_register_that_could_not_be_judged_is_later_logged_with_the_rest_of_its_value() {
    const FIRST: &[u8] = &[16, 0, 40, 0, 2, 4, 0, 1, 0, 1];
    let (both, low): (&[u8], &[u8]) = (&[16, 0, 40, 0, 2, 4, 0, 1, 0, 2], &[6, 0, 41, 0, 2]);
    let cases = [(both, false, &[][..]), (low, false, &[1]), (low, true, &[1])];
    for ((pdu, is_open, early), last) in cases.into_iter().flat_map(|it| [(it, 2), (it, 9)]) {
        let mut oven = Oven::watching(Span::new(Table::HoldingRegisters, 40, 2));
        let first = oven.send(1, FIRST);
        oven.end(first, CONFIRMED);
        let second = oven.send(1, pdu);
        if !is_open {
            oven.watch.settle(oven.now, second, CONFIRMED);
        }
        let logged = |oven: &mut Oven| {
            let runs = oven.poll(POLL_BOTH, &[3, 4, 0, 8, 0, last]);
            runs.iter().filter(|it| it.has_changes()).for_each(|it| oven.commit(POLL_BOTH, it));
            Vec::from_iter(runs.iter().map(|it| it.span.count()))
        };
        assert_eq!(logged(&mut oven), early);
        oven.end(second, CONFIRMED);
        assert_eq!(logged(&mut oven), [2]);
        assert_eq!(logged(&mut oven), []);
    }
}

#[test]
fn a_value_that_the_chain_lacks_is_logged_once_though_it_is_no_change() {
    let mut oven = Oven::watching(Span::new(Table::HoldingRegisters, 40, 2));
    let logged = |oven: &mut Oven, high| {
        let runs = oven.poll(POLL_BOTH, &[3, 4, 0, high, 0, 1]);
        assert!(runs.iter().all(|it| !it.has_changes() && it.seen == [[0, high], [0, 1]]));
        Vec::from_iter(runs.iter().map(|it| it.since == Some(Observed::NEVER)))
    };
    assert_eq!([5, 5].map(|it| logged(&mut oven, it)), [vec![true], vec![]]);
    for (unit, value, outcome) in [(2, 6, CONFIRMED), (1, 7, Outcome::InDoubt)] {
        oven.write(unit, value, outcome);
        assert_eq!([value; 2].map(|it| logged(&mut oven, it)), [vec![false], vec![]]);
    }
    oven.watch.begin(oven.now, 100);
    oven.now = oven.now + 2 * SECOND;
    assert_eq!(logged(&mut oven, 7), [true]);

    // The record would end the doubt about a write that may yet run.
    oven.write(1, 8, answered(&[6, 0, 40, 0, 100]));
    assert_eq!(logged(&mut oven, 9), []);
    oven.now = oven.now + 2 * DOUBT;
    assert_eq!(logged(&mut oven, 9), [false]);
}

#[test]
fn a_station_that_keeps_writing_one_value_hides_no_change() {
    let mut oven = Oven::new();
    let index = oven.send(1, &[6, 0, 40, 0, 7]);
    oven.watch.settle(oven.now, index, CONFIRMED);
    assert!(!oven.alarms_if_sent_at(oven.now, 8) && oven.alarms(8));
}

#[test]
fn a_write_that_never_ran_explains_nothing() {
    for outcome in [Outcome::Dropped(DropReason::Late), answered(&[0x86, 3])] {
        let mut oven = Oven::new();
        oven.write(1, 8, outcome);
        assert!(!oven.alarms(7) && oven.alarms(8));
    }
}

#[test]
fn a_write_that_may_have_run_explains_its_own_value_even_after_a_later_one() {
    let unanswered = Outcome::Forwarded { waited_us: 0, answer: Answer::Unknown };
    for outcome in [Outcome::InDoubt, unanswered, answered(&[0x86, 11])] {
        let mut oven = Oven::new();
        oven.write(1, 8, outcome);
        assert!(!oven.alarms(7) && oven.alarms(9));
        oven.write(1, 6, CONFIRMED);
        assert!(!oven.alarms(6) && !oven.alarms(8) && oven.alarms(6));

        // No poll comes for as long as the doubt lasts.
        oven.write(1, 5, outcome);
        oven.now = oven.now + 2 * DOUBT;
        assert!(!oven.alarms(5) && oven.alarms(8));
    }
}

#[test]
fn a_controller_that_confirms_another_value_may_hold_it() {
    let mut oven = Oven::new();
    oven.write(1, 200, answered(&[6, 0, 40, 0, 100]));
    assert!(!oven.alarms(100));
}

#[test]
fn any_number_of_doubts_takes_little_room_and_raises_no_alarm() {
    let mut oven = Oven::new();
    let writes = Vec::from_iter((0..=255).map(|value| oven.send(1, &[6, 0, 40, 0, value])));
    writes.into_iter().for_each(|index| oven.watch.settle(oven.now, index, Outcome::InDoubt));
    assert!(oven.watch.doubts.len() <= DOUBTS_MAX && oven.watch.open.is_empty());
    assert!((0..=255).all(|value| !oven.alarms(value)));
}

#[test]
fn a_write_to_another_unit_may_or_may_not_reach_this_one() {
    let mut oven = Oven::new();
    oven.write(2, 8, CONFIRMED);
    assert!(oven.alarms(9) && !oven.alarms(7) && oven.alarms(8));
    oven.write(2, 8, CONFIRMED);
    assert!(!oven.alarms(8));
    oven.write(255, 5, CONFIRMED);
    oven.write(2, 6, CONFIRMED);
    assert!(!oven.alarms(5) && oven.alarms(4));
    (3..=254).for_each(|unit| oven.write(unit, 1, CONFIRMED));
    assert!(oven.watch.addresses.iter().all(|it| it.units.len() <= UNITS_MAX));
}

#[test]
fn after_a_command_of_unknown_effect_the_next_poll_gives_the_value() {
    for pdu in [&[0x41, 1][..], &[22, 0, 40, 0, 0, 0, 8]] {
        let mut oven = Oven::new();
        let index = oven.send(1, pdu);
        oven.end(index, answered(pdu));
        assert!(!oven.alarms(8) && oven.alarms(9));
    }
}

#[test]
fn a_passed_connection_explains_any_change_of_its_own_controller_unless_it_only_asks_the_time() {
    for (controller, port, explains) in
        [("oven", 69, true), ("belt", 69, false), ("oven", 123, false)]
    {
        let (mut oven, time) = (Oven::new(), WallTime(0));
        let opened = Record::Opened(Opened {
            origin: ORIGIN,
            time,
            lease_ms: 1,
            transport: Transport::Udp,
            is_outbound: true,
            remote: SocketAddr::new(STATION.ip(), port),
            port: 80,
            remote_name: "laptop",
            controller,
        });
        // A watch that begins later knows of it only by the chain's summary.
        let (mut later, mut chain) = (Oven::new(), Summary::default());
        let term = Record::Term {
            term: 1,
            time,
            leader: "a",
            seed: Some(Default::default()),
            after_break: false,
        };
        [term, opened].iter().for_each(|it| chain.apply(it, Hash::ZERO));
        later.watch.begin(later.now, 2);
        assert_eq!(later.watch.is_blind(&chain), explains);

        let of = oven.apply(&opened);
        assert_eq!(oven.watch.is_blind(&Summary::default()), explains);
        oven.apply(&Record::Closed(Closed {
            origin: ORIGIN,
            time,
            of,
            cause: CloseCause::Remote,
            may_set_values: port != 123,
            bytes_to_controller: 1,
            bytes_from_controller: 1,
        }));
        oven.now = oven.now + 2 * SECOND;
        assert!(!oven.watch.is_blind(&Summary::default()));
        assert_eq!([8, 9].map(|value| oven.alarms(value)), [!explains, true]);
    }
}

#[test]
fn after_a_gap_in_its_records_it_waits_for_the_writes_that_it_has_missed() {
    let mut oven = Oven::new();
    oven.watch.begin(oven.now, 100);
    oven.now = oven.now + 2 * SECOND;
    assert!(!oven.alarms(8));
    oven.end(99, CONFIRMED);
    assert!(!oven.alarms(9) && oven.alarms(8));
}

#[test]
fn a_change_of_all_the_coils_that_can_be_watched_fits_in_records() {
    let mut oven = Oven::watching(Span::new(Table::Coils, 0, 1024));
    let [_, changes] = [0, 0xFF].map(|bits| {
        let answer = [&[1, 128][..], &[bits; 128]].concat();
        oven.poll(&[1, 0, 0, 4, 0], &answer)
    });
    assert!(changes.iter().flat_map(|it| it.span.start..=it.span.last).eq(0..1024));
    for run in &changes {
        let body = run.record(ORIGIN, NOON, (&"x".repeat(255), 1)).to_body();
        assert!(run.has_changes() && body.len() <= BODY_BYTES_MAX);
    }
}

#[test]
fn a_coil_that_was_never_written_is_held_to_its_first_poll() {
    let mut oven = Oven::new();
    let mut poll = |answer: &[u8]| {
        Vec::from_iter(oven.poll(&[1, 0, 0, 0, 10], answer).into_iter().filter(Run::has_changes))
    };
    for answer in [&[1, 2, 0, 2][..], &[1, 2, 0xFF, 3], &[0x81, 2], &[1, 1, 0], &[2, 2, 0, 0]] {
        assert!(poll(answer).is_empty());
    }
    let [change] = &poll(&[1, 2, 0xFF, 1])[..] else { panic!("one coil has changed") };
    assert_eq!(change.span, Span::new(Table::Coils, 9, 1));
    assert_eq!((&change.expected[..], &change.seen[..]), (&[[0, 1]][..], &[[0, 0]][..]));
}

#[test]
fn a_record_says_whether_any_poll_had_shown_the_written_value() {
    for (is_shown, repeats) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut oven = Oven::new();
        oven.write(1, 23, CONFIRMED);
        assert!(!is_shown || !oven.alarms(23));
        (0..repeats).for_each(|_| oven.write(1, 23, CONFIRMED));
        let runs = oven.poll(&[3, 0, 40, 0, 1], &[3, 2, 0, 20]);
        // Each write is dated 0.
        assert_eq!((runs[0].has_changes(), runs[0].since > Some(WallTime(0))), (true, is_shown));
    }
}

#[test]
fn while_a_write_that_it_has_missed_may_run_it_logs_each_value_and_blames_nobody() {
    let mut oven = Oven::new();
    oven.watch.begin(oven.now, 100);
    (oven.watch.has_unanswered_write, oven.now) = (true, oven.now + 2 * SECOND);
    assert!(!oven.watch.is_blind(&Summary::default()));
    for value in [7, 8] {
        let runs = oven.poll(&[3, 0, 40, 0, 1], &[3, 2, 0, value]);
        assert!(matches!(&runs[..], [run] if run.seen == [[0, value]] && !run.has_changes()));
    }
    oven.now = oven.now + 2 * DOUBT;
    assert!(oven.alarms(9));
}

#[test]
fn after_a_break_the_next_poll_gives_the_value() {
    let (mut oven, seed) = (Oven::new(), Some(Default::default()));
    oven.apply(&Record::Term { term: 2, time: NOON, leader: "a", seed, after_break: true });
    oven.now = oven.now + 2 * SECOND;
    let runs = oven.poll(&[3, 0, 40, 0, 1], &[3, 2, 0, 7]);
    assert!(matches!(&runs[..], [run] if run.since == Some(Observed::NEVER)));
}

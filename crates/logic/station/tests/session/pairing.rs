//! Stations of each kind talk to a session while a random gate ends their requests in any order, and
//! is paused. No station may take a reply for a request that it doesn't belong to.

use proptest::prelude::*;
use qgate_modbus::Frame;
use qgate_station::Settings;
use qgate_types::{Instant, Reply};

use crate::rig::{DROPPED, MS, Rig, SETTINGS, Seen, mbap, rtu};

const TIMEOUT_MS: u32 = 250;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Counting,
    Fixed,
    ByMessage,
    Rtu,
    /// It keeps several requests open under one id.
    ByOrder,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Send,
    /// The station tries again or gives up, if it has waited for long enough.
    TimeOut {
        retries: bool,
    },
    Read,
    End {
        place: usize,
        runs: bool,
        is_known: bool,
    },
    Write,
    Wait(u32),
    Pause(u32),
}

/// A command's value is unique, and its answer is an echo.
#[derive(Clone, Copy)]
struct Awaited {
    id: u16,
    value: u8,
    sent_at: Instant,
}

struct World {
    kind: Kind,
    rig: Rig,
    commands: u8,
    awaited: Vec<Awaited>,
    /// What the gate has taken, and has yet to end.
    open: Vec<Seen>,
    ran: Vec<u8>,
    refused: Vec<u8>,
    /// The commands of which a try has been answered while the station waited.
    owed: Vec<u8>,
    /// The numbers of the writes that lack a verdict.
    unjudged: Vec<u32>,
    has_reused_a_refused_id: bool,
}

impl World {
    fn new(kind: Kind, tells_of_drops: bool) -> Self {
        let rig = Rig::new(Settings { tells_of_drops, takes_rtu: kind == Kind::Rtu, ..SETTINGS });
        let (awaited, open, ran, refused, owed, unjudged) = Default::default();
        let mut world = Self {
            kind,
            rig,
            commands: 0,
            awaited,
            open,
            ran,
            refused,
            owed,
            unjudged,
            has_reused_a_refused_id: false,
        };
        if kind == Kind::ByOrder {
            // One that has never had two open is outside the promise.
            [Step::Send, Step::Send].into_iter().for_each(|it| world.take(it));
        }
        if kind == Kind::Counting {
            // Only its second request shows that it counts.
            world.rig.exchange(&crate::rig::poll(0, 1));
        }
        world
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Send => {
                let value = self.commands + 1;
                let (id, window) = match self.kind {
                    Kind::Counting => (value.into(), 30),
                    Kind::ByMessage => ((value % 3).into(), 3),
                    Kind::ByOrder => (7, 3),
                    Kind::Fixed => (7, 1),
                    Kind::Rtu => (0, 1),
                };
                let is_free =
                    self.kind == Kind::ByOrder || self.awaited.iter().all(|it| it.id != id);
                if is_free && self.awaited.len() < window {
                    self.commands = value;
                    self.send(id, value);
                }
            }
            Step::TimeOut { retries } => {
                let now = self.rig.wire.now;
                let is_due = |it: &Awaited| now.since(it.sent_at) >= TIMEOUT_MS * MS;
                // A station that goes by order can only connect again.
                if let Some(place) =
                    self.awaited.iter().position(is_due).filter(|_| self.kind != Kind::ByOrder)
                {
                    let Awaited { id, value, .. } = self.awaited.remove(place);
                    if retries {
                        self.send(id, value);
                    }
                }
            }
            Step::Read => {
                for seen in self.rig.read() {
                    seen.deliveries.iter().for_each(|it| self.judge(it.0));
                    self.has_reused_a_refused_id |= self.refused.contains(&seen.pdu[4]);
                    self.unjudged.push(seen.arrived.header.number);
                    self.open.push(seen);
                }
            }
            Step::End { .. } if self.open.is_empty() => {}
            Step::End { place, runs, is_known } => {
                let seen = self.open.remove(place % self.open.len());
                let Seen { arrived, pdu, .. } = &seen;
                let runs = runs && arrived.barred.is_none();
                self.ran.extend(runs.then_some(pdu[4]));
                self.owed.extend((runs && is_known).then_some(pdu[4]));
                let reply = match (runs, is_known) {
                    (true, true) => Reply::Answer(pdu[..].into()),
                    (false, true) => DROPPED,
                    (_, false) => Reply::Silence,
                };
                self.rig.end_by(&seen, reply, Instant::NEVER);
            }
            Step::Write => self.hear(),
            Step::Wait(ms) => self.rig.wait(ms),
            Step::Pause(ms) => self.rig.pause(ms),
        }
    }

    fn send(&mut self, id: u16, value: u8) {
        let pdu = [6, 0, 9, 0, value];
        self.rig.send(&if self.kind == Kind::Rtu { rtu(1, &pdu) } else { mbap(id, 1, &pdu) });
        self.awaited.push(Awaited { id, value, sent_at: self.rig.wire.now });
    }

    /// Has the station take each reply for its oldest request under that id.
    fn hear(&mut self) {
        let bytes = self.rig.flush();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let (id, pdu, len) = match self.kind {
                Kind::Rtu => (0, &rest[1..rest.len() - 2], rest.len()),
                _ => Frame::parse(rest)
                    .unwrap()
                    .map(|it| (it.transaction, it.pdu, it.wire_len()))
                    .unwrap(),
            };
            rest = &rest[len..];
            if let Some(place) = self.awaited.iter().position(|it| it.id == id) {
                let Awaited { value, .. } = self.awaited.remove(place);
                match pdu {
                    [0x86, 10] => self.refused.push(value),
                    _ => assert_eq!(pdu, [6, 0, 9, 0, value], "it took another command's answer"),
                }
            }
        }
    }

    fn judge(&mut self, number: u32) {
        let place = self.unjudged.iter().position(|&it| it == number);
        self.unjudged.remove(place.expect("a write had two verdicts"));
    }

    fn finish(mut self) {
        self.take(Step::Read);
        while !self.open.is_empty() {
            self.take(Step::End { place: 0, runs: true, is_known: true });
        }
        self.take(Step::Write);
        assert!(self.refused.iter().all(|it| !self.ran.contains(it)), "a refused command ran");
        if self.kind == Kind::Counting {
            assert!(!self.rig.session.is_broken() || self.has_reused_a_refused_id);
            assert!(self.commands < 2 || !self.rig.session.lacks_ids());
            assert!(
                self.rig.session.is_broken()
                    || self.awaited.iter().all(|it| !self.owed.contains(&it.value)),
                "an answer was lost"
            );
        } else if self.kind == Kind::ByOrder {
            assert!(self.awaited.is_empty() || self.rig.session.is_broken(), "a gap was left open");
        }
        self.rig.session.sweep(self.rig.wire.now, &mut self.rig.wire).unwrap();
        assert_eq!(self.rig.session.is_finished(), self.rig.session.is_broken());
        self.rig.session.close(&mut self.rig.wire);
        self.rig.deliveries().iter().for_each(|it| self.judge(it.0));
        assert_eq!(self.unjudged, []);
    }
}

fn step() -> impl Strategy<Value = Step> {
    let (mostly, ms) = (|| prop::bool::weighted(0.85), || prop_oneof![0..20u32, 0..400u32]);
    prop_oneof![
        3 => Just(Step::Send),
        2 => any::<bool>().prop_map(|retries| Step::TimeOut { retries }),
        4 => Just(Step::Read),
        3 => (0..9usize, mostly(), mostly()).prop_map(|(place, runs, is_known)| Step::End { place, runs, is_known }),
        4 => Just(Step::Write),
        2 => ms().prop_map(Step::Wait),
        1 => ms().prop_map(Step::Pause),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn no_station_takes_a_reply_for_the_wrong_request(
        kind in prop::sample::select(&[Kind::Counting, Kind::Fixed, Kind::ByMessage, Kind::Rtu, Kind::ByOrder]),
        tells_of_drops: bool,
        steps in prop::collection::vec(step(), 0..250),
    ) {
        let mut world = World::new(kind, tells_of_drops);
        steps.into_iter().for_each(|it| world.take(it));
        world.finish();
    }
}

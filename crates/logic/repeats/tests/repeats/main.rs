//! Each rule for repeats, on a short log.

mod datagrams;
mod elections;
mod resends;

use std::time::Duration;

use qgate_chain::{
    Answer, Attempt, DropReason, Origin, Outcome, Receipt, Receipts, Session, Statement, WallTime,
    Write, WriteVersion,
};
use qgate_repeats::{Candidate, Cell, Commands, LoggedRecord, Policy, Verdict};
use qgate_types::Instant;

const ANSWERED: Outcome<&[u8]> = Outcome::Forwarded { waited_us: 1, answer: Answer::Echo };
const USUAL: Policy =
    Policy { window_max: None, runs_once: false, is_broadcast: false, tells_of_drops: false };
const ONCE: Policy = Policy { runs_once: true, ..USUAL };
const DEADLINE: Duration = Duration::from_millis(50);
/// A write expires this long after it came.
const CUTOFF: Duration = Duration::from_millis(45);

/// A leader, whose monotonic clock agrees with the writes' own times.
struct Leader {
    commands: Commands,
    len: u64,
    node: Node,
}

/// The node that took the earlier writes, and the log that the leader has inherited.
#[derive(Default)]
struct Node {
    is_alive: bool,
    forgot_names: bool,
    asked: Vec<u64>,
    given_up: Vec<u64>,
    /// The records from index 1 on, with their times of expiry.
    records: Vec<(Instant, Vec<u8>)>,
    history_expires: Option<Instant>,
}

impl Cell for Node {
    fn share_device(&self, original: &Attempt, write: &Attempt) -> Option<bool> {
        (!self.forgot_names).then_some(original.controller == write.controller)
    }

    fn can_ask(&self, _: &Attempt) -> bool {
        self.is_alive
    }

    fn give_up(&mut self, original: &Attempt) {
        self.given_up.push(original.index);
    }

    fn ask(&mut self, original: &Attempt) {
        self.asked.push(original.index);
    }

    fn log(&self) -> impl Iterator<Item = LoggedRecord<'_>> {
        (1..).zip(&self.records).map(|(index, (expires, body))| (index, *expires, &body[..]))
    }

    fn unread_history_expires(&self) -> Option<Instant> {
        self.history_expires
    }
}

impl Leader {
    /// One that has inherited no write.
    fn new() -> Self {
        let mut commands = Commands::default();
        commands.handle_elected(Instant(0), (&[], 1), |_| unreachable!());
        Self { commands, len: 1, node: Node::default() }
    }

    /// One that is elected at `now` after these records. A write among them is settled.
    fn inheriting(now: Instant, records: Vec<(Instant, Vec<u8>)>) -> Self {
        let (mut commands, len) = (Commands::default(), records.len() as u64 + 1);
        commands.handle_elected(now, (&[], len), |_| unreachable!());
        Self { commands, len, node: Node { records, ..Node::default() } }
    }

    fn admit(&mut self, write: Write<'_>, policy: Policy) -> Result<(), DropReason> {
        let came = at(write.time.0 / 1000);
        self.commands.admit(&candidate(came, write, policy), came + CUTOFF, &self.node)
    }

    fn log(&mut self, write: Write<'_>, policy: Policy) -> Verdict {
        let came = at(write.time.0 / 1000);
        self.log_at([came; 2], write, policy)
    }

    fn log_at(&mut self, [came, now]: [Instant; 2], write: Write<'_>, policy: Policy) -> Verdict {
        let (logged, write) = ((self.len, came + CUTOFF), candidate(came, write, policy));
        self.len += 1;
        self.commands.push(now, logged, &write, &mut self.node)
    }

    fn judge_again(&mut self) -> Verdict {
        self.commands.judge(Instant(0), self.len - 1, &mut self.node)
    }

    fn end(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        self.commands.learn(Statement::Outcome(index, outcome));
    }

    fn settle(&mut self, index: u64, receipt: Receipt) {
        self.commands.learn(Statement::Receipts(Receipts::of(index, receipt)));
    }
}

fn candidate(came: Instant, write: Write<'_>, policy: Policy) -> Candidate {
    Candidate::new(&write, Some((0, policy)), came, Duration::from_secs(1)).unwrap()
}

fn at(ms: i64) -> Instant {
    Instant(ms as u64 * 1_000_000)
}

fn write(ms: i64, transaction: u16, session: Session<'static>) -> Write<'static> {
    Write {
        origin: Origin { incarnation: 1, sequence: 0 },
        time: WallTime(ms * 1000),
        version: WriteVersion::V2 { resendable: false, early_ms: 0, denied: false },
        session: Some(session),
        station: ([10, 0, 0, 1], session.number as u16).into(),
        station_name: "",
        controller: "doser",
        unit: 1,
        transaction,
        pdu: &[6, 0, 1, 0, 1],
    }
}

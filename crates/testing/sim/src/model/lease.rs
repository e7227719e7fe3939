//! An exhaustive check of the lease, by which a successor ends its hold early.
//!
//! Unlike the other models, this one has time. It counts in tenths of the deadline, and follows one
//! leased write of a leader and the peer that may succeed it. The other peer's lease could only
//! stop the write sooner. Packets keep their order, and may be late by any time, or lost.

use stateright::{Model, Property};

use super::Verdict;
use super::step::only_if;

/// P4.
pub const NO_LATE_SEND: &str = "no write leaves once a successor has taken it for expired";
const SHORTENED: &str = "a hold ends before its write's cutoff";

// As in `Timing`.
const WIRE_MARGIN: i8 = 1;
const CUTOFF: i8 = 9;
const LEASE: i8 = 7;
const WITHHELD: i8 = 5;

/// The lease's rules, as far as some bound, and perhaps with a flaw put in.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Lease {
    /// For how many tenths of the deadline the model runs.
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(i8).range(0..=100))]
    pub ticks: i8,
    /// How many packets the leader sends.
    #[arg(long, default_value_t = 3)]
    pub packets: u8,
    /// How often the peer's process is restarted.
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// A rule to get wrong.
    #[arg(long)]
    pub flaw: Option<Flaw>,
}

/// A way to get the lease wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flaw {
    /// The leader sends a leased write without the lease.
    SendsWithoutLease,
    /// A lease that has lapsed is renewed by the next packet.
    RenewsLapsed,
    /// A new process gives a lease at once.
    NewProcessLeases,
    /// A hold is shortened as soon as the lease ends, while it can still be renewed.
    ShortensAtOnce,
    /// The leader counts a lease from the packet's arrival, and not from its own packet's departure.
    CountsFromArrival,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A tenth of the deadline passes.
    Tick,
    /// The leader sends a packet. One that is still on its way is lost.
    LeaderSends,
    /// The peer takes that packet (`handle_packet`).
    PeerHears,
    /// The peer sends a packet, likewise.
    PeerSends,
    /// The leader takes that packet.
    LeaderHears,
    /// The leader appends a leased write that arrived so long ago, and the peer gets its record.
    Append(i8),
    /// The peer, now the leader, brings the write's expiry forward (`follow_lease`).
    Shorten,
    /// The old leader lets the write out (`leased_until`).
    Send,
    /// The peer's process is restarted.
    Restart,
}

/// Both ends of the link. Each converts the other's times on the safe side, so one clock will do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: i8,
    packets: u8,
    restarts: u8,
    /// When the leader's packet left.
    to_peer: Option<i8>,
    /// The lease that the peer's packet gives.
    to_leader: Option<i8>,
    held_until: i8,
    given_until: i8,
    ends_at: Option<i8>,
    /// The write's cutoff.
    expires: Option<i8>,
    /// Whether the peer's present process knows that the write is leased.
    is_known: bool,
    is_shortened: bool,
    is_overtaken: bool,
}

impl Lease {
    /// Visits every state, or stops at the first breach.
    pub fn search(self, threads: usize) -> Verdict<Step> {
        Verdict::of(self, threads)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl State {
    fn take(&mut self, step: Step, rules: &Lease) -> Option<()> {
        match step {
            Step::Tick => {
                only_if(self.now < rules.ticks)?;
                self.now += 1;
            }
            Step::LeaderSends => {
                only_if(self.packets < rules.packets)?;
                (self.packets, self.to_peer) = (self.packets + 1, Some(self.now));
            }
            Step::PeerHears => self.renew(rules)?,
            Step::PeerSends => self.to_leader = Some(self.given_until),
            Step::LeaderHears => {
                let given = self.to_leader.take()?;
                let is_restarted = rules.has(Flaw::CountsFromArrival) && given > 0;
                self.held_until = if is_restarted { self.now + LEASE } else { given };
            }
            Step::Append(age) => {
                // Its record comes in a session, in which the leader has heard this process.
                let has_heard = self.held_until <= self.given_until;
                only_if(self.expires.is_none() && self.held_until - self.now >= WITHHELD)?;
                (self.expires, self.is_known) = (Some(self.now + CUTOFF - age), has_heard);
            }
            Step::Shorten => {
                let (ends_at, expires) = (self.ends_at?, self.expires?);
                let from = ends_at + WIRE_MARGIN;
                let is_due =
                    self.now >= if rules.has(Flaw::ShortensAtOnce) { ends_at } else { from };
                only_if(self.is_known && is_due && (ends_at..from + WITHHELD).contains(&expires))?;
                self.is_shortened |= self.now < expires;
            }
            Step::Send => {
                let has_lease = self.now < self.held_until || rules.has(Flaw::SendsWithoutLease);
                only_if(self.now < self.expires? && has_lease)?;
                self.is_overtaken = self.is_shortened;
            }
            Step::Restart => {
                only_if(self.restarts < rules.restarts)?;
                self.restarts += 1;
                (self.given_until, self.ends_at, self.is_known) = (0, None, false);
            }
        }
        Some(())
    }

    fn renew(&mut self, rules: &Lease) -> Option<()> {
        let sent_at = self.to_peer.take()?;
        let is_trusting = rules.has(Flaw::NewProcessLeases) && self.ends_at.is_none();
        let from = *self.ends_at.get_or_insert(self.now - WIRE_MARGIN) + WIRE_MARGIN;
        let is_withheld = (from..from + WITHHELD).contains(&self.now);
        if !is_withheld || is_trusting || rules.has(Flaw::RenewsLapsed) {
            (self.given_until, self.ends_at) = (sent_at + LEASE, Some(self.now + LEASE));
        }
        Some(())
    }
}

impl Model for Lease {
    type State = State;
    type Action = Step;

    /// The two have been in touch, and the lease has just been renewed.
    fn init_states(&self) -> Vec<State> {
        let ends_at = Some(LEASE);
        vec![State { held_until: LEASE, given_until: LEASE, ends_at, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::{LeaderHears, LeaderSends, PeerHears, PeerSends, Restart, Send, Shorten, Tick};
        steps.extend([
            Tick,
            LeaderSends,
            PeerHears,
            PeerSends,
            LeaderHears,
            Shorten,
            Send,
            Restart,
        ]);
        steps.extend((0..CUTOFF).map(Step::Append));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        next.take(step, self)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_SEND, |_, state: &State| !state.is_overtaken),
            Property::sometimes(SHORTENED, |_, state: &State| state.is_shortened),
        ]
    }
}

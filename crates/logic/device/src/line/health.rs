//! What a line tells the operator. Where a setting would help, it's named as `key = value`.

use std::io;
use std::time::Duration;

use qgate_config::Controller;
use qgate_modbus::{Exception, Span};
use qgate_types::Instant;

use crate::line::codec::Garbled;
use crate::line::profile::{Losses, Profile};
use crate::line::sockets::DialError;
use crate::line::timing::{COSTLY_WAIT, RETEST_AFTER, TURNAROUND, faded};
use crate::line::workload::TooSlow;

/// How long trouble is reported after it has last happened.
pub const SHOWN_FOR: Duration = RETEST_AFTER.saturating_mul(30);
const LOG_INTERVAL: Duration = RETEST_AFTER.saturating_mul(10);
/// Fewer failed writes in a row may be chance, such as noise on a gateway's line.
const FAILURES_MIN: u32 = 3;
/// So many timely answers in a row show that a device's settings suit it.
const PROVEN_ANSWERS: u32 = 20;
/// One request may go unanswered for what it asks. After so many in a row, the device has stopped.
const STOPPED_SILENCES: u32 = 2;

/// A line's state and counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Whether it is connected.
    pub state: LineState,
    /// What has been wrong lately, and the setting that would help.
    pub diagnosis: Option<String>,
    /// How long ago the oldest request since the last answer was sent.
    pub silent_for: Option<Duration>,
    /// How long ago the last answer came.
    pub answered_ago: Option<Duration>,
    /// Whether none has come since this node began to need a connection.
    pub is_untried: bool,
    /// How long attempts to make the write connection have been failing.
    pub failing_for: Option<Duration>,
    /// Whether the latest writes were all answered with a gateway's word that its device is gone.
    pub gateway_fails: bool,
    /// Whether its connection was lately ended for one station's loss, perhaps at another's cost.
    pub has_hung_up: bool,
    /// Whether it takes so long over each request that others may queue for it.
    pub is_slow: bool,
    /// The longest that it has lately taken over a request.
    pub answer_time: Duration,
    /// How long a gateway last took to say with exception 11 that a unit gave no answer, even past the timeout.
    pub dead_unit_time: Option<Duration>,
    /// Whether the diagnosis rests on that time alone.
    pub is_only_slow: bool,
    /// Connections made.
    pub connects: u64,
    /// Requests that got no answer in time.
    pub timeouts: u64,
    /// Answers that were malformed or belonged to no open request.
    pub bad_answers: u64,
    /// Lost packets.
    pub losses: Losses,
}

/// Whether a line is connected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LineState {
    /// This node needs no connection.
    #[default]
    Idle,
    /// It reaches the controller.
    Up,
    /// It needs a connection, and has none that works.
    Down,
}

/// Something that went wrong, worded to follow the controller's name.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Trouble {
    #[error(transparent)]
    Unreachable(#[from] DialError),
    #[error(
        "it closes new connections at once; stop its other clients, and set max_connections = 1"
    )]
    TurnedAway,
    #[error("it serves no more than {served} connections; set max_connections = {served}")]
    TooFewConnections { served: usize },
    #[error(
        "it closed its connection to make room for a further one; set max_connections = 1, or to \
         one less than it takes"
    )]
    Evicts,
    #[error(
        "it mixed its replies up, or stopped answering, when it had a second connection; set \
         max_connections = 1"
    )]
    MixesConnections,
    #[error("it serves only one request on each connection; set reuse_connections = false")]
    SingleUse,
    #[error("it closed the connection while idle; set idle_close_ms = {}", idle.as_millis() / 2)]
    ClosedIdle { idle: Duration },
    #[error(
        "it closed the connection while idle; unless it has a watchdog, which the reads would \
         feed, set keep_alive_ms = {}",
        idle.as_millis() / 2
    )]
    ClosedSettled { idle: Duration },
    #[error(
        "it fails every write since the lead has moved; if it obeys only the address that wrote \
         first, reset its watchdog, and give the cell a source_address"
    )]
    FailsSuccessor,
    #[error("it closed the connection; if it does so for a newer client, set max_connections = 1")]
    Closed,
    #[error("the connection broke: {0}")]
    Broke(#[from] io::Error),
    #[error("a request went unacknowledged; check the network, and that the device has power")]
    Unacknowledged,
    #[error(
        "unit {0} didn't answer a datagram; check the network, the unit id, timeout_ms and probe, \
         and that the device takes Modbus by UDP from each node's address"
    )]
    NoDatagram(u8),
    #[error(
        "this node stalled while it sent a write, and reconnected to keep that from arriving late"
    )]
    MissedFence,
    #[error("it sent something that is not Modbus: {0}")]
    Garbled(#[from] Garbled),
    #[error("it keeps sending what nobody asked for; check address and protocol")]
    Babbling,
    #[error(
        "it stopped in the middle of an answer; if it is only slow, set timeout_ms = {}",
        ample(3 * *timeout)
    )]
    CutShort { timeout: Duration },
    #[error("it answered with the id {0}, which no request had; set match_replies = \"order\"")]
    WrongId(u16),
    #[error("it answered after {} ms; set timeout_ms = {}", took.as_millis(), ample(2 * *took))]
    Late { took: Duration },
    #[error("unit 0 didn't answer; if that is a broadcast here, set broadcast_unit_0 = true")]
    SilentUnitZero,
    #[error("unit {unit} didn't answer {hint}")]
    Silent { unit: u8, hint: String },
    #[error("it stopped answering, though its settings had served it well; check the device")]
    Stopped,
    #[error(
        "unit {0} doesn't answer while others do, so it is only tried now and then; to try it \
         every time, set back_off_dead_units = false"
    )]
    UnitDown(u8),
    #[error("it didn't answer the probe; set probe and probe_unit to a read that it answers")]
    ProbeIgnored,
    #[error(
        "it closes the connection when it gets the probe; set probe and probe_unit to a read that \
         it answers, or if it has other clients, stop them"
    )]
    ClosesOnProbe,
    #[error(
        "it has answered nothing, not even the probe {0}; or set probe and probe_unit to a read \
         that it answers"
    )]
    NeverAnswered(String),
    #[error(
        "unit {unit} ignores a station's read {read}, so that is only tried now and then; correct \
         the station, or to try it every time, set back_off_dead_units = false"
    )]
    PollIgnored { unit: u8, read: String },
    #[error(
        "unit {unit} ends the connection on a station's read {read}, so that is only tried now and \
         then; correct the station, or to try it every time, set back_off_dead_units = false"
    )]
    PollEndsConnection { unit: u8, read: String },
    #[error(
        "unit {0} gave a reply of the wrong size or address, which passed only after timeout_ms; \
         if it speaks Enron Modbus, set enron = true"
    )]
    OddReply(u8),
    #[error(
        "unit {unit} sent no answer after exception 5; set timeout_ms = {}, or if it never does, \
         after_exception_5 = \"nothing\"",
        ample(3 * *timeout)
    )]
    Unfinished { unit: u8, timeout: Duration },
}

/// Something for which the line refuses requests or withholds answers, for as long as it lasts.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("{}", Controller::LACKS_ECHOES)]
    Echoes,
    #[error(
        "unit {unit} gave exception 5, so function {function} is refused until its answer comes; \
         set after_exception_5 = \"answer\" if one follows within timeout_ms, and otherwise \
         after_exception_5 = \"nothing\""
    )]
    PutOff { unit: u8, function: u8 },
    #[error(
        "unit {0} may still owe a reply and ignores the probes that would show otherwise, so its \
         answers go to nobody; set probe to a range that it has, with two registers to spare, or if \
         every unit answers within timeout_ms or never, set answers_reads = false and declare echoes"
    )]
    Unproven(u8),
}

impl Refusal {
    pub(crate) fn of(profile: &Profile) -> Option<Self> {
        let put_off = |(unit, function)| Self::PutOff { unit, function };
        (profile.settings.lacks_echoes().then_some(Self::Echoes))
            .or_else(|| profile.slow_commands.refused().next().map(put_off))
            .or_else(|| profile.debts()?.unserved().map(Self::Unproven))
    }
}

/// What was special about the moment of sending. If no answer comes, this hints at why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Circumstance {
    /// The connection had yet to answer anything.
    FreshConnection,
    /// Another request was in flight.
    Pipelined,
    /// It closely followed an answer.
    BackToBack,
    Ordinary,
}

/// Counts, and the latest trouble.
#[derive(Default)]
pub(crate) struct Diagnostics {
    pub(crate) connects: u64,
    pub(crate) timeouts: u64,
    pub(crate) bad_answers: u64,
    /// When the first request since the last answer was sent.
    pub(crate) silent_since: Option<Instant>,
    pub(crate) answered_at: Option<Instant>,
    /// When this node last began or ceased to need a connection.
    pub(crate) wanted_at: Instant,
    /// Whether a request has timed out since then.
    pub(crate) has_timed_out: bool,
    /// How many requests it has hung up on since then.
    cut_offs: u32,
    /// Its last run of timely answers, and the stations' requests that it has ignored since.
    answers_in_row: u32,
    silences_in_row: u32,
    /// Why the last attempt to connect failed.
    outage: Option<Trouble>,
    is_outage_logged: bool,
    /// What last went wrong on a connection, and when.
    latest: Option<(Trouble, Instant)>,
    too_slow: Option<(TooSlow, Instant)>,
    /// For each [`Circumstance`] in which a request has been answered, when it may next be
    /// excused for one that isn't.
    excused_from: [Option<Instant>; Circumstance::Ordinary as usize + 1],
    /// The unit of the latest write and how many in a row a gateway has failed, and when.
    gateway_failures: Option<((u8, u32), Instant)>,
    /// How long it last took to give exception 11, if it ever has.
    pub(crate) dead_unit_time: Option<Duration>,
    /// The longest that it has lately waited for a unit.
    pub(crate) gateway_wait: Option<Duration>,
    /// How many writes in a row have had exception 4, and since when.
    failed_writes: u32,
    failing_since: Instant,
    /// When its connection was last ended for one station's loss, perhaps at another's cost.
    pub(crate) hung_up_at: Option<Instant>,
    /// When this node took the device over from another.
    pub(crate) taken_over_at: Option<Instant>,
    quiet_until: Instant,
}

impl Diagnostics {
    pub(crate) fn note(&mut self, now: Instant, controller: &Controller, trouble: Trouble) {
        if trouble.is_outage() {
            // A failover brings a few refusals, which are worth a word only if they last.
            self.outage = Some(trouble);
            return;
        }
        let has_stopped =
            self.answers_in_row >= PROVEN_ANSWERS && self.silences_in_row >= STOPPED_SILENCES;
        let trouble = if has_stopped && trouble.is_silence() { Trouble::Stopped } else { trouble };
        if now >= self.quiet_until {
            self.quiet_until = now + LOG_INTERVAL;
            log(controller, &trouble);
        }
        self.latest = Some((trouble, now));
    }

    /// Notes a request that got no answer in time. A sound device may ignore a probe, and a sound
    /// gateway a unit that is dead, so no answer `is_owed` to those.
    pub(crate) fn note_timeout(&mut self, is_owed: bool) {
        (self.timeouts, self.has_timed_out) = (self.timeouts + 1, true);
        self.silences_in_row = self.silences_in_row.saturating_add(is_owed.into());
    }

    /// Notes that the device has closed a connection under a request.
    pub(crate) fn note_cut_off(&mut self) {
        self.cut_offs = self.cut_offs.saturating_add(1);
    }

    /// Whether the device itself has left requests unanswered since its last answer.
    pub(crate) fn is_failing(&self) -> bool {
        self.has_timed_out || self.cut_offs >= FAILURES_MIN
    }

    /// Whether an answer that is no exception would change nothing but its [count](Self::count_answer).
    pub(crate) fn is_well(&self) -> bool {
        let failures = [self.cut_offs, self.silences_in_row, self.failed_writes];
        failures == [0; 3] && !self.has_timed_out && self.gateway_failures.is_none()
    }

    /// Notes an answer, before it is counted. Any write that gets through ends a gateway's failure, and so does a read of
    /// the same unit.
    pub(crate) fn note_answer(&mut self, now: Instant, unit: u8, is_write: bool, pdu: &[u8]) {
        self.cut_offs = 0;
        if std::mem::take(&mut self.silences_in_row) > 0 {
            self.answers_in_row = 0;
        }
        if let Some((trouble, _)) = &mut self.latest
            && let Trouble::NeverAnswered(hint) = trouble
        {
            *trouble = Trouble::Silent { unit, hint: std::mem::take(hint) };
        }
        if is_write {
            let is_failure = Exception::of_reply(pdu) == Some(Exception::DEVICE_FAILURE);
            self.failed_writes = if is_failure { self.failed_writes.saturating_add(1) } else { 0 };
            if self.failed_writes == 1 {
                self.failing_since = now;
            }
        }
        let has_failed = matches!(
            Exception::of_reply(pdu),
            Some(Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)
        );
        if !has_failed {
            self.gateway_failures.take_if(|((failed, _), _)| is_write || *failed == unit);
        } else if is_write {
            let earlier = self.gateway_failures.map_or(0, |((_, count), _)| count);
            self.gateway_failures = Some(((unit, earlier.saturating_add(1)), now));
        }
    }

    /// Notes how long a gateway took over a reply, if that is its word that a unit gave none.
    pub(crate) fn note_gateway_time(&mut self, reply: &[u8], took: Duration) {
        if Exception::of_reply(reply) == Some(Exception::GATEWAY_NO_ANSWER) {
            self.dead_unit_time = Some(took);
            // It answers at once for a unit that it has no route to.
            if took > COSTLY_WAIT {
                self.gateway_wait = self.gateway_wait.map(|it| faded(it, 8)).max(Some(took));
            }
        }
    }

    /// Whether it has just failed another write, in a series that began soon after a takeover.
    pub(crate) fn fails_successor(&mut self) -> bool {
        let has_news = self.failed_writes >= FAILURES_MIN;
        self.failed_writes -= u32::from(has_news);
        has_news && self.taken_over_at.is_some_and(|at| self.failing_since < at + SHOWN_FOR)
    }

    pub(crate) fn count_answer(&mut self, circumstance: Circumstance) {
        self.answers_in_row = self.answers_in_row.saturating_add(1);
        self.excused_from[circumstance as usize].get_or_insert_default();
    }

    /// What to put a silence down to. Any device may lose one answer, so a circumstance in which
    /// it has answered is blamed only for the second.
    pub(crate) fn blame(&mut self, now: Instant, circumstance: Circumstance) -> Circumstance {
        let known = self.excused_from[circumstance as usize].as_mut();
        let is_excused = known.is_some_and(|from| now >= std::mem::replace(from, now + SHOWN_FOR));
        if is_excused { Circumstance::Ordinary } else { circumstance }
    }

    /// Keeps the longest wait that has been seen lately, so that the advice covers it.
    pub(crate) fn note_too_slow(&mut self, now: Instant, too_slow: TooSlow) {
        if recent(&self.too_slow, now).is_none_or(|known| known.wait <= too_slow.wait) {
            self.too_slow = Some((too_slow, now));
        }
    }

    /// Forgets that, since polls no longer keep writes waiting.
    pub(crate) fn forget_slowness(&mut self) {
        self.too_slow = None;
    }

    /// Logs an outage once, however often the line gives up and tries again.
    pub(crate) fn note_reach(&mut self, reached: bool, controller: &Controller) {
        if reached {
            (self.outage, self.is_outage_logged) = (None, false);
        } else if let Some(trouble) = self.outage.as_ref().filter(|_| !self.is_outage_logged) {
            log(controller, trouble);
            self.is_outage_logged = true;
        }
    }

    /// Forgets advice that new settings may have followed.
    pub(crate) fn forget_advice(&mut self) {
        (self.latest, self.too_slow, self.excused_from, self.answers_in_row) = Default::default();
    }

    pub(crate) fn report(&self, now: Instant, state: LineState, holds_writes: bool) -> Report {
        let latest = recent(&self.latest, now);
        let is_since_answer = self.latest.as_ref().map(|&(_, at)| at) >= self.answered_at;
        let trouble = match state {
            LineState::Idle => None,
            LineState::Up => latest,
            // What went wrong before the last answer doesn't explain this outage.
            LineState::Down => self.outage.as_ref().or(latest.filter(|_| is_since_answer)),
        };
        // One answer proves the protocol, and another would then break the device.
        let is_mute = self.answered_at.is_none()
            && matches!(trouble, Some(Trouble::Silent { .. } | Trouble::NeverAnswered(_)));
        let is_probe_in_vain = matches!(
            trouble,
            Some(
                Trouble::ProbeIgnored
                    | Trouble::ClosesOnProbe
                    | Trouble::NeverAnswered(_)
                    | Trouble::TurnedAway
            )
        );
        let held = (holds_writes && is_probe_in_vain).then_some(
            "writes wait until it answers a read, so if it never answers any, set \
             answers_reads = false",
        );
        let too_slow = recent(&self.too_slow, now).filter(|_| state == LineState::Up);
        let parts = [
            trouble.map(ToString::to_string),
            is_mute.then(|| "if it is a serial gateway, set protocol = \"rtu-over-tcp\"".into()),
            held.map(Into::into),
            too_slow.map(ToString::to_string),
        ];
        let diagnosis = parts.into_iter().flatten().reduce(|all, part| format!("{all}; {part}"));
        let Self { connects, timeouts, bad_answers, .. } = *self;
        let silent_for =
            self.silent_since.filter(|_| state != LineState::Idle).map(|it| now.since(it));
        let answered_ago = self.answered_at.map(|it| now.since(it));
        Report {
            state,
            diagnosis,
            silent_for,
            answered_ago,
            is_untried: self.answered_at.is_none_or(|at| at < self.wanted_at),
            dead_unit_time: self.dead_unit_time,
            has_hung_up: self.hung_up_at.is_some_and(|at| now < at + SHOWN_FOR),
            is_only_slow: too_slow.is_some() && trouble.is_none(),
            gateway_fails: recent(&self.gateway_failures, now)
                .is_some_and(|&(_, count)| count >= FAILURES_MIN),
            connects,
            timeouts,
            bad_answers,
            ..Report::default()
        }
    }
}

impl Trouble {
    /// A request got no answer. The circumstances suggest what the device needs.
    pub(crate) fn silence(unit: u8, circumstance: Circumstance, settings: &Controller) -> Self {
        let hint = match circumstance {
            Circumstance::FreshConnection => fresh_connection_hint(settings),
            Circumstance::Pipelined => {
                "one of several requests in flight; set max_in_flight = 1".to_owned()
            }
            Circumstance::BackToBack => format!(
                "a request that closely followed an answer; set gap_ms = {}",
                ample(TURNAROUND.max(2 * settings.gap)),
            ),
            Circumstance::Ordinary => format!(
                "in time; check the unit id, or set timeout_ms = {}",
                ample(3 * settings.timeout),
            ),
        };
        Self::Silent { unit, hint }
    }

    /// A probe got no answer from a device that has never given one.
    pub(crate) fn never_answered(settings: &Controller) -> Self {
        Self::NeverAnswered(fresh_connection_hint(settings))
    }

    pub(crate) fn poll_ignored(unit: u8, pdu: &[u8]) -> Self {
        Self::PollIgnored { unit, read: describe_read(pdu) }
    }

    pub(crate) fn poll_ends_connection(unit: u8, pdu: &[u8]) -> Self {
        Self::PollEndsConnection { unit, read: describe_read(pdu) }
    }

    /// Whether a device that hangs would cause it.
    fn is_silence(&self) -> bool {
        matches!(self, Self::Silent { .. } | Self::Late { .. } | Self::ProbeIgnored)
    }

    /// Whether it says why there is no connection.
    pub(crate) fn is_outage(&self) -> bool {
        matches!(self, Self::Unreachable(_) | Self::TurnedAway)
    }
}

fn describe_read(pdu: &[u8]) -> String {
    let by_function = || format!("with function {}", pdu[0]);
    Span::read_by(pdu).map_or_else(by_function, |span| format!("of {span}"))
}

fn fresh_connection_hint(settings: &Controller) -> String {
    format!(
        "on a new connection; if it needs time there, set settle_ms = {}; if it takes a single id, \
         set fixed_transaction = 0",
        ample(2 * settings.settle.max(RETEST_AFTER)),
    )
}

fn recent<T>(noted: &Option<(T, Instant)>, now: Instant) -> Option<&T> {
    noted.as_ref().filter(|(_, at)| now < *at + SHOWN_FOR).map(|(noted, _)| noted)
}

/// Milliseconds, rounded up to a figure that a person would choose and the plant file allows.
fn ample(span: Duration) -> u128 {
    span.as_millis().next_multiple_of(50).min(600_000)
}

fn log(Controller { name, address, .. }: &Controller, trouble: &Trouble) {
    tracing::warn!(controller = name, %address, "{trouble}");
}

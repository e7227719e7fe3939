//! What a line knows about its controller. It outlives every connection.

mod adapter;
mod by_order;
mod debts;
mod link;
mod probe;
mod reuse;
mod scan;
mod shapes;
mod slow_commands;
mod speed;
mod strays;
mod units;

use std::collections::BTreeSet;
use std::time::Duration;

use qgate_config::{Controller, Protocol};
use qgate_modbus::function::*;
use qgate_modbus::{Access, Exception};
use qgate_types::Instant;

pub(crate) use self::by_order::{ByOrder, Next, Ruling, Stray};
pub(crate) use self::debts::{Debts, Withheld};
use self::link::Link;
pub use self::link::Losses;
pub(crate) use self::link::RoundTrips;
use self::probe::probe_unlike;
pub(crate) use self::probe::{Lead, Probe};
pub(crate) use self::reuse::Reuse;
use self::scan::Scan;
pub(crate) use self::shapes::{Fit, Shapes};
pub(crate) use self::slow_commands::SlowCommands;
pub(crate) use self::speed::Speed;
pub(crate) use self::units::Units;
use crate::line::codec::Codec;
use crate::line::flight::Job;
use crate::line::health::Diagnostics;
use crate::line::timing::{ACK_DELAY_MAX, READ_LIFE_MAX, SILENCES_MAX};

/// How many broadcasts may await their acknowledgement on a Modbus TCP connection.
pub(crate) const BROADCASTS_MAX: usize = 12;
/// Long enough for mbusd, which tries a unit four times for half a second.
const GATEWAY_WAIT_USUAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Profile {
    pub(crate) settings: Controller,
    pub(crate) health: Diagnostics,
    pub(crate) link: Link,
    pub(crate) probe: Probe,
    pub(crate) reuse: Reuse,
    pub(crate) scan: Scan,
    pub(crate) speed: Speed,
    pub(crate) units: Units,
    /// Ids go on across connections, since a device may deliver a late reply on the next one.
    pub(crate) last_transaction: u16,
    /// The most requests that a connection could hold under earlier settings.
    pub(crate) former_backlog_max: usize,
    /// Nothing is sent before this: the device needs a pause, or its serial line is busy.
    pub(crate) quiet_until: Instant,
    /// When the newest connection was made.
    pub(crate) connected_at: Instant,
    pub(crate) round_trips: RoundTrips,
    /// It has closed one connection to make room for another.
    pub(crate) has_evicted: bool,
    /// A further connection is on trial, for which it may do so at any moment.
    pub(crate) has_newcomer: bool,
    /// It has passed that trial, so the connection for writes can be idle while polls go on.
    pub(crate) has_readers: bool,
    /// The line holds two connections, and nothing has shown that it takes a third.
    pub(crate) may_be_full: bool,
    /// The queue has asked for a new handshake on the write connection.
    pub(crate) must_reconnect: bool,
    /// The write connection is to end, since the last of its stations has left after so long.
    pub(crate) hangs_up: Option<Duration>,
    /// The requests in flight on a connection that takes turns with the one being driven.
    pub(crate) in_flight_elsewhere: usize,
    /// A broadcast may lie unread on the write connection, and no poll may pass it on another.
    pub(crate) has_unread_broadcast: bool,
    /// The unit that was told to only listen and has not answered since, and when that was.
    pub(crate) listener: Option<(u8, Instant)>,
    /// By bit, the functions whose last request it answered, and not by calling them illegal.
    pub(crate) familiar: u128,
    /// The functions and lengths of the requests that it has been shown to read whole even as it refuses them.
    pub(crate) read_whole: BTreeSet<(u8, usize)>,
    /// With ids this only withdraws what the chain has noted under other settings.
    pub(crate) slow_commands: SlowCommands,
    /// There is one unless replies are matched by their ids.
    pub(crate) by_order: Option<Box<ByOrder>>,
    /// Nothing is under way but ordinary traffic on one connection, so that all the code for faults and
    /// quirks would do nothing. Whatever is out of the ordinary ends that, and only a review finds it again.
    pub(crate) is_steady: bool,
}

impl Profile {
    pub(crate) fn new(settings: Controller) -> Self {
        Self { by_order: (!settings.has_ids()).then(Box::default), settings, ..Self::default() }
    }

    pub(crate) fn has_ids(&self) -> bool {
        self.by_order.is_none()
    }

    /// Lets `act` use how replies are matched without ids beside the rest, unless they have ids.
    pub(crate) fn with_order<T>(
        &mut self,
        act: impl FnOnce(&mut ByOrder, &mut Self) -> T,
    ) -> Option<T> {
        let mut order = self.by_order.take()?;
        let result = act(&mut order, self);
        self.by_order = Some(order);
        Some(result)
    }

    /// The replies without ids that the device may still send.
    pub(crate) fn debts(&self) -> Option<&Debts> {
        self.by_order.as_ref().map(|it| &it.debts)
    }

    /// Whether no setting and nothing that it has learnt needs a look at each request and answer.
    pub(crate) fn is_plain(&self, now: Instant) -> bool {
        let Self { settings, probe, units, health, round_trips, .. } = self;
        self.has_ids()
            && !self.speaks_udp()
            && (settings.gap + settings.keep_alive + settings.idle_close).is_zero()
            && settings.max_connections <= Some(1)
            && !(self.is_single_use() || self.must_reconnect || self.has_unread_broadcast)
            && (self.hangs_up, self.listener) == (None, None)
            && now >= self.quiet_until
            && probe.is_at_rest()
            && units.are_well()
            && health.is_well()
            && !round_trips.are_in_question()
    }

    /// Whether the device is known to take requests like this one as any other.
    pub(crate) fn is_ordinary(&self, job: &Job) -> bool {
        let function = job.pdu()[0];
        self.familiar & 1 << (function % EXCEPTION_BIT) != 0
            && function != DIAGNOSTICS
            && !self.is_broadcast(job.unit())
    }

    pub(crate) fn codec(&self) -> Codec {
        Codec::of(&self.settings)
    }

    pub(crate) fn is_broadcast(&self, unit: u8) -> bool {
        unit == 0 && self.settings.broadcast_unit_0
    }

    /// Such a device may accept a connection that it won't read, or will close, while it still
    /// holds another: a former leader's, or one that we have just reset.
    pub(crate) fn is_short_of_connections(&self) -> bool {
        self.settings.max_connections.map_or(self.may_be_full, |limit| limit < 3)
    }

    /// Whether a new connection shows nothing until the device has answered on it.
    pub(crate) fn must_answer_first(&self) -> bool {
        self.is_short_of_connections() || self.speaks_udp()
    }

    /// No ping can be answered sooner than this.
    pub(crate) fn ping_time(&self) -> Duration {
        self.round_trips.least().unwrap_or_default().min(ACK_DELAY_MAX)
    }

    /// `connection/datagrams.rs` lists what follows from this.
    pub(crate) fn speaks_udp(&self) -> bool {
        self.settings.protocol == Protocol::Udp
    }

    /// Whether a server that sizes requests by their function may leave the body of `job` unread.
    pub(crate) fn may_misread(&self, job: &Job) -> bool {
        job.is_write()
            && !sets_addresses(job.pdu()[0])
            && self.settings.protocol == Protocol::Tcp
            && self.familiar & 1 << (job.pdu()[0] % EXCEPTION_BIT) == 0
            && !self.read_whole.contains(&(job.pdu()[0], job.pdu().len()))
    }

    /// Whether no request may follow `job` until it has ended.
    pub(crate) fn goes_last(&self, job: &Job) -> bool {
        self.may_misread(job) || self.units.may_end_connection(job.unit(), job.pdu())
    }

    /// Notes the answer to `job`, and says whether the device may have left its body unread.
    pub(crate) fn has_misread(&mut self, job: &Job, answer: &[u8]) -> bool {
        let function = 1 << (job.pdu()[0] % EXCEPTION_BIT);
        match Exception::of_reply(answer) {
            Some(Exception::ILLEGAL_FUNCTION) => self.familiar &= !function,
            _ => self.familiar |= function,
        }
        self.may_misread(job)
    }

    /// Whether a connection gets only one request.
    pub(crate) fn is_single_use(&self) -> bool {
        // A new connection for each request would leave a device that needs to settle unusable.
        !self.settings.reuse_connections
            || self.reuse.is_doubted() && self.settings.settle.is_zero()
    }

    /// By UDP, more sockets would only give one server several requests at once.
    pub(crate) fn takes_further_connections(&self) -> bool {
        crate::allows_further_connections(&self.settings) && !self.speaks_udp()
    }

    /// How long to wait for the answer to `job`. Until a gateway has given up on a dead unit, it would
    /// keep the next write, and run it late. So a read waits for that, if it is to be expected.
    pub(crate) fn timeout_of(&self, job: &Job) -> Duration {
        let Controller { timeout, gateway, max_in_flight, .. } = self.settings;
        let wait = match self.health.gateway_wait {
            Some(time) => time * 3 / 2,
            None if gateway && !self.units.has_timed_out => (3 * timeout).min(GATEWAY_WAIT_USUAL),
            None => return timeout,
        };
        let may_find_it_dead =
            matches!(job, Job::Poll(_)) || job.is_probe() && self.units.is_failing(job.unit());
        match may_find_it_dead && max_in_flight == 1 && self.takes_further_connections() {
            true => timeout.max(wait.min(READ_LIFE_MAX)),
            false => timeout,
        }
    }

    /// Whether a write waits out each poll, at what may be a controller with a scan.
    pub(crate) fn may_scan(&self) -> bool {
        self.speed.is_slow()
            && self.settings.max_in_flight == 1
            && !self.settings.gateway
            && self.takes_further_connections()
            && !self.is_single_use()
    }

    /// Whether a probe can show that a further connection is served, and leave it of use.
    pub(crate) fn can_vet_connections(&self) -> bool {
        self.settings.answers_reads && !self.is_single_use() && !self.probe.is_ignored()
    }

    /// Whether `unit` can be probed at little risk. Without ids, an ignored probe stops the line for long.
    pub(crate) fn may_witness(&self, unit: u8) -> bool {
        self.settings.answers_reads
            && !self.is_broadcast(unit)
            && !self.units.is_failing(unit)
            && (self.has_ids() || self.units.last_probed == Some(unit))
    }

    /// Whether writes must wait until the device has answered a read.
    pub(crate) fn holds_writes(&self) -> bool {
        self.settings.answers_reads && self.probe.is_demanded()
    }

    /// Whether a poll on a further connection might pass a write that its station sent before it.
    pub(crate) fn keeps_polls_with_writes(&self) -> bool {
        self.has_unread_broadcast || self.holds_writes() && self.probe.is_draining()
    }

    /// Whether the plant file lacks a setting without which the reply to `job` could be mistaken.
    pub(crate) fn refuses(&self, job: &Job) -> bool {
        self.settings.lacks_echoes()
            || self.slow_commands.refuses(&self.settings, job.unit(), job.pdu()[0])
    }

    /// Whether writes wait for a read that the device has been told not to answer.
    pub(crate) fn only_listens(&self) -> bool {
        self.listener.is_some() && self.holds_writes() && self.probe.has_failed()
    }

    /// The most requests that a connection of any node can have left unread in the device.
    pub(crate) fn backlog_max(&self) -> usize {
        let present = if self.has_ids() {
            self.settings.max_in_flight + SILENCES_MAX as usize - 1
        } else {
            1
        };
        let has_bursts = self.settings.broadcast_unit_0 && self.codec() != Codec::Rtu;
        (present + if has_bursts { BROADCASTS_MAX } else { 0 }).max(self.former_backlog_max)
    }

    /// Notes a request that has ended while its reply may yet come. With an id, that can't be mistaken.
    pub(crate) fn note_lost(&mut self, job: &Job) {
        let Some(order) = &mut self.by_order else { return };
        order.note_unsure(&self.settings, self.units.last_heard, job);
        if !job.is_probe() {
            order.debts.note_lost_request(job.unit());
        }
    }

    /// The line's own read for `unit`, which is unlike all that it owes unless such reads have failed.
    pub(crate) fn probe_pdu(&self, unit: u8) -> [u8; 5] {
        let debts = self.debts();
        let lost = Vec::from_iter(
            debts.iter().flat_map(|it| it.requests(unit)).map(|(its, pdu)| (its == unit, pdu)),
        );
        let is_allowed = |pdu: &[u8; 5]| {
            self.settings.classify(pdu) == Ok(Access::Read)
                && !self.slow_commands.refuses(&self.settings, unit, pdu[0])
        };
        let usual = self.settings.probe_pdu();
        let unlike = |lead| probe_unlike(&self.settings, &lost, lead, is_allowed);
        let best = match debts.filter(|it| !lost.is_empty() && !it.has_ignored_probe(unit)) {
            Some(debts) => unlike(debts.lead(unit)),
            None => Some(usual).filter(is_allowed),
        };
        best.or_else(|| unlike(Lead::Exception)).unwrap_or(usual)
    }

    /// The unit to probe. Each failure moves on to the next of those that might answer.
    pub(crate) fn probe_unit(&self, last_asked_for: Option<u8>) -> Option<u8> {
        let known =
            [self.settings.probe_unit, self.units.last_heard, self.probe.suspect, last_asked_for];
        let is_new = |place: usize| !known[..place].contains(&known[place]);
        let choices = (0..known.len()).filter(|&place| is_new(place)).filter_map(|it| known[it]);
        let mut choices = choices.filter(|&unit| !self.is_broadcast(unit)).cycle();
        // On a serial line a wrong guess costs a whole timeout, so there we wait for a hint.
        let guess = (self.codec() != Codec::Rtu || last_asked_for.is_some()).then_some(1);
        self.probe.proven.or(choices.nth(usize::from(self.probe.failures))).or(guess)
    }
}

//! A node's snapshot together with its recent past, so that one request shows what is going wrong
//! now, and not what ever has.

use std::collections::{BTreeMap, VecDeque};
use std::ops::AddAssign;
use std::time::{Duration, UNIX_EPOCH};

use qgate_cell::Traffic;
use qgate_chain::DropReason;
use qgate_config::Plant;
use serde::{Deserialize, Serialize};

use crate::{CellSnapshot, Histogram, Load, LoopTime, LostTime, Moments, Packets, Snapshot};

/// How long one sample of activity covers.
pub(crate) const SAMPLE_SPAN: Duration = Duration::from_secs(2);
const SAMPLES_PER_MINUTE: usize = 60 / SAMPLE_SPAN.as_secs() as usize;
const BEHIND_MS_MAX: u64 = 1_000;
/// A link is lossy if it has lost this many packets in a minute, which is more than a short cut costs.
const LOST_MIN: u64 = 50;
/// They must also be at least one in this many.
const SENT_PER_LOST_MAX: u64 = 2_000;
pub(crate) const SAMPLES_KEPT: usize = 10 * SAMPLES_PER_MINUTE;

/// What a node answers to `GET /api/node`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// Its state now.
    pub snapshot: Snapshot,
    /// What it has lately done, by cell.
    pub recent: BTreeMap<String, Recent>,
    /// Its flushes of the last minute.
    pub recent_flushes: Histogram,
    /// Its packets of the last minute, by peer.
    pub recent_packets: BTreeMap<String, Packets>,
    /// The time that it has lost in the last minute.
    pub recent_lost_time: LostTime,
    /// How busy its loops have been in the last two to four seconds.
    pub load: Load,
    /// When it lost enough time to cost a write.
    pub strained_at: Moments,
    /// When a flush took as long.
    pub flushed_slowly_at: Moments,
    /// When it lost packets on the way to each peer, or that link broke or came back.
    pub link_troubled_at: BTreeMap<String, Moments>,
    /// When it had no link to each peer.
    pub link_down_at: BTreeMap<String, Moments>,
    /// When it started, if that was in the last minute, and the time before.
    pub started_at: Moments,
    /// Its clock as it answered, in milliseconds of Unix time.
    pub time_ms: Option<u64>,
    /// Whether it keeps two nodes from being told at once that they can stop. 0.7.0 doesn't.
    pub reserves_stops: bool,
}

impl Report {
    pub(crate) fn is_lossy_to(&self, peer: &str) -> bool {
        let packets = self.recent_packets.get(peer);
        packets.is_some_and(|it| it.lost >= LOST_MIN.max(it.sent / SENT_PER_LOST_MAX))
    }

    /// Whether it was so short of CPU in the last minute that it has read many answers late.
    pub fn was_behind(&self) -> bool {
        self.recent_lost_time.full_ms + self.recent_lost_time.starved_ms > BEHIND_MS_MAX
    }
}

/// What a node has lately done for one cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Recent {
    /// In the newest sample, which covers two seconds.
    pub latest: Activity,
    /// In the last minute.
    pub minute: Activity,
    /// When requests ran out of time, by [`Leg`].
    pub lost_at: [Moments; 3],
    /// When packets were lost between the node and the cell's controllers.
    pub lost_packets_at: Moments,
    /// When over a tenth of a controller's writes used over half of their deadline, if ever.
    pub slow_at: BTreeMap<String, Moments>,
    /// The polls that each controller was sent in the newest sample, if any.
    pub polls_sent: BTreeMap<String, u64>,
}

/// The part of its way on which a request ran out of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leg {
    /// From a write's arrival until it is committed and may be sent.
    Nodes,
    /// From then until its controller has it.
    Line,
    /// The whole way of a poll, which has no disk on it.
    Poll,
}

impl Leg {
    /// It is `None` for a write that wasn't dropped for want of time.
    pub(crate) fn of(reason: DropReason) -> Option<Self> {
        use DropReason as Reason;
        match reason {
            Reason::Late | Reason::NoQuorum | Reason::Overload => Some(Self::Nodes),
            Reason::LeaderLost | Reason::AddressMoved => Some(Self::Nodes),
            Reason::Held | Reason::ControllerBusy | Reason::ControllerSilent => Some(Self::Line),
            _ => None,
        }
    }
}

/// A node or a disk that holds a write up for longer may cost it its deadline.
pub(crate) fn delay_max(plant: &Plant) -> Duration {
    plant.deadline * 2 / 5
}

/// What happened in a cell over some time. Summed over the cell's nodes, each event counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Activity {
    /// Writes from stations.
    pub writes: u64,
    /// Polls from stations.
    pub polls: u64,
    /// Those that got no answer.
    pub polls_unanswered: u64,
    /// Answers that were kept back from stations without ids.
    pub withheld: u64,
    /// Writes that there was no room to log, so that the chain only counts them.
    pub refused: u64,
    /// Writes that were logged and dropped, in the order of [`DropReason::ALL`].
    #[serde(with = "qgate_cell::drop_counts")]
    pub dropped: [u64; DropReason::ALL.len()],
    /// Writes that were marked as in doubt.
    pub in_doubt: u64,
    /// Writes that their controllers acknowledged after the deadline.
    pub late: u64,
    /// Late writes that a later write may have overtaken.
    pub overtaken: u64,
    /// New leaders.
    pub elections: u64,
    /// Malformed frames from stations.
    pub malformed: u64,
    /// Polls that the station rules forbid.
    pub polls_denied: u64,
    /// Requests that the rules forbid, which `rules = "report"` let through.
    pub reported: u64,
    /// Requests and answers that the network lost between a node and a controller.
    pub lost_packets: u64,
    /// Samples whose counts a pause of the node has spoilt.
    pub paused: u64,
    /// The waits of forwarded writes.
    pub waits: Histogram,
}

impl Activity {
    /// Writes that certainly never reached their controller.
    pub fn lost(&self) -> u64 {
        self.refused + self.dropped.iter().sum::<u64>()
    }

    fn lost_on(&self, leg: Leg) -> u64 {
        let dropped = DropReason::ALL.into_iter().zip(self.dropped);
        let dropped = dropped.filter(|&(reason, _)| Leg::of(reason) == Some(leg));
        let otherwise = match leg {
            Leg::Nodes => self.refused,
            Leg::Line => self.late,
            Leg::Poll => self.polls_unanswered,
        };
        dropped.map(|(_, count)| count).sum::<u64>() + otherwise
    }

    fn since_start(cell: &CellSnapshot) -> Self {
        let counters = &cell.status.counters;
        Self {
            writes: counters.writes,
            polls: counters.polls,
            polls_unanswered: counters.polls_unanswered,
            withheld: counters.withheld,
            refused: counters.refused,
            dropped: counters.dropped,
            in_doubt: counters.in_doubt,
            late: counters.late,
            overtaken: counters.overtaken,
            elections: counters.terms_led,
            malformed: cell.controllers.iter().map(|controller| controller.malformed).sum(),
            polls_denied: cell.controllers.iter().map(|it| it.polls_denied).sum(),
            reported: cell.controllers.iter().map(|it| it.reported).sum(),
            lost_packets: cell
                .controllers
                .iter()
                .map(|it| it.lost_requests + it.lost_answers)
                .sum(),
            paused: 0,
            waits: cell.waits,
        }
    }

    fn combine(&self, other: &Self, op: fn(u64, u64) -> u64) -> Self {
        Self {
            writes: op(self.writes, other.writes),
            polls: op(self.polls, other.polls),
            polls_unanswered: op(self.polls_unanswered, other.polls_unanswered),
            withheld: op(self.withheld, other.withheld),
            refused: op(self.refused, other.refused),
            dropped: std::array::from_fn(|i| op(self.dropped[i], other.dropped[i])),
            in_doubt: op(self.in_doubt, other.in_doubt),
            late: op(self.late, other.late),
            overtaken: op(self.overtaken, other.overtaken),
            elections: op(self.elections, other.elections),
            malformed: op(self.malformed, other.malformed),
            polls_denied: op(self.polls_denied, other.polls_denied),
            reported: op(self.reported, other.reported),
            lost_packets: op(self.lost_packets, other.lost_packets),
            paused: op(self.paused, other.paused),
            waits: self.waits.combine(&other.waits, op),
        }
    }
}

impl AddAssign<&Self> for Activity {
    fn add_assign(&mut self, other: &Self) {
        *self = self.combine(other, u64::saturating_add);
    }
}

/// The last ten minutes of a node's cells.
#[derive(Default)]
pub(crate) struct Trends {
    cells: BTreeMap<String, Trend>,
    /// The totals at each sample of the last minute, newest first.
    totals: VecDeque<Totals>,
    /// The node works off what piled up during a pause in the samples that follow it.
    spoilt_ahead: usize,
}

/// The counts of a node as a whole.
#[derive(Default)]
struct Totals {
    flushes: Histogram,
    lost_time: LostTime,
    loops: Vec<LoopTime>,
    threads: LoopTime,
    /// By peer, with whether the link was down.
    links: BTreeMap<String, (Packets, bool)>,
}

impl Totals {
    fn of(snapshot: &Snapshot) -> Self {
        let links = snapshot.peers.iter().map(|it| (it.name.clone(), (it.packets, !it.connected)));
        Self {
            flushes: snapshot.flushes,
            lost_time: snapshot.lost_time,
            loops: snapshot.loops.clone(),
            threads: snapshot.threads,
            links: links.collect(),
        }
    }

    fn link(&self, peer: &str) -> (Packets, bool) {
        self.links.get(peer).copied().unwrap_or_default()
    }
}

#[derive(Default)]
struct Trend {
    total: Activity,
    /// Newest first. Most counts are small, so variable-length integers make these a seventh of
    /// their size.
    samples: VecDeque<Box<[u8]>>,
    controllers: BTreeMap<String, ControllerTrend>,
}

#[derive(Clone, Copy, Default)]
struct ControllerTrend {
    total: Traffic,
    polls_sent: u64,
    slow_at: Moments,
}

impl ControllerTrend {
    fn sampled(self, total: Traffic, missed: usize) -> Self {
        let [forwarded, slow, polls_sent] = [
            total.forwarded.saturating_sub(self.total.forwarded),
            total.slow.saturating_sub(self.total.slow),
            total.polls.saturating_sub(self.total.polls),
        ];
        let slow_at = self.slow_at | Moments(u32::from(10 * slow > forwarded));
        Self { total, polls_sent, slow_at: Moments(slow_at.0.unbounded_shl(1 + missed as u32)) }
    }
}

impl Trends {
    /// Ends the current sample. Empty ones stand for those that a pause has `missed`, so that the
    /// older ones keep their true age.
    pub(crate) fn sample(&mut self, snapshot: &Snapshot, missed: usize) {
        let pack = |sample| Box::from(postcard::to_stdvec(&sample).expect("counts serialise"));
        self.spoilt_ahead = if missed > 0 { 2 } else { self.spoilt_ahead.saturating_sub(1) };
        let paused = u64::from(self.spoilt_ahead > 0);
        let mut before = std::mem::take(&mut self.cells);
        for cell in &snapshot.cells {
            let mut trend = before.remove(&cell.name).unwrap_or_default();
            let empty = std::iter::repeat_n(
                Activity { paused, ..Activity::default() },
                missed.min(SAMPLES_KEPT),
            );
            for sample in empty.chain([Activity { paused, ..trend.unsampled(cell) }]) {
                trend.samples.push_front(pack(sample));
            }
            trend.samples.truncate(SAMPLES_KEPT);
            trend.total = Activity::since_start(cell);
            let controllers = cell.controllers.iter().map(|it| {
                let before = trend.controllers.get(&it.name).copied().unwrap_or_default();
                (it.name.clone(), before.sampled(it.traffic, missed))
            });
            trend.controllers = controllers.collect();
            self.cells.insert(cell.name.clone(), trend);
        }
        // Each of the missed samples gets its part of the pause.
        for age in (0..=missed.min(SAMPLES_PER_MINUTE) as u64).rev() {
            let mut totals = Totals::of(snapshot);
            let before = self.totals.front().map_or(0, |it| it.lost_time.paused_ms);
            let paused = &mut totals.lost_time.paused_ms;
            *paused -= paused.saturating_sub(before) * age / (age + 1);
            self.totals.truncate(SAMPLES_PER_MINUTE);
            self.totals.push_front(totals);
        }
    }

    /// A cell's samples, newest first.
    pub(crate) fn of(&self, cell: &str) -> Vec<Activity> {
        self.cells.get(cell).into_iter().flat_map(Trend::unpack).collect()
    }

    /// How busy the loops have been since the last whole sample began.
    pub(crate) fn load(&self, snapshot: &Snapshot) -> Load {
        let earlier = self.totals.get(1).map(|it| (&*it.loops, it.threads));
        Load::since(earlier.unwrap_or_default(), snapshot)
    }

    pub(crate) fn report(&self, snapshot: &Snapshot, plant: &Plant) -> Report {
        let (unseen, now, at_start) = (Trend::default(), Totals::of(snapshot), Totals::default());
        let recent = snapshot.cells.iter().map(|cell| {
            (cell.name.clone(), self.cells.get(&cell.name).unwrap_or(&unseen).recent(cell))
        });
        let totals = [&now].into_iter().chain(&self.totals).chain([&at_start]);
        let totals = Vec::from_iter(totals.take(SAMPLES_PER_MINUTE + 2));
        let (minute_ago, limit) = (totals[totals.len() - 1], delay_max(plant));
        let when = |has_happened: &dyn Fn(&Totals, &Totals) -> bool| {
            Moments::of(totals.windows(2).map(|pair| has_happened(pair[0], pair[1])))
        };
        let peers = || snapshot.peers.iter().map(|peer| &peer.name);
        let packets = |peer| now.link(peer).0.since(minute_ago.link(peer).0);
        let troubled_at = |peer| {
            when(&|new, old| {
                new.link(peer).1 != old.link(peer).1
                    || new.link(peer).0.lost > old.link(peer).0.lost
            })
        };
        let lost = now.lost_time.since(minute_ago.lost_time);
        let is_new = self.totals.len() <= SAMPLES_PER_MINUTE;
        Report {
            snapshot: snapshot.clone(),
            recent: recent.collect(),
            recent_flushes: now.flushes.since(&minute_ago.flushes),
            recent_packets: peers().map(|peer| (peer.clone(), packets(peer))).collect(),
            recent_lost_time: lost,
            load: self.load(snapshot),
            strained_at: when(&|new, old| {
                Duration::from_millis(new.lost_time.since(old.lost_time).of(lost.worst())) >= limit
            }),
            flushed_slowly_at: when(&|new, old| {
                new.flushes.count_over(limit) > old.flushes.count_over(limit)
            }),
            link_troubled_at: peers().map(|peer| (peer.clone(), troubled_at(peer))).collect(),
            link_down_at: peers().map(|it| (it.clone(), when(&|new, _| new.link(it).1))).collect(),
            started_at: Moments::of((0..).map(|age| is_new && age >= self.totals.len())),
            time_ms: UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64),
            reserves_stops: true,
        }
    }
}

impl Trend {
    fn recent(&self, cell: &CellSnapshot) -> Recent {
        let sampled = self.unpack().take(SAMPLES_PER_MINUTE);
        let samples = Vec::from_iter([self.unsampled(cell)].into_iter().chain(sampled));
        let mut minute = Activity::default();
        samples.iter().for_each(|sample| minute += sample);
        Recent {
            latest: samples.get(1).copied().unwrap_or_default(),
            minute,
            lost_at: [Leg::Nodes, Leg::Line, Leg::Poll]
                .map(|leg| Moments::of(samples.iter().map(|it| it.lost_on(leg) > 0))),
            lost_packets_at: Moments::of(samples.iter().map(|it| it.lost_packets > 0)),
            slow_at: self.of_controllers(|it| it.slow_at),
            polls_sent: self.of_controllers(|it| it.polls_sent),
        }
    }

    /// Leaves out the zeros, which are all that a follower has.
    fn of_controllers<T: Default + PartialEq>(
        &self,
        figure: fn(&ControllerTrend) -> T,
    ) -> BTreeMap<String, T> {
        let all = self.controllers.iter().filter(|(_, it)| figure(it) != T::default());
        all.map(|(name, it)| (name.clone(), figure(it))).collect()
    }

    fn unsampled(&self, cell: &CellSnapshot) -> Activity {
        Activity::since_start(cell).combine(&self.total, u64::saturating_sub)
    }

    fn unpack(&self) -> impl Iterator<Item = Activity> {
        self.samples.iter().map(|packed| postcard::from_bytes(packed).expect("we packed it"))
    }
}

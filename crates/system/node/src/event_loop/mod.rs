//! An event loop runs a [`Shard`] of the node, and makes its system calls.

mod commands;
mod epoll;
mod io;
mod snapshots;
pub(crate) mod threads;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Registry, Waker};
use qgate_address::Addresses;
use qgate_cell::{CellId, Identity, Instant};
use qgate_config::Cell;
use qgate_fence::Fence;
use qgate_load::{LostTime, Pace};
use qgate_paths::Paths;
use qgate_priority::channel::{Receiver, channel};
use qgate_shard::Ready;
use qgate_shard::throttle::Throttle;
use qgate_store::Store;

use self::snapshots::PartialSnapshot;
use self::threads::{Loop, Turned};
use crate::addresses::CellAddresses;
use crate::clock;
use crate::clock::peers::PeerClocks;
use crate::command::{Command, LoopHandle};
use crate::cores::CoreWatch;
use crate::history::HistoryServices;
use crate::journal::MeteredLog;
use crate::lines::LineSockets;
use crate::peers::Peers;
use crate::pings::Pings;
use crate::placement::Lane;
use crate::setup::SharedSetup;
use crate::source::EventSource;
use crate::stations::{Room, StationSockets};
use crate::thread_times::{BusyTime, ThreadAccount};
use crate::{Engine, Error};

/// Readiness events fetched by one call.
const EVENTS_MAX: usize = 1024;
/// How long a node that is stopping waits for its last cell's handover and its last answers.
pub(crate) const HANDOVER_TIME_MAX: Duration = Duration::from_secs(3);

type Shard = qgate_shard::Shard<MeteredLog, StationSockets>;

/// What the event loop shares with the node's other threads.
#[derive(Clone)]
pub(crate) struct Surroundings {
    pub(crate) setup: SharedSetup,
    pub(crate) store: Store,
    pub(crate) addresses: Addresses,
    pub(crate) fence: Fence,
    pub(crate) history: HistoryServices,
    pub(crate) clocks: PeerClocks,
    pub(crate) cores: CoreWatch,
}

pub(crate) struct EventLoop {
    shard: Shard,
    system: System,
    /// For a thread that waits for several loops.
    epoll: Arc<Registry>,
    /// Whether the node has over two cores. With fewer, the backlog that parts a shared thread costs
    /// a burst its writes (`journal/first-second-of-a-flood.md`).
    may_share: bool,
}

/// The sockets of one shard, and its ways to the node's other threads.
struct System {
    poll: Poll,
    events: Events,
    /// What `epoll` has reported, until the shard takes it.
    news: Vec<Ready>,
    /// Whether it has reported anything at all since then.
    has_events: bool,
    cores: CoreWatch,
    /// Whether its thread should run ahead of other work.
    is_real_time: bool,
    lost_time: LostTime,
    busy_time: BusyTime,
    peers: Peers,
    pings: Pings,
    lines: LineSockets,
    addresses: CellAddresses,
    fence: Fence,
    history: HistoryServices,
    inbox: Receiver<Command>,
    cells: BTreeMap<CellId, Guarded>,
    handle: LoopHandle,
    snapshots: VecDeque<PartialSnapshot>,
    /// Set once the last cell begins its handover, to when it stops even with work in hand.
    leave_by: Option<Instant>,
    paths: Arc<Paths>,
}

/// A cell that this loop runs.
struct Guarded {
    cell: Cell,
    is_released: bool,
    change_log: Throttle,
    /// Its leader or phase has changed since the log last said what they are.
    changed: bool,
}

impl EventLoop {
    /// A loop without cells, and the way to reach it.
    pub(crate) fn new(
        lane: Lane,
        Surroundings { setup, store, addresses, fence, history, cores, .. }: Surroundings,
        room: Room,
    ) -> std::io::Result<(Self, LoopHandle)> {
        let (poll, now) = (Poll::new()?, clock::now());
        let registry = poll.registry();
        let (handle, inbox) = LoopHandle::new(Waker::new(registry, EventSource::Wakeup.into())?);
        let waker = handle.clone();
        let log = store.log(move || waker.wake());
        let waker = handle.clone();
        let addresses = CellAddresses::new(addresses, move || waker.wake());
        let (name, timing) = (setup.current().name.clone(), setup.current().timing());
        let incarnation = getrandom::u64().map_err(std::io::Error::other)?;
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).map_err(std::io::Error::other)?;
        let identity = Identity { name, incarnation, boot: store.boot(), secret };
        let engine = Engine::new(now, identity, timing, MeteredLog::new(log, &timing));
        let stations = StationSockets::new(registry.try_clone()?);
        let shard = Shard::new(engine, stations, room, Pace::new(timing.deadline));
        let epoll = Arc::new(registry.try_clone()?);
        let system = System {
            events: Events::with_capacity(EVENTS_MAX),
            cores,
            is_real_time: false,
            lost_time: LostTime::new(timing.deadline),
            busy_time: BusyTime::new(),
            news: Vec::new(),
            has_events: false,
            peers: Peers::new(lane, registry.try_clone()?, handle.clone(), setup),
            pings: Pings::new(registry.try_clone()?),
            lines: LineSockets::new(registry.try_clone()?, fence.clone(), addresses.holder.ways()),
            fence,
            addresses,
            history,
            inbox,
            cells: BTreeMap::new(),
            handle: handle.clone(),
            snapshots: VecDeque::new(),
            leave_by: None,
            paths: Arc::default(),
            poll,
        };
        let may_share = std::thread::available_parallelism()?.get() > 2;
        Ok((Self { shard, system, epoll, may_share }, handle))
    }
}

impl Loop for EventLoop {
    fn turn(&mut self, account: &ThreadAccount) -> Result<Turned, Error> {
        self.shard.turn(&mut self.system)?;
        let (lap, journal) = (self.shard.lap(&self.system), self.shard.engine.journal());
        journal.set_crowded(lap.cores.is_shared());
        journal.end_turn(self.system.lost_time.handle_lap(lap, || account.read()));
        let (now, is_real_time) = (clock::instant(), self.system.is_real_time);
        let took = now.since(self.shard.woke_at());
        self.system.busy_time.add_turn(took);
        if self.shard.engine.is_leaving() {
            self.system.leave_by.get_or_insert(now + HANDOVER_TIME_MAX);
        }
        let can_share = self.may_share
            && !self.shard.engine.is_stopping()
            && self.shard.can_share_thread(&self.system);
        Ok(Turned { now, took, can_share, is_real_time })
    }

    fn epoll(&self) -> Arc<Registry> {
        self.epoll.clone()
    }

    fn plan_sleep(&mut self, now: Instant) -> Instant {
        self.shard.plan_sleep(&self.system, now)
    }

    fn skip_sleep(&mut self) {
        self.shard.skip_sleep();
    }

    fn enter_thread(&mut self, account: &ThreadAccount, is_own: bool) {
        self.system.lost_time.handle_thread(clock::instant(), account.read());
        if is_own {
            self.system.busy_time.take_thread(account);
        }
    }

    fn leave_own_thread(&mut self) {
        self.system.busy_time.leave_thread(self.system.cores.latest());
    }

    fn has_left(&self) -> bool {
        self.system.leave_by.is_some_and(|by| self.shard.is_drained() || clock::instant() >= by)
    }

    fn finish(self) {
        let Self { mut shard, mut system, .. } = self;
        if !shard.is_drained() {
            tracing::warn!("stopping without a full handover");
        }
        shard.finish(&mut system);
        // The store finishes this before it closes.
        shard.engine.journal().flush_for(channel().0);
    }
}

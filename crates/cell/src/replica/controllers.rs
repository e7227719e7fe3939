//! Which controllers this node should be connected to, and which it can reach.

use std::time::Duration;

use super::{Replica, Role, SEATS};
use crate::config::{ControllerConfig, ControllerId};
use crate::host::Host;
use crate::queue::Queue;
use crate::relay::Route;
use crate::request::Event;
use crate::status::ControllerSet;
use crate::time::Instant;

/// A node that failed to reach a controller isn't given the lead for this long, unless it gets
/// through meanwhile.
const REMEMBER_UNREACHED: Duration = Duration::from_secs(60);
/// Where it alone links the other two nodes, it gets another chance much sooner.
const RETRY_AS_BRIDGE: Duration = Duration::from_secs(3);
/// How long a follower tries a controller that its leader can't reach.
const SCOUT_FOR: Duration = Duration::from_millis(500);
/// It then hangs up for this long. The device may take only one connection, and the leader must
/// be able to get it.
const SCOUT_REST: Duration = Duration::from_secs(1);

pub(super) struct Controller {
    pub(super) config: ControllerConfig,
    /// Its place in the plant file, or none once it has been removed.
    place: Option<usize>,
    pub(super) queue: Queue,
    pub(super) permits_out: u32,
    wanted: bool,
    /// What the connection last reported, for as long as it's wanted.
    reached: Option<bool>,
    /// When this node last led without reaching it.
    unreached_at: Option<Instant>,
    scout: Scout,
}

/// A follower's attempt to reach a controller in its leader's stead.
#[derive(Clone, Copy)]
enum Scout {
    Idle,
    Trying { until: Instant },
    Resting { until: Instant, reached: bool },
}

impl Controller {
    pub(super) fn is_down(&self) -> bool {
        self.reached == Some(false)
    }

    pub(super) fn is_unreached(&self, now: Instant) -> bool {
        self.unreached_at.is_some_and(|at| now.since(at) < REMEMBER_UNREACHED)
    }

    /// Says whether to hold a connection for the sake of a leader that `lacks` this controller.
    fn scout(&mut self, now: Instant, lacks: bool) -> bool {
        let reached = self.reached == Some(true);
        self.scout = match self.scout {
            Scout::Resting { until, .. } if now < until => self.scout,
            _ if !lacks => Scout::Idle,
            Scout::Trying { until } if now < until && !reached => self.scout,
            Scout::Trying { .. } => Scout::Resting { until: now + SCOUT_REST, reached },
            Scout::Idle | Scout::Resting { .. } => Scout::Trying { until: now + SCOUT_FOR },
        };
        matches!(self.scout, Scout::Trying { .. })
    }
}

impl Replica {
    /// Slots are never reused, so that a number given out stays good.
    pub(crate) fn set_controllers(&mut self, configs: Vec<ControllerConfig>) {
        self.is_calm = false;
        self.controllers.iter_mut().for_each(|controller| controller.place = None);
        for (place, config) in configs.into_iter().enumerate() {
            let place = Some(place);
            match self.controllers.iter_mut().find(|known| known.config.name == config.name) {
                Some(known) => (known.config, known.place) = (config, place),
                None => self.controllers.push(Controller {
                    config,
                    place,
                    queue: Queue::default(),
                    permits_out: 0,
                    wanted: false,
                    reached: None,
                    unreached_at: None,
                    scout: Scout::Idle,
                }),
            }
        }
    }

    pub(crate) fn slot_of(&self, name: &str) -> Option<usize> {
        self.controllers.iter().position(|known| known.place.is_some() && known.config.name == name)
    }

    pub(crate) fn wants_line(&self, slot: usize) -> bool {
        self.controllers[slot].wanted
    }

    pub(crate) fn next_deadline(&self, slot: usize) -> Option<Instant> {
        self.controllers[slot].queue.next_deadline()
    }

    pub(crate) fn handle_reach(&mut self, slot: usize, reached: bool) {
        self.is_calm = false;
        let controller = &mut self.controllers[slot];
        controller.reached = Some(reached);
        if reached {
            controller.unreached_at = None;
        }
    }

    /// Tells the node which queues may have something new.
    pub(super) fn attend_controllers(&mut self, host: &mut Host) {
        for (slot, controller) in self.controllers.iter_mut().enumerate() {
            if controller.queue.take_stirred() {
                host.events.push_back(Event::Attend(ControllerId { cell: self.id, slot }));
            }
        }
    }

    pub(super) fn choose_lines(&mut self, host: &mut Host) {
        let now = host.instant();
        let leads = matches!(self.role, Role::Leader(_));
        let stands = matches!(self.role, Role::Candidate { .. });
        let direct = self.relay.route() == Route::Direct;
        let any_present = self.present(host).next().is_some();
        let all_present = SEATS.into_iter().all(|seat| self.is_alive(host, seat));
        let leader_lacks = self.leader_lacks(host);
        for (slot, controller) in self.controllers.iter_mut().enumerate() {
            // A node that is cut off from everything learns nothing about its way to a controller.
            if leads && any_present && controller.is_down() {
                controller.unreached_at = Some(now);
            }
            let lacked = controller.place.is_some_and(|place| leader_lacks.contains(place));
            let scouts = controller.scout(now, lacked);
            let queue = &controller.queue;
            let wanted = controller.place.is_some() && {
                if leads {
                    // A device may evict the old leader's connection for a new one, so one that is
                    // still there gets to finish its writes first.
                    controller.wanted || !(all_present && queue.is_held())
                } else {
                    let fails_over = stands && !all_present;
                    let finishes = queue.has_writes() && (controller.wanted || !queue.is_held());
                    let polls = direct
                        && controller.config.polls_without_leader
                        && (controller.wanted || queue.has_polls());
                    fails_over || finishes || polls || scouts
                }
            };
            if let Some(end) = queue.hold_ends() {
                host.advance_at(end);
            }
            let changed = std::mem::replace(&mut controller.wanted, wanted) != wanted;
            if !wanted {
                controller.reached = None;
            }
            if changed {
                host.events.push_back(Event::Attend(ControllerId { cell: self.id, slot }));
            }
        }
    }

    /// Whether this node might reach every controller that its leader does.
    pub(super) fn could_bridge(&self, host: &Host) -> bool {
        let (now, excused) = (host.instant(), self.leader_lacks(host));
        self.controllers.iter().all(|controller| {
            controller.unreached_at.is_none_or(|at| now.since(at) > RETRY_AS_BRIDGE)
                || controller.place.is_none_or(|place| excused.contains(place))
        })
    }

    pub(super) fn unreached(&self, now: Instant) -> ControllerSet {
        self.controller_set(|controller| controller.is_unreached(now))
    }

    /// The controllers that this node has connected to in the leader's stead.
    pub(super) fn reached(&self) -> ControllerSet {
        let follows = matches!(self.role, Role::Follower { .. });
        self.controller_set(|controller| {
            follows && matches!(controller.scout, Scout::Resting { reached: true, .. })
        })
    }

    fn leader_lacks(&self, host: &Host) -> ControllerSet {
        let leader = self.leading_peer(host).filter(|_| matches!(self.role, Role::Follower { .. }));
        leader
            .and_then(|(seat, _)| self.member(seat))
            .map(|status| status.unreached)
            .unwrap_or_default()
    }

    fn controller_set(&self, includes: impl Fn(&Controller) -> bool) -> ControllerSet {
        let mut set = ControllerSet::default();
        let included = self.controllers.iter().filter(|controller| includes(controller));
        included.filter_map(|controller| controller.place).for_each(|place| set.insert(place));
        set
    }
}

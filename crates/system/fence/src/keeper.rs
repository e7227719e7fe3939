//! Keeps a fence on the way to every controller, as routes and interfaces come and go.
//!
//! Netlink calls can wait for a kernel lock, so they run on a thread of their own, and the event
//! loop reads the result from a [`Cover`].

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use qgate_netlink::{LOOPBACK_INDEX, Netlink, stays_on_loopback};
use qgate_priority::Mutex;
use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender, channel};

use crate::check::Stopped;
use crate::{Error, Mark, check, filter, tunnel};

/// Which controllers get a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// All, except that a node without the privilege may still serve those on its own machine.
    Auto,
    /// All.
    On,
    /// None.
    Off,
}

/// How a node's controllers are guarded, taken together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The fence stands wherever the policy wants it.
    On,
    /// Every controller is on this machine, and the node lacks the privilege to fence them.
    Loopback,
    /// The plant file turns the fence off.
    Off,
    /// A fence is wanted but can't be raised. The controllers behind it get no traffic.
    Broken,
}

/// The way to one controller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    /// By this interface, which has the fence. A socket should bind to it, to leave by no other.
    Fenced(NonZeroU32),
    /// By loopback, which has the fence.
    FencedLoopback,
    /// By loopback, with no fence.
    Loopback,
    /// With no fence, because it is turned off.
    Unfenced,
    /// There is no route, or it has not been looked up yet.
    Unknown,
    /// The fence can't be raised, for this reason.
    Broken(String),
}

/// A node's handle on the fence. Dropping it stops the watch, but leaves the filters in place.
#[derive(Clone)]
pub struct Fence {
    /// Still `Auto` only if the node lacks the privilege.
    policy: Policy,
    routes: Arc<Routes>,
    wake_keeper: Sender<()>,
}

/// The current [`Route`] to one address.
#[derive(Clone, Debug)]
pub struct Cover(Arc<(AtomicU64, Mutex<Route>)>);

impl Fence {
    /// Raises the fence on the way to each of `controllers`, and keeps it there.
    ///
    /// This blocks. A controller with no route is no error: it is covered when a route appears.
    pub fn raise(
        policy: Policy,
        controllers: impl IntoIterator<Item = IpAddr>,
    ) -> Result<Self, Error> {
        let policy = match policy {
            Policy::Auto if filter::load().is_ok() => Policy::On,
            policy => policy,
        };
        let (wake_keeper, woken) = channel();
        let fence = Self { policy, routes: Arc::default(), wake_keeper };
        if policy == Policy::Off {
            return Ok(fence);
        }
        let (routes, netlink) =
            (fence.routes.clone(), Netlink::open().map_err(Error::of("open a netlink socket"))?);
        let mut keeper =
            Keeper { policy, routes, netlink, local: HashSet::new(), tests: HashMap::new() };
        let mut seen = Seen::new();
        for address in controllers.into_iter().map(|address| address.to_canonical()) {
            let route = keeper.survey(address, &Route::Unknown, &mut seen)?;
            if route == Route::Unknown && !address.is_loopback() {
                filter::load()?; // A missing privilege should stop the start, not a later write.
            }
            fence.routes.lock().insert(address, Cover::new(route));
        }
        let thread = thread::Builder::new().name("fence".to_owned());
        thread.spawn(move || keeper.run(&woken)).map_err(Error::of("start the fence's thread"))?;
        Ok(fence)
    }

    /// The cover of `address`, without blocking. A new address starts as [`Route::Unknown`].
    pub fn cover(&self, address: IpAddr) -> Cover {
        let mut routes = self.routes.lock();
        let address = address.to_canonical();
        let cover = routes.entry(address).or_insert_with(|| {
            _ = self.wake_keeper.send(());
            let route = match (self.policy, stays_on_loopback(address)) {
                (Policy::Off | Policy::Auto, true) => Route::Loopback,
                (Policy::Off, false) => Route::Unfenced,
                _ => Route::Unknown,
            };
            Cover::new(route)
        });
        cover.clone()
    }

    /// Whether `controller` is a loopback address that is routed to loopback, behind the fence.
    /// Nothing lies in transit there, so an expired write can never arrive.
    pub fn is_fenced_loopback(&self, controller: IpAddr) -> bool {
        // An ordinary address of this machine doesn't count: other nodes reach it over a wire.
        controller.to_canonical().is_loopback()
            && self.cover(controller).route() == Route::FencedLoopback
    }

    /// The state to show in `status`.
    pub fn mode(&self) -> Mode {
        let routes: Vec<Route> = self.routes.lock().values().map(Cover::route).collect();
        if self.policy == Policy::Off {
            Mode::Off
        } else if routes.iter().any(|route| matches!(route, Route::Broken(_))) {
            Mode::Broken
        } else if routes.iter().all(|route| *route == Route::Loopback) {
            Mode::Loopback
        } else {
            Mode::On
        }
    }
}

impl Cover {
    /// The route as last surveyed.
    pub fn route(&self) -> Route {
        self.0.1.lock().clone()
    }

    /// Whether that is `route`, whatever the reason for a broken one. It takes no lock.
    pub fn is(&self, route: &Route) -> bool {
        self.0.0.load(Ordering::Relaxed) == route.code()
    }

    fn new(route: Route) -> Self {
        Self(Arc::new((route.code().into(), route.into())))
    }

    fn set(&self, route: Route) {
        let code = route.code();
        *self.0.1.lock() = route;
        self.0.0.store(code, Ordering::Relaxed);
    }
}

impl Route {
    fn code(&self) -> u64 {
        match self {
            Self::FencedLoopback => 0,
            Self::Loopback => 1,
            Self::Unfenced => 2,
            Self::Unknown => 3,
            Self::Broken(_) => 4,
            Self::Fenced(interface) => 4 + u64::from(interface.get()),
        }
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::On => "on",
            Self::Loopback => "loopback",
            Self::Off => "off",
            Self::Broken => "broken",
        })
    }
}

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A cable may be plugged back in at any moment, and its controllers should not wait a second.
const SURVEY_INTERVAL_WHILE_UNKNOWN: Duration = Duration::from_millis(100);
/// A firewall can start to rewrite marks at any time, and not every kind announces its changes.
const TEST_INTERVAL: Duration = Duration::from_secs(5);

type Routes = Mutex<HashMap<IpAddr, Cover>>;
/// The interfaces that one survey has seen to, each with the reason if its fence is down.
type Seen = HashMap<u32, Option<String>>;

struct Keeper {
    policy: Policy,
    routes: Arc<Routes>,
    netlink: Netlink,
    /// The addresses for which the node relies on nothing ever lying in transit.
    local: HashSet<IpAddr>,
    /// The last test of each interface's present filter, unless it failed.
    tests: HashMap<u32, (Instant, Stopped)>,
}

impl Keeper {
    fn run(mut self, woken: &Receiver<()>) {
        let mut interval = SURVEY_INTERVAL_WHILE_UNKNOWN;
        while woken.recv_timeout(interval) != Err(RecvTimeoutError::Disconnected) {
            woken.try_iter().for_each(drop);
            interval = SURVEY_INTERVAL;
            let routes = self.routes.lock().clone();
            let mut seen = Seen::new();
            for (address, cover) in routes {
                let old = cover.route();
                let new = self.survey(address, &old, &mut seen);
                let new = new.unwrap_or_else(|error| Route::Broken(error.to_string()));
                match &new {
                    Route::Unknown => interval = SURVEY_INTERVAL_WHILE_UNKNOWN,
                    Route::Broken(error) if new != old => {
                        tracing::error!(controller = %address, error, "the fence is down");
                    }
                    _ => {}
                }
                cover.set(new);
            }
        }
    }

    /// Finds the route to `address` and fences it.
    fn survey(&mut self, address: IpAddr, old: &Route, seen: &mut Seen) -> Result<Route, Error> {
        let interface = self.netlink.next_hop(address, Mark::NONE.bits()).map(|hop| hop.interface);
        let Some(interface) = interface.and_then(NonZeroU32::new) else {
            // A link that goes down keeps its filter, so its sockets can carry on when it returns.
            return Ok(if matches!(old, Route::Fenced(_)) { old.clone() } else { Route::Unknown });
        };
        let route = match (interface.get(), self.policy) {
            (LOOPBACK_INDEX, Policy::On) => Route::FencedLoopback,
            (LOOPBACK_INDEX, _) => return Ok(Route::Loopback),
            _ if self.local.contains(&address) => return Err(Error::LeftLoopback { address }),
            _ => Route::Fenced(interface),
        };
        let (netlink, interface) = (&self.netlink, interface.get());
        if route == Route::FencedLoopback && address.is_loopback() {
            self.local.insert(address);
        }
        if route != *old {
            check::clock_is_the_kernels()?;
            check::marks_keep_the_route(netlink, address, interface)?;
        }
        if let Some(trouble) = seen.get(&interface) {
            return Ok(trouble.clone().map_or(route, Route::Broken));
        }
        let secured = self.secure(interface);
        seen.insert(interface, secured.as_ref().err().map(Error::to_string));
        secured.map(|()| route)
    }

    /// Puts the filter on `interface` and under it where it's missing, and tests it if that is due.
    fn secure(&mut self, interface: u32) -> Result<(), Error> {
        let netlink = &self.netlink;
        let mut last = self.tests.remove(&interface);
        if filter::ensure(netlink, interface)? {
            tracing::info!(interface = netlink.name_of(interface), "raised the fence");
            last = None;
        } else if last.is_none() {
            filter::renew(netlink, interface)?;
        }
        for underlay in tunnel::underlays(netlink, interface)? {
            if filter::ensure(netlink, underlay)? {
                tracing::info!(interface = netlink.name_of(underlay), "raised the fence");
            }
        }
        if let Some(recent) = last.take_if(|(at, _)| at.elapsed() < TEST_INTERVAL) {
            self.tests.insert(interface, recent);
            return Ok(());
        }
        let stopped = check::expired_packet_is_dropped(netlink, interface)?;
        if let (Stopped::Earlier(error), None | Some((_, Stopped::AtTheFence))) = (&stopped, last) {
            tracing::warn!(
                interface = netlink.name_of(interface),
                %error,
                "the fence is up but untested; let UDP broadcasts to port 9 through the firewall"
            );
        }
        self.tests.insert(interface, (Instant::now(), stopped));
        Ok(())
    }
}

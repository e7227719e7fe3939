//! The few hosts that `status` names for one trouble at one port.

use std::collections::BTreeMap;
use std::net::IpAddr;

use qgate_cell::Instant;

const HOSTS_MAX: usize = 8;

/// The hosts that were noted last, each with a `T` and the time.
pub(super) struct RecentHosts<T>(BTreeMap<IpAddr, (T, Instant)>);

impl<T: Copy> RecentHosts<T> {
    pub(super) fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub(super) fn note(&mut self, now: Instant, host: IpAddr, detail: T) {
        self.0.insert(host, (detail, now));
        if self.0.len() > HOSTS_MAX
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|it| it.1.1)
        {
            self.0.remove(&oldest);
        }
    }

    /// Those that were noted after that time.
    pub(super) fn since(&self, time: Instant) -> impl Iterator<Item = (IpAddr, T)> {
        self.0.iter().filter(move |it| time < it.1.1).map(|(&host, it)| (host, it.0))
    }
}

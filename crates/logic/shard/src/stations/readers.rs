//! Which hosts of no station have read from a controller, for `qgate draft-rules` to learn.

use std::collections::HashMap;
use std::net::IpAddr;

use qgate_cell::Instant;
use qgate_config::READER_NOTE_INTERVAL;

/// Bounds the notes that one port adds to its chain in each interval.
const HOSTS_MAX: usize = 256;

/// When each host is next to be noted in the chain.
#[derive(Default)]
pub(super) struct Readers(HashMap<IpAddr, Instant>);

impl Readers {
    /// Whether this read of `host` is to be noted.
    pub(super) fn is_news(&mut self, now: Instant, host: IpAddr) -> bool {
        if self.0.get(&host).is_some_and(|&due| now < due) {
            return false;
        }
        self.0.retain(|_, due| now < *due);
        let has_room = self.0.len() < HOSTS_MAX;
        self.0.extend(has_room.then_some((host, now + READER_NOTE_INTERVAL)));
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bounded_number_of_hosts_are_each_noted_once_a_day() {
        let mut readers = Readers::default();
        let mut noted = |now| {
            let hosts = (0..1000u32).map(|number| IpAddr::V4(number.into()));
            hosts.filter(|&host| readers.is_news(now, host)).count()
        };
        let times = [0, 1, 2].map(|halves| Instant::default() + READER_NOTE_INTERVAL / 2 * halves);
        assert_eq!(times.map(&mut noted), [HOSTS_MAX, 0, HOSTS_MAX]);
    }
}

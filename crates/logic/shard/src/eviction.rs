//! Who has to go when there is no room for another connection.

use std::hash::Hash;

use foldhash::HashMap;
use qgate_cell::Instant;

/// Picks the longest idle connection of the host that holds the most, so that a host which floods
/// a port or leaks connections only ever displaces itself.
///
/// Each connection is its key, its host and when it was last active.
pub fn most_expendable<K, Host: Eq + Hash>(
    connections: impl Iterator<Item = (K, Host, Instant)> + Clone,
) -> Option<K> {
    let mut held = HashMap::<Host, usize>::default();
    for (_, host, _) in connections.clone() {
        *held.entry(host).or_default() += 1;
    }
    let need = |(_, host, active_at): &(K, Host, Instant)| (usize::MAX - held[host], *active_at);
    connections.min_by_key(need).map(|(key, ..)| key)
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn the_greediest_host_loses_its_idlest_connection() {
        let (modest, greedy) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let connections =
            [('a', modest, Instant(1)), ('b', greedy, Instant(9)), ('c', greedy, Instant(5))];
        assert_eq!(most_expendable(connections.into_iter()), Some('c'));
    }
}

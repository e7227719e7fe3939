//! Which connections get probes of their own, when a loop or a link can't afford them for all.
//!
//! The others go by their host's latest proof. That shows a cut of the whole machine and not one of
//! their own, so their writes are undated.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::time::Duration;

use qgate_types::Instant;

/// A fifth of a loop, at 25 µs for a probe and its two looks.
pub const PROBES_PER_SECOND_MAX: u32 = 8000;

/// A connection's case for being probed. The strongest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProbeNeed {
    /// It may write, and its host's proof has lapsed since it last had its own.
    Uncovered,
    /// It has written.
    Writer,
    /// It may write.
    Idle,
    /// It can't write, and matters only as a sign that its host is in reach.
    Reader,
}

/// What [`share_probes`] knows of a connection, and decides.
#[derive(Clone, Copy, Debug)]
pub struct ProbeClaim {
    /// The caller's name for it. Among equals, the lowest is probed.
    pub id: u64,
    /// Its station's.
    pub host: IpAddr,
    /// Its case.
    pub need: ProbeNeed,
    /// How long it goes without a probe, if it's idle.
    pub interval: Duration,
    /// The shortest that it has had, or zero.
    pub round_trip: Duration,
    /// When its own proof ends.
    pub doubt_at: Instant,
    /// It is the one that keeps its host's proof going.
    pub is_witness: bool,
    /// It gets probes.
    pub is_probed: bool,
}

/// Chooses the connections to probe: first one for each host, and then by [`ProbeNeed`].
pub fn share_probes(claims: &mut [ProbeClaim]) {
    claims.sort_unstable_by_key(|it| (it.host, Reverse(it.doubt_at), it.id));
    claims.chunk_by_mut(|one, next| one.host == next.host).for_each(share_link);
    claims.sort_unstable_by_key(|it| (!it.is_witness, it.need, it.id));
    let mut left = f64::from(PROBES_PER_SECOND_MAX);
    for it in claims.iter_mut().filter(|it| it.is_probed) {
        left -= it.interval.as_secs_f64().recip();
        it.is_probed = left >= 0.0;
    }
}

/// Chooses among one host's connections, the freshest of which comes first. All that is known of its
/// link is that it carries a probe in each round trip. More could fill it, and draw yet more probes.
fn share_link(claims: &mut [ProbeClaim]) {
    let round_trip = claims.iter().map(|it| it.round_trip).min().unwrap_or_default();
    let Some((witness, others)) = claims.split_first_mut() else { return };
    (witness.is_witness, witness.is_probed) = (true, true);
    others.sort_unstable_by_key(|it| (it.need, it.id));
    let mut share = 0.0;
    for it in others.iter_mut().filter(|it| it.need != ProbeNeed::Reader) {
        share += round_trip.div_duration_f64(it.interval + round_trip);
        it.is_probed = share <= 1.0;
    }
}

/// The time through which one host's connections have had a proof between them, with no gap.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostProof {
    since: Instant,
    until: Instant,
}

impl HostProof {
    /// Takes the proof of one connection, which reaches from `clear_at` to `doubt_at`.
    pub fn extend(&mut self, now: Instant, clear_at: Instant, doubt_at: Instant) {
        if now >= self.until && now < doubt_at {
            self.since = clear_at;
        }
        self.until = self.until.max(doubt_at);
    }

    /// Until when it covers a connection whose own proof ends at `doubt_at`. One that has lived
    /// through a gap may hold a backlog, and must prove otherwise.
    pub fn covers_until(&self, doubt_at: Instant) -> Instant {
        if self.since < doubt_at { self.until.max(doubt_at) } else { doubt_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(170);

    fn at(ms: u64) -> Instant {
        Instant(ms * 1_000_000)
    }

    /// Numbers the connections from 0, and returns those that are probed.
    fn probed(groups: &[(u8, ProbeNeed, usize)]) -> Vec<u64> {
        probed_at(Duration::ZERO, groups)
    }

    fn probed_at(round_trip: Duration, groups: &[(u8, ProbeNeed, usize)]) -> Vec<u64> {
        let each = groups.iter().flat_map(|&(host, need, count)| vec![(host, need); count]);
        let mut claims = Vec::from_iter(each.zip(0..).map(|((host, need), id)| ProbeClaim {
            id,
            host: [10, 0, 0, host].into(),
            need,
            interval: INTERVAL,
            round_trip,
            doubt_at: at(0),
            is_witness: false,
            is_probed: false,
        }));
        share_probes(&mut claims);
        claims.sort_by_key(|it| it.id);
        claims.iter().filter(|it| it.is_probed).map(|it| it.id).collect()
    }

    #[test]
    fn within_the_budget_all_that_may_write_are_probed_and_one_reader_of_each_other_host() {
        let chosen = probed(&[
            (1, ProbeNeed::Idle, 1000),
            (1, ProbeNeed::Reader, 9),
            (2, ProbeNeed::Reader, 9),
        ]);
        assert!(chosen.into_iter().eq((0..1000).chain([1009])));
    }

    #[test]
    fn past_it_each_host_keeps_one_and_writers_go_first() {
        let chosen = probed(&[
            (1, ProbeNeed::Idle, 6000),
            (1, ProbeNeed::Writer, 2),
            (2, ProbeNeed::Idle, 2),
        ]);
        assert!(chosen.len().abs_diff(1360) <= 1, "{}", chosen.len());
        assert!(chosen.ends_with(&[6000, 6001, 6002]));
    }

    /// Bug 2003.
    #[test]
    fn a_slow_link_carries_a_probe_in_each_round_trip_beside_its_witness() {
        let on_link = |ms, need| {
            probed_at(Duration::from_millis(ms), &[(1, ProbeNeed::Idle, 20), (1, need, 1)])
        };
        assert_eq!(on_link(80, ProbeNeed::Writer), [0, 1, 2, 20]);
        assert_eq!(on_link(300, ProbeNeed::Uncovered), [0, 20]);
        assert_eq!(on_link(5, ProbeNeed::Idle).len(), 21);
    }

    #[test]
    fn writers_cannot_keep_an_uncovered_connection_from_its_proof() {
        assert!(
            probed(&[(1, ProbeNeed::Writer, 6000), (1, ProbeNeed::Uncovered, 1)])
                .ends_with(&[6000])
        );
    }

    #[test]
    fn a_host_covers_only_the_connections_that_have_had_a_proof_since_its_last_gap() {
        let mut host = HostProof::default();
        for ms in (1000..5000).step_by(200) {
            host.extend(at(ms), at(ms), at(ms + 400));
        }
        assert_eq!(host.covers_until(at(1400)), at(5200));
        host.extend(at(6000), at(6000), at(6400));
        assert_eq!(host.covers_until(at(1400)), at(1400));
        assert_eq!(host.covers_until(at(6100)), at(6400));
    }
}

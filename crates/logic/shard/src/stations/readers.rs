//! Which hosts have read from a controller without the right to, for `qgate draft-rules` to learn.

use std::collections::HashMap;

use qgate_cell::Instant;
use qgate_config::{Attempt, Caller, READER_NOTE_INTERVAL};

/// These two bound the notes that one port adds to its chain in each interval.
const HOSTS_MAX: usize = 256;
const READS_PER_HOST_MAX: usize = 16;

/// What the chain has been told in the last interval.
#[derive(Default)]
pub(super) struct Readers(HashMap<Caller<String>, Noted>);

/// What the chain is to be told of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum News {
    /// Only that its host reads.
    Host,
    /// Also its unit and its addresses.
    Read,
}

struct Noted {
    until: Instant,
    /// Each one's unit and PDU. There is no list once the host has been noted as a whole.
    reads: Option<Vec<(u8, Vec<u8>)>>,
}

impl Readers {
    /// What is new about a read of `caller`. Its `detail` is given if that is of interest.
    pub(super) fn news(
        &mut self,
        now: Instant,
        caller: Caller<&str>,
        detail: Option<Attempt<'_>>,
    ) -> Option<News> {
        let caller = caller.owned();
        if self.0.get(&caller).is_none_or(|noted| noted.until <= now) {
            self.0.retain(|_, noted| now < noted.until);
            let fresh = Noted { until: now + READER_NOTE_INTERVAL, reads: Some(Vec::new()) };
            self.0.extend((self.0.len() < HOSTS_MAX).then(|| (caller.clone(), fresh)));
        }
        let noted = self.0.get_mut(&caller)?;
        let reads = noted.reads.as_mut()?;
        match detail {
            Some(read) if reads.iter().any(|(unit, pdu)| *unit == read.unit && pdu == read.pdu) => {
                None
            }
            Some(read) if reads.len() < READS_PER_HOST_MAX => {
                reads.push((read.unit, read.pdu.to_vec()));
                Some(News::Read)
            }
            _ => noted.reads.take().map(|_| News::Host),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn a_bounded_number_of_hosts_are_each_noted_once_a_day() {
        let mut readers = Readers::default();
        let mut noted = |now| {
            let hosts = (0..1000u32).map(|number| IpAddr::V4(number.into()));
            hosts.filter(|&host| readers.news(now, Caller::Host(host), None).is_some()).count()
        };
        let times = [0, 1, 2].map(|halves| Instant::default() + READER_NOTE_INTERVAL / 2 * halves);
        assert_eq!(times.map(&mut noted), [HOSTS_MAX, 0, HOSTS_MAX]);
    }

    #[test]
    fn a_host_that_scans_is_noted_as_a_whole_after_its_first_reads() {
        let (mut readers, host) = (Readers::default(), Caller::Host(IpAddr::V4(1.into())));
        let news = [0..100, 0..100].into_iter().flatten().filter_map(|address| {
            let read = Attempt { unit: 1, pdu: &[3, 0, address / 2, 0, 1], time_us: 0 };
            readers.news(Instant::default(), host, Some(read))
        });
        assert!(news.eq([News::Read; READS_PER_HOST_MAX].into_iter().chain([News::Host])));
    }
}

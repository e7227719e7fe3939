//! The leader's check of a write against the records that its node of arrival had not seen.
//!
//! A station that sees its node die can resend within a millisecond. The original and the resend
//! then race to the leader, and either can win. The second to be logged is dropped in silence.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use qgate_chain::Write;
use qgate_consensus::{Instant, Log};

use super::peer_writes::is_resendable;
use super::unreported::ALIKE_MAX;
use super::{Key, Resends, digest};
use crate::host::Host;
use crate::wire::Handing;

/// Far more writes than a cell logs in a race.
const SEARCHED_MAX: usize = 1 << 16;

/// What the leader has logged so lately that a twin of it could still be in time.
#[derive(Default)]
pub(super) struct Openers {
    /// By the digest of their keys and their index, the writes that may be resends: their arrival and their deadline.
    frames: BTreeMap<(u64, u64), (Instant, Instant)>,
    /// The hosts that have lost such a race, and whose pipelines may follow: the index of the
    /// winner, and until when.
    racing: BTreeMap<IpAddr, (u64, Instant)>,
    /// The process and sequence of each write that has lost one. It never runs, so it is nobody's twin.
    losers: BTreeSet<(u64, u64)>,
    searched: Searched,
    /// On any node, how many records were committed at some times within the longest deadline.
    lengths: VecDeque<(Instant, u64)>,
}

/// A stretch of the log, which is read once however many writes are compared with it.
#[derive(Default)]
struct Searched {
    indexes: Range<u64>,
    /// By the digest of a key and a process, the index of the newest such write.
    newest: BTreeMap<(u64, u64), u64>,
    /// When it is no longer worth keeping.
    until: Instant,
}

impl Searched {
    /// The newest write with this digest of each process, if that is at index `from` or beyond.
    /// The `losers` are left out.
    fn find(
        &mut self,
        (log, losers): (&Log, &BTreeSet<(u64, u64)>),
        from: u64,
        key: u64,
        until: Instant,
    ) -> impl Iterator<Item = u64> {
        let from = from.max(log.base());
        let known = if self.indexes.end <= from { from..from } else { self.indexes.clone() };
        for index in (from..known.start).chain(known.end..log.len()) {
            if let Some((_, write)) = log.write_at(index)
                && !losers.contains(&(write.origin.incarnation, write.origin.sequence))
            {
                let place = (digest(Key::of(&write)), write.origin.incarnation);
                let newest = self.newest.entry(place).or_default();
                *newest = index.max(*newest);
            }
        }
        (self.indexes, self.until) = (from.min(known.start)..log.len(), self.until.max(until));
        let alike = self.newest.range((key, 0)..=(key, u64::MAX));
        alike.map(|(_, &index)| index).filter(move |&index| index >= from)
    }
}

impl Openers {
    pub(super) fn sweep(&mut self, now: Instant) {
        self.frames.retain(|_, &mut (_, until)| now < until);
        self.racing.retain(|_, &mut (_, until)| now < until);
        // Races that never end must not make it grow for ever.
        let is_long = self.searched.newest.len() > SEARCHED_MAX && !self.racing.is_empty();
        if self.searched.until <= now || is_long {
            self.searched = Searched::default();
        }
        if self.racing.is_empty() || self.losers.len() > SEARCHED_MAX {
            self.losers.clear();
        }
    }

    pub(super) fn handle_truncated(&mut self) {
        self.searched = Searched::default();
        self.losers.clear();
    }
}

impl Resends {
    /// Whether a write that is about to be logged may be the same command as one that has been. If
    /// it may be a resend, its node has screened it against the log before index `unseen_from`.
    /// The `deadline` is its controller's. It `was_held_up` if it is older than a healthy cell allows.
    pub(in crate::gate) fn has_twin(
        &mut self,
        (now, deadline): (Instant, Duration),
        log: &Log,
        write: &Write<'_>,
        (arrival, unseen_from, was_held_up): (Instant, Option<u64>, bool),
    ) -> bool {
        let (frame, process) = (Key::of(write), write.origin.incarnation);
        let twin_at = |index| {
            let (_, other) = log.write_at(index)?;
            (other.origin.incarnation != process && Key::of(&other) == frame).then_some(other)
        };
        let original = unseen_from.and_then(|from| {
            self.follow_log(now, log);
            self.peers.iter_mut().for_each(|peer| peer.search(log));
            let lost = self.lost_twins(frame).filter(|&it| !self.is_over(now, log, it, arrival));
            // A write that is proposed again is no twin of its own replaced record.
            let lost = lost
                .filter(|&it| self.unreported.get(it).is_some_and(|it| it.origin != write.origin));
            let open = self.open_twins(log, frame).filter(|(at, twin)| {
                let origin = twin.origin;
                at.index >= from
                    && is_resendable(twin)
                    && origin.incarnation != process
                    // A node that has searched nothing has not waited for the twin's report either.
                    && (from == 0 || !self.reports().any(|it| it.handing(origin) >= Handing::Possible))
            });
            lost.chain(open.map(|(at, _)| at)).map(|at| at.index).next()
        });
        let Openers { frames, racing, losers, searched, .. } = &mut self.openers;
        if original.is_none() && frames.is_empty() && racing.is_empty() {
            return false;
        }
        let key = digest(frame);
        // A frame that came first and is logged second has been outrun by its own resend.
        let resend = || {
            let mut alike = frames.range((key, 0)..=(key, u64::MAX)).rev().take(ALIKE_MAX);
            let is_resend =
                |index, came| (came > arrival || was_held_up) && twin_at(index).is_some();
            let found = alike.find(|&(&(_, index), &(came, _))| is_resend(index, came));
            // Under an opening id, two commands may just have crossed.
            found.filter(|_| was_held_up || is_resendable(write)).map(|(&(_, index), _)| index)
        };
        let has_lost = if let Some(winner) = original.or_else(resend) {
            // Only what was logged within a deadline or so can be in a race.
            let is_recent = log.expires_at(winner) + deadline > now;
            if is_recent {
                racing.insert(frame.host, (winner, now + deadline));
            }
            true
        } else {
            racing.get(&frame.host).is_some_and(|&(winner, until)| {
                now < until
                    && (searched.find((log, losers), winner + 1, key, until))
                        .any(|index| twin_at(index).is_some())
            })
        };
        if has_lost {
            losers.insert((process, write.origin.sequence));
        }
        has_lost
    }

    /// Notes how long the chain is, for the writes that arrive from now on.
    pub(in crate::gate) fn note_length(&mut self, now: Instant, log: &Log, deadline_max: Duration) {
        let lengths = &mut self.openers.lengths;
        if lengths.back().is_none_or(|&(_, len)| len < log.commit_len()) {
            lengths.push_back((now, log.commit_len()));
        }
        while lengths.get(1).is_some_and(|&(at, _)| at + deadline_max < now) {
            lengths.pop_front();
        }
    }

    /// How many records were committed before a write came, if it is older than a healthy cell allows.
    pub(in crate::gate) fn came_after(&self, host: &Host, arrival: Instant) -> Option<u64> {
        let lengths = Some(&self.openers.lengths)
            .filter(|_| arrival + host.timing.deadline < host.instant())?;
        let later = lengths.partition_point(|&(at, _)| at < arrival);
        // One that came before this process had the cell has only the length at that start.
        lengths.get(later.saturating_sub(1)).map(|&(_, len)| len)
    }

    /// Whether another node may have had a resend of a write logged, at index `from` or beyond.
    /// The write's time runs out at `cutoff`.
    pub(in crate::gate) fn may_be_outrun(
        &mut self,
        log: &Log,
        write: &Write<'_>,
        from: u64,
        cutoff: Instant,
    ) -> bool {
        let is_twin = |(_, it): (_, Write<'_>)| it.origin.incarnation != write.origin.incarnation;
        let Openers { searched, losers, .. } = &mut self.openers;
        let mut alike = searched.find((log, losers), from, digest(Key::of(write)), cutoff);
        from < log.base() || alike.any(|index| log.write_at(index).is_some_and(is_twin))
    }

    /// Notes that a write which may be a resend is at `index`, and can have a twin `until` then.
    pub(in crate::gate) fn note_opener(
        &mut self,
        (write, index): (&Write<'_>, u64),
        arrival: Instant,
        until: Instant,
    ) {
        self.openers.frames.insert((digest(Key::of(write)), index), (arrival, until));
    }
}

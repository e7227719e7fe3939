//! The leader's check of a write against the records that its node of arrival had not seen.
//!
//! A station that sees its node die can resend within a millisecond. The original and the resend
//! then race to the leader, and either can win. The second to be logged is dropped in silence.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use qgate_chain::Write;
use qgate_consensus::{Instant, Log};

use super::peer_writes::is_resendable;
use super::{Key, Resends};

/// What the leader has logged so lately that a twin of it could still be in time.
#[derive(Default)]
pub(super) struct Openers {
    /// By transaction id and index, the writes that may be resends: their arrival and their deadline.
    frames: BTreeMap<(u16, u64), (Instant, Instant)>,
    /// The hosts that have lost such a race, and whose pipelines may follow: the index of the
    /// winner, and until when.
    racing: BTreeMap<IpAddr, (u64, Instant)>,
}

impl Openers {
    pub(super) fn sweep(&mut self, now: Instant) {
        self.frames.retain(|_, &mut (_, until)| now < until);
        self.racing.retain(|_, &mut (_, until)| now < until);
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
                    && (from == 0 || !self.reports().any(|it| it.may_have_answered(origin)))
            });
            lost.chain(open.map(|(at, _)| at)).map(|at| at.index).next()
        });
        let Openers { frames, racing } = &mut self.openers;
        // A frame that came first and is logged second has been outrun by its own resend.
        let resend = || {
            let mut alike = frames.range((frame.transaction, 0)..=(frame.transaction, u64::MAX));
            let is_resend =
                |index, came| (came > arrival || was_held_up) && twin_at(index).is_some();
            let found = alike.find(|&(&(_, index), &(came, _))| is_resend(index, came));
            // Under an opening id, two commands may just have crossed.
            found.filter(|_| was_held_up || is_resendable(write)).map(|(&(_, index), _)| index)
        };
        if let Some(winner) = original.or_else(resend) {
            // Only what was logged within a deadline or so can be in a race.
            let is_recent = log.expires_at(winner) + deadline > now;
            if is_recent {
                racing.insert(frame.host, (winner, now + deadline));
            }
            return true;
        }
        if let Some(&(winner, until)) = racing.get(&frame.host)
            && now < until
            && (winner + 1..log.len()).any(|index| twin_at(index).is_some())
        {
            return true;
        }
        false
    }

    /// Notes that a write which may be a resend is at `index`, and can have a twin `until` then.
    pub(in crate::gate) fn note_opener(
        &mut self,
        (transaction, index): (u16, u64),
        arrival: Instant,
        until: Instant,
    ) {
        self.openers.frames.insert((transaction, index), (arrival, until));
    }
}

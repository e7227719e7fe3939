//! A session's move to another node.
//!
//! The old node calls [`Session::hold`] in place of reading, until no request is open, and then
//! [hands it over](Session::hand_over).
//! The new node [restores](Session::restore) that, and reads the requests that were held.

use std::io;
use std::ops::Range;

use qgate_types::{CARRIED_BYTES_MAX, Instant, Now, Snapshot};

use crate::entry::FrameEntry;
use crate::ids::RECENT;
use crate::input::{Unsplit, lacks_bytes};
use crate::pairing::ReplyStatus;
use crate::{Dating, Session, Socket};

impl Session {
    /// Takes what has come, and notes its time, but hands on no request.
    pub fn hold(&mut self, now: Now, socket: &mut impl Socket) -> io::Result<()> {
        self.input.hold(now, socket)
    }

    /// When the first request came that it holds.
    pub fn held_since(&self) -> Option<Instant> {
        self.input.held_since()
    }

    /// The same for the first that may be a write. `is_poll` judges a PDU.
    pub fn holds_write_since(&self, is_poll: impl Fn(&[u8]) -> bool) -> Option<Instant> {
        self.input.urgent_since(self.settings.layouts(), is_poll)
    }

    /// Has the next reads hand on what it holds.
    pub fn unhold(&mut self) {
        if self.held_since().is_some() {
            self.input.look_again();
        }
    }

    /// Whether every request that it has handed on has ended, and its reply has left.
    pub fn is_quiet(&self) -> bool {
        self.outstanding() == 0 && !self.has_replies()
    }

    /// Whether a close would cost it no write's answer.
    pub fn awaits_only_polls(&self) -> bool {
        !self.has_replies() && !self.ring.has_awaited()
    }

    /// Whether another node could carry it on, once it's [quiet](Self::is_quiet).
    pub fn can_move(&self, socket: &mut impl Socket) -> bool {
        !self.is_broken()
            && !self.freshness.is_in_doubt()
            && !self.has_ended()
            && socket.unacknowledged() <= CARRIED_BYTES_MAX as u64
    }

    /// Gives up all that a quiet session knows, and the requests that it holds. The verdicts on its
    /// answers stay with this node, whose relay gives the receipts.
    pub fn hand_over(&mut self, now: Instant, socket: &mut impl Socket) -> Snapshot {
        assert!(self.is_quiet());
        // All the sessions of an address must fit a few packets.
        let next = self.ring.next_number();
        let is_needed = |it: &FrameEntry| match it.request {
            Some(it) => {
                next.wrapping_sub(it.newest) <= RECENT || it.standing == ReplyStatus::Refused
            }
            None => next.wrapping_sub(it.header.number) <= RECENT,
        };
        let snapshot = self.snapshot_of(now, socket, is_needed, false);
        self.input.forget_unsplit();
        snapshot
    }

    /// Whether its station has [reset](Self::handle_reset) it.
    pub fn is_reset(&self) -> bool {
        self.evidence.reset.is_some()
    }

    /// Gives up what it has held since its snapshot, with a time before the first of it came.
    pub fn take_stragglers(&mut self) -> (Instant, Vec<u8>) {
        self.input.take_held()
    }

    /// Notes that its station now sends here. The acknowledgement of its last replies may have gone to
    /// the former node, and a late one would pass for a long round trip.
    pub fn handle_arrived(&mut self, socket: &mut impl Socket) {
        if socket.unacknowledged() > 0 {
            _ = self.freshness.nudge(socket, self.output.sent);
        }
    }

    /// Notes that these `bytes` of its socket reached the former node, no earlier than `at`. Says whether
    /// it has just been resumed, without which they aren't its own. It fails if earlier ones are missing.
    pub fn expect_stragglers(&mut self, bytes: Range<u64>, at: Now) -> io::Result<bool> {
        let are_its = self.input.expect_stragglers(bytes, at)?;
        self.freshness.age.contest.iter_mut().for_each(|it| it.handle_passed_on(at.instant));
        Ok(are_its)
    }

    /// Takes a read in a contest, and says since when its bytes may have lain at the former node.
    #[cold]
    pub(crate) fn mind_contest(
        &mut self,
        now: Instant,
        read: &Unsplit<'_>,
        socket: &mut impl Socket,
    ) -> Option<Instant> {
        let (age, is_probed) = (&mut self.freshness.age, self.freshness.dating == Dating::Own);
        let came = self.input.came_straight(read);
        let came = came.filter(|_| is_probed || age.contest.is_some_and(|it| it.is_planned()))?;
        let since = age.mind_contest(now, (came, socket.state().reordered), is_probed);
        // No better proof will come.
        age.contest.take_if(|_| !is_probed && !self.input.is_readable() && !lacks_bytes(socket));
        since
    }
}

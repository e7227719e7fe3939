//! Messages in from a peer, and messages out to it.

use std::time::Duration;

use qgate_chain::{Answer, Outcome, PDU_BYTES_MAX};

use super::{Replica, Role, SEATS, Seat, other};
use crate::disk::Haste;
use crate::host::Host;
use crate::journal::{Life, Vote};
use crate::link::Link;
use crate::relay::Route;
use crate::resends::RESEND_WINDOW;
use crate::status::{Company, Fitness, Stance, Status};
use crate::time::Instant;
use crate::wire::{self, Message, Miss, PacketError};

/// One cell's share of a packet, so that a hot or lagging cell can't hold up the rest.
const SHARE_BYTES: usize = 16 << 10;
/// A node that has just come back may lack its leader only because that link is slower to open.
const STRANDED_AFTER: Duration = Duration::from_millis(500);

impl Replica {
    pub(crate) fn handle_message(
        &mut self,
        host: &mut Host,
        seat: usize,
        message: Message<'_>,
    ) -> Result<(), PacketError> {
        check_pdus(&message)?;
        match message {
            Message::Status(status) => self.handle_status(host, seat, status),
            Message::Gone => self.resynchronise(host, seat),
            Message::Want { term, from } => self.handle_want(seat, term, from),
            Message::Append(append) => self.handle_append(host, seat, &append)?,
            Message::Commit { term, len } => self.handle_commit(host, seat, term, len),
            Message::Sealed => self.handle_wanted_is_sealed(host, seat),
            Message::Ack { term, len } => self.handle_ack(host, seat, term, len),
            Message::Offer(offer) => self.handle_offer(host, Some(seat), offer)?,
            Message::Settled { sequence, write, outcome } => {
                // Kept in case the sender dies before the outcome is committed.
                if let Some(write) = write {
                    let is_leader = self.leading_peer(host).is_some_and(|(of, _)| of == seat);
                    self.learn(write, outcome, !is_leader);
                }
                self.relay.settle_write(host, sequence, outcome);
            }
            Message::Poll(poll) => self.handle_relayed_poll(host, seat, poll),
            Message::Polled { term, sequence, answer } => {
                self.handle_polled(host, term, sequence, answer)
            }
            Message::Claim { write, outcome } => {
                self.learn(write, outcome, true);
                self.anticipate_outcome(host.instant(), write);
            }
            Message::Missed(Miss::Write(id, delivery)) => self.resends.undelivered(id, delivery),
            Message::Missed(Miss::Loose(end)) => self.resends.take_on(host.instant(), end),
        }
        Ok(())
    }

    /// Forgets all that was said to and by a peer, at the start of a session.
    pub(crate) fn resynchronise(&mut self, host: &Host, seat: usize) {
        self.is_calm = false;
        let Seat { peer, waiting, .. } = self.seats[seat];
        self.seats[seat] = Seat { waiting, ..Seat::new(peer) };
        self.forget_upstream(seat);
        self.recheck_recovery(seat);
        if self.leader_term(seat).is_some() {
            self.reroute(Route::Waiting { since: host.instant() });
        }
    }

    /// A peer's process may have died with answers that its stations never got.
    pub(crate) fn handle_peer_lost(&mut self, host: &Host, incarnation: u64, since: Instant) {
        self.resends.lost(host.instant(), incarnation, since);
    }

    /// The same for the processes that ended while this node wasn't there to see it.
    pub(super) fn mourn_unseen(&mut self, host: &Host) {
        if host.instant().since(self.started_at) < RESEND_WINDOW {
            let alive = SEATS.into_iter().filter(|&seat| self.is_alive(host, seat));
            let live = self.incarnations(host, alive);
            self.resends.lost_unseen(&live, host.timing.deadline);
        }
    }

    /// This process, and the one last heard on each of `seats`.
    pub(super) fn incarnations(
        &self,
        host: &Host,
        seats: impl IntoIterator<Item = usize>,
    ) -> Vec<u64> {
        let links = seats.into_iter().map(|seat| host.link(self.seats[seat].peer));
        links.filter_map(Link::incarnation).chain([host.identity.incarnation]).collect()
    }

    /// Tells the peers that this node no longer guards the cell.
    pub(crate) fn depart(&self, host: &mut Host) {
        for seat in &self.seats {
            let link = host.link_mut(seat.peer);
            link.waiting.retain(|&cell| cell != self.id);
            link.post(self.id, &Message::Gone);
        }
    }

    /// Writes the next of what a peer hasn't been told. The cell has been taken off the link's
    /// list, and goes back on it when it's next advanced, if there is more.
    pub(crate) fn write_to(&mut self, host: &mut Host, seat: usize, out: &mut Vec<u8>) {
        let (now, limit) = (host.instant(), out.len() + SHARE_BYTES);
        self.seats[seat].waiting = false;
        if !self.is_calm && !self.has_told_status(host, seat) {
            let status = self.status_for(host, seat);
            self.seats[seat].told = Some(status);
            wire::put_message(out, self.id, &Message::Status(status));
        }
        self.write_upstream(now, seat, out);
        if let Some(term) = self.leader_term(seat) {
            self.write_claims(out);
            self.write_requests(host, seat, term, out, limit);
        }
        // Outcomes wait for a packet that is going anyway, so they are batched and cost none.
        self.log_outcomes(host);
        self.write_downstream(now, seat, out, limit.saturating_sub(out.len()));
    }

    pub(super) fn handle_status(&mut self, host: &mut Host, seat: usize, status: Status) {
        self.is_calm = false;
        self.seats[seat].status = Some(status);
        if !status.has_yours {
            self.seats[seat].told = None;
        }
        self.heed_lives(host, seat, &status);
        if self.member(seat).is_some() {
            self.observe_term(host, status.term);
        }
    }

    pub(super) fn schedule_output(&mut self, host: &mut Host) {
        for seat in SEATS {
            let Some(haste) = self.haste(host, seat) else { continue };
            let link = host.link_mut(self.seats[seat].peer);
            if !std::mem::replace(&mut self.seats[seat].waiting, true) {
                link.waiting.push_back(self.id);
            }
            if haste == Haste::Urgent {
                link.hurry();
            }
        }
    }

    pub(super) fn has_told_status(&self, host: &Host, seat: usize) -> bool {
        self.seats[seat].told == Some(self.status_for(host, seat))
    }

    /// How soon this node has something to tell a peer.
    fn haste(&self, host: &Host, seat: usize) -> Option<Haste> {
        let has_claims = self.claims.has_untold();
        let for_leader =
            self.leader_term(seat).is_some() && (has_claims || self.relay.has_outgoing());
        if for_leader || !self.is_calm && !self.has_told_status(host, seat) {
            return Some(Haste::Urgent);
        }
        let outcomes = (has_claims && self.is_open_in(self.ballot.term)).then_some(Haste::Lazy);
        outcomes.max(self.upstream_haste(host.instant(), seat)).max(self.downstream_haste(seat))
    }

    /// The term in which requests go to this peer, if they do.
    fn leader_term(&self, seat: usize) -> Option<u64> {
        match self.relay.route() {
            Route::Leader { seat: leader, term } if leader == Some(seat) => Some(term),
            _ => None,
        }
    }

    fn status_for(&self, host: &Host, seat: usize) -> Status {
        let now = host.instant();
        let liveness = |seat: usize| &host.link(self.seats[seat].peer).liveness;
        let fitness = host.fitness();
        let company = if !SEATS.into_iter().all(|seat| self.is_alive(host, seat)) {
            Company::Partial
        } else if fitness == Fitness::Fit
            && SEATS.into_iter().all(|seat| liveness(seat).is_steady(now))
        {
            Company::Steady
        } else {
            Company::Both
        };
        let third_is_stranded = liveness(other(seat)).alive_for(now) >= STRANDED_AFTER
            && self.known(other(seat)).is_some_and(|third| !third.has_leader);
        Status {
            life: self.ballot.life,
            term: self.ballot.term,
            stance: self.stance_for(seat),
            has_yours: self.seats[seat].status.is_some(),
            your_life: self.flushed_life(seat),
            thirds_life: match self.ballot.lives[other(seat)] {
                Life::Is(life) => Some(life),
                Life::Unknown | Life::Revoked => None,
            },
            third_is_lost: self.flushed_life(other(seat)) == Life::Revoked,
            whole: self.ballot.whole,
            report: self.seats[seat].report,
            rank: self.rank,
            fitness,
            company,
            has_leader: matches!(self.relay.route(), Route::Leader { .. }),
            bridges: third_is_stranded
                && self.leader_term(seat).is_some()
                && self.could_bridge(host),
            unreached: self.unreached(now),
            reached: self.reached(),
        }
    }

    fn stance_for(&self, seat: usize) -> Stance {
        let position = self.log.position();
        match &self.role {
            Role::Recovering(step) => step.stance(),
            Role::Follower { seeking_since: Some(_) } => Stance::Seeking(position),
            Role::Follower { .. } => {
                Stance::Following { votes_for_you: self.has_cast(Vote::For(seat)) }
            }
            Role::Candidate { .. } => Stance::Standing(position),
            Role::Leader(lead) => {
                let is_successor = lead.successor.is_some_and(|(successor, _)| successor == seat);
                Stance::Leading { succeed_at: is_successor.then_some(position) }
            }
            Role::Halted => Stance::Halted,
        }
    }
}

/// Refuses a PDU that no frame could hold, and a poll that would be an unlogged write.
fn check_pdus(message: &Message<'_>) -> Result<(), PacketError> {
    let pdu = match *message {
        Message::Poll(poll)
            if qgate_modbus::classify(poll.pdu) != Ok(qgate_modbus::Access::Read) =>
        {
            return Err(PacketError::Misbehaved("a relayed poll isn't a read"));
        }
        Message::Polled { answer: Some(pdu), .. }
        | Message::Settled {
            outcome: Outcome::Forwarded { answer: Answer::Pdu(pdu), .. }, ..
        }
        | Message::Claim { outcome: Outcome::Forwarded { answer: Answer::Pdu(pdu), .. }, .. } => {
            pdu
        }
        _ => return Ok(()),
    };
    match pdu.len() {
        1..=PDU_BYTES_MAX => Ok(()),
        _ => Err(PacketError::Misbehaved("an answer has an impossible length")),
    }
}

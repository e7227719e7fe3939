//! Whether the writes on one connection can be taken for new, by the rules of [`qgate_backlog`].

use std::io;
use std::ops::Range;
use std::time::Duration;

use qgate_backlog::{
    Counts, Distance, Missing, PROBE_INTERVAL, Pacing, PathWatch, Proof, ProofStep, Round, Rounds,
    Sign, Stream, UNSEEN_MAX,
};
use qgate_types::Instant;

use crate::{Position, Socket, TcpState};

/// Whether a connection may hold commands that its station gave up during a cut.
pub struct Freshness {
    /// The station's TCP held nothing back at this time.
    clear_at: Instant,
    /// Set while it may.
    proof: Option<Box<Proof>>,
    missing: Missing,
    /// From the start of the last trouble that a probe has shown, until TCP has made up for it.
    setback: Range<Instant>,
    probes: u32,
    probed_at: Instant,
    pub(crate) distance: Box<Distance>,
    /// Set while it has probes of its own.
    own: Option<Box<(Rounds, PathWatch)>>,
}

impl Freshness {
    /// For a connection that has yet to be sent anything. It may have waited long to be accepted.
    pub(crate) fn new(now: Instant, state: &TcpState) -> Self {
        let clear_at = now - state.since_sent;
        Self {
            clear_at,
            proof: None,
            missing: Missing::default(),
            setback: Range::default(),
            probes: 0,
            probed_at: Instant::NEVER,
            distance: Box::default(),
            own: None,
        }
    }

    /// When the station's TCP was last known to hold nothing back.
    pub fn clear_at(&self) -> Instant {
        self.clear_at
    }

    /// Takes it for clear as it comes to be watched, long after it was accepted.
    pub fn begin_at(&mut self, now: Instant) {
        self.clear_at = now;
    }

    /// The shortest round trip to its station that is known, or zero.
    pub fn round_trip(&self, state: &TcpState) -> Duration {
        self.distance.round_trip(state.round_trip_min)
    }

    /// Whether its writes must be dropped.
    pub fn is_in_doubt(&self) -> bool {
        self.proof.is_some()
    }

    /// From when on a cut may have hit it, or all of its machine's `path`.
    pub fn doubt_at(&self, path: &PathWatch) -> Instant {
        let own = self.watch().filter(|_| path.expects_answers()).unwrap_or(path);
        own.doubt_at(self.clear_at).min(path.doubt_at(self.clear_at))
    }

    /// For how long a loss that was too brief for a doubt may have kept a request.
    pub(crate) fn kept_for(&self, came: Instant) -> Duration {
        if self.setback.contains(&came) { came.since(self.setback.start) } else { Duration::ZERO }
    }

    /// Notes that the probe of the last round was lost, or has shown that bytes are.
    fn note_setback(&mut self, now: Instant) {
        let is_news = self.setback.end <= now;
        let start = if is_news { now - 2 * PROBE_INTERVAL } else { self.setback.start };
        // TCP doubles its waits, and a cut of more than `UNSEEN_MAX` raises a doubt.
        self.setback = start.max(now - UNSEEN_MAX)..now + 2 * UNSEEN_MAX;
    }

    pub(crate) fn probes(&self) -> u32 {
        self.probes
    }

    pub(crate) fn is_probed(&self) -> bool {
        self.own.is_some()
    }

    /// Ends a round, if it is being probed.
    pub(crate) fn look(&mut self, now: Instant, state: &TcpState) -> Option<Round> {
        let (rounds, watch) = self.own.as_deref_mut()?;
        let counts = counts(now, state, self.probes);
        if rounds.sit_out(counts, watch.pacing().stride()) {
            return Some(Round::default());
        }
        let round = rounds.look(now, counts);
        watch.handle_round(round);
        if round.sign == Sign::Silence
            && watch.expects_answers()
            && now.since(self.probed_at) >= PROBE_INTERVAL / 2
        {
            self.note_setback(now);
        }
        if let Some(proof) = self.proof.as_mut().filter(|_| round.sign == Sign::LateAnswers) {
            proof.handle_caught_up();
        }
        Some(round)
    }

    /// Whether its station has reported a duplicate since the last round ended.
    pub fn has_report(&self, now: Instant, socket: &mut impl Socket) -> bool {
        let own = self.own.as_ref();
        own.is_some_and(|it| it.0.has_report(counts(now, &socket.state(), self.probes)))
    }

    /// Leaves it to another connection's probes to vouch for it.
    pub fn stop_probing(&mut self) {
        self.own = None;
    }

    /// Puts it in doubt if a cut of `path` may have hit it, and says whether that is news.
    pub fn doubt(&mut self, now: Instant, path: &PathWatch, socket: &mut impl Socket) -> bool {
        now >= self.doubt_at(path) && self.begin_proof(now, socket, self.is_silent(path))
    }

    /// Whether a reply lies in the socket of a station that is still cut off.
    pub fn has_stranded_reply(&self, path: &PathWatch, socket: &mut impl Socket) -> bool {
        self.is_in_doubt() && self.is_silent(path) && socket.unacknowledged() > 0
    }

    /// For how long its station has left probes unanswered, if that means anything.
    pub fn unseen_for(&self, now: Instant, path: &PathWatch) -> Option<Duration> {
        let unseen_for = (now + UNSEEN_MAX).since(self.doubt_at(path));
        path.expects_answers()
            .then(|| if self.is_silent(path) { unseen_for } else { Duration::ZERO })
    }

    fn is_silent(&self, path: &PathWatch) -> bool {
        path.is_silent() || self.watch().is_some_and(PathWatch::is_silent)
    }

    /// Sends the probe of a round, and says whether earlier answers have now put it in doubt.
    pub fn probe(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        state: &TcpState,
        pacing: Pacing,
    ) -> io::Result<bool> {
        self.distance.handle_probe(now, counts(now, state, self.probes));
        let round_trip = self.round_trip(state);
        let own = self.own.get_or_insert_with(|| {
            let watch = PathWatch::default().begin(now, round_trip);
            Box::new((Rounds::new(now, counts(now, state, self.probes)), watch))
        });
        own.1.set_pacing(pacing);
        self.probes = self.probes.wrapping_add(1);
        let (position, probe) = socket.locate()?;
        socket.probe(probe, false)?;
        let last_probed_at = std::mem::replace(&mut self.probed_at, now);
        if position.announced.wrapping_sub(position.expected).cast_signed() > 0 {
            // After a shorter time, or a move between nodes, they may just be on their way.
            if now.since(last_probed_at) >= PROBE_INTERVAL / 2 {
                self.note_setback(now);
            }
        } else if !(state.is_small_stack || self.watch().is_some_and(PathWatch::is_silent)) {
            self.setback.end = self.setback.end.min(now);
        }
        Ok(self.missing.is_overdue(now, stream(state, position))
            && self.begin_proof(now, socket, false))
    }

    /// Sends a probe out of turn, whose answer acknowledges all that the station has.
    pub(crate) fn nudge(&mut self, socket: &mut impl Socket) -> io::Result<()> {
        let (_, probe) = socket.locate()?;
        self.probes = self.probes.wrapping_add(1);
        socket.probe(probe, false)
    }

    pub(crate) fn handle_read(&mut self, now: Instant) {
        if let Some(proof) = &mut self.proof {
            proof.handle_read(now);
        }
    }

    /// Works on the proof if the socket `is_drained`, and says when to go on, unless it is done.
    pub(crate) fn prove(
        &mut self,
        now: Instant,
        path: &PathWatch,
        socket: &mut impl Socket,
        is_drained: bool,
    ) -> io::Result<Option<Instant>> {
        if path.is_blind() || self.watch().is_some_and(PathWatch::is_left_alone) {
            // There can be no proof.
            self.proof = None;
        }
        let has_all_answers = self.watch().is_some_and(PathWatch::has_caught_up);
        let pacing = self.watch().unwrap_or(path).pacing();
        let Some(proof) = &mut self.proof else { return Ok(None) };
        if is_drained {
            let state = socket.state();
            let (position, probe) = socket.locate()?;
            let stream = stream(&state, position);
            let step = match has_all_answers && proof.is_borne_out(now, stream) {
                true if socket.peek(&mut [0]) == 0 => ProofStep::Clear(now),
                _ => proof.look(now, stream, pacing),
            };
            match step {
                ProofStep::Probe => {
                    self.probes = self.probes.wrapping_add(1);
                    socket.probe(probe, true)?;
                }
                ProofStep::Wait => {}
                ProofStep::Clear(at) => (self.clear_at, self.proof) = (at, None),
            }
        }
        Ok(self.proof.as_ref().map(|it| it.look_at(now)))
    }

    fn watch(&self) -> Option<&PathWatch> {
        self.own.as_ref().map(|it| &it.1)
    }

    fn begin_proof(&mut self, now: Instant, socket: &mut impl Socket, was_silent: bool) -> bool {
        let is_news = self.proof.is_none();
        self.proof.get_or_insert_with(|| {
            Box::new(Proof::new(now, socket.state().is_small_stack, was_silent))
        });
        is_news
    }
}

fn counts(now: Instant, state: &TcpState, probes: u32) -> Counts {
    let TcpState { duplicates, repeats, .. } = *state;
    let is_busy = state.has_in_flight || !state.is_established;
    let heard_at = now - state.since_acknowledged;
    Counts { probes, echoes: state.echoes(), heard_at, duplicates, repeats, is_busy }
}

fn stream(state: &TcpState, Position { expected, announced }: Position) -> Stream {
    Stream { bare_segments: state.bare_segments, expected, announced }
}

//! Whether the writes on one connection can be taken for new, by the rules of [`qgate_backlog`].

use std::io;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_address::Position;
use qgate_backlog::{
    Counts, Echoes, Missing, PathWatch, Proof, ProofStep, Round, Rounds, Sign, Stream,
};
use qgate_cell::Instant;
use qgate_device_io::{tcp_info, unacknowledged_bytes};

pub(super) struct Freshness {
    /// The station's TCP held nothing back at this time.
    clear_at: Instant,
    /// Set while it may.
    proof: Option<Box<Proof>>,
    missing: Missing,
    probes: u32,
    /// Set while it is probed in every round.
    own: Option<Box<(Rounds, PathWatch)>>,
}

impl Freshness {
    /// For a connection that has yet to be sent anything. It may have waited long to be accepted.
    pub(super) fn new(now: Instant, info: &libc::tcp_info) -> Self {
        let clear_at = now - Duration::from_millis(info.tcpi_last_data_sent.into());
        Self { clear_at, proof: None, missing: Missing::default(), probes: 0, own: None }
    }

    pub(super) fn clear_at(&self) -> Instant {
        self.clear_at
    }

    /// Takes it for clear as it comes to be watched, long after it was accepted.
    pub(super) fn begin_at(&mut self, now: Instant) {
        self.clear_at = now;
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.proof.is_some()
    }

    /// From when on a cut may have hit it, or all of its machine's `path`.
    pub(super) fn doubt_at(&self, path: &PathWatch) -> Instant {
        let own = self.watch().filter(|_| path.expects_answers()).unwrap_or(path);
        own.doubt_at(self.clear_at).min(path.doubt_at(self.clear_at))
    }

    /// Ends a round, if it is being probed.
    pub(super) fn look(&mut self, now: Instant, socket: &TcpStream) -> Option<Round> {
        let (rounds, watch) = self.own.as_deref_mut()?;
        let info = tcp_info(socket);
        let round = rounds.look(now, counts(now, &info, self.probes));
        watch.set_round_trip(round_trip(&info));
        watch.handle_round(round);
        if let Some(proof) = self.proof.as_mut().filter(|_| round.sign == Sign::LateAnswers) {
            proof.handle_caught_up();
        }
        Some(round)
    }

    /// Whether its station has reported a duplicate since the last round ended.
    pub(super) fn has_report(&self, now: Instant, socket: &TcpStream) -> bool {
        let own = self.own.as_ref();
        own.is_some_and(|it| it.0.has_report(counts(now, &tcp_info(socket), self.probes)))
    }

    /// Leaves it to another connection's probes to vouch for it.
    pub(super) fn stop_probing(&mut self) {
        self.own = None;
    }

    /// Puts it in doubt if a cut of `path` may have hit it, and says whether that is news.
    pub(super) fn doubt(&mut self, now: Instant, path: &PathWatch, socket: &TcpStream) -> bool {
        now >= self.doubt_at(path) && self.begin_proof(now, socket, self.is_silent(path))
    }

    /// Whether a reply lies in the socket of a station that is still cut off.
    pub(super) fn has_stranded_reply(&self, path: &PathWatch, socket: &TcpStream) -> bool {
        self.is_in_doubt() && self.is_silent(path) && unacknowledged_bytes(socket) > 0
    }

    fn is_silent(&self, path: &PathWatch) -> bool {
        path.is_silent() || self.watch().is_some_and(PathWatch::is_silent)
    }

    /// Sends the probe of a round, and says whether earlier answers have now put it in doubt.
    pub(super) fn probe(
        &mut self,
        now: Instant,
        socket: &TcpStream,
        info: &libc::tcp_info,
    ) -> io::Result<bool> {
        self.own.get_or_insert_with(|| {
            let watch = PathWatch::default().begin(now, round_trip(info));
            Box::new((Rounds::new(now, counts(now, info, self.probes)), watch))
        });
        self.probes = self.probes.wrapping_add(1);
        let position = position(socket, info)?;
        position.probe()?;
        Ok(self.missing.is_overdue(now, stream(info, &position))
            && self.begin_proof(now, socket, false))
    }

    pub(super) fn handle_read(&mut self, now: Instant) {
        if let Some(proof) = &mut self.proof {
            proof.handle_read(now);
        }
    }

    /// Works on the proof if the socket `is_drained`, and says when to go on, unless it is done.
    pub(super) fn prove(
        &mut self,
        now: Instant,
        path: &PathWatch,
        socket: &TcpStream,
        is_drained: bool,
    ) -> io::Result<Option<Instant>> {
        if path.is_blind() || self.watch().is_some_and(PathWatch::is_left_alone) {
            // There can be no proof.
            self.proof = None;
        }
        let has_all_answers = self.watch().is_some_and(PathWatch::has_caught_up);
        let Some(proof) = &mut self.proof else { return Ok(None) };
        if is_drained {
            let info = tcp_info(socket);
            let position = position(socket, &info)?;
            let stream = stream(&info, &position);
            let step = match has_all_answers && proof.is_borne_out(now, stream) {
                true if !has_input(socket) => ProofStep::Clear(now),
                _ => proof.look(now, stream),
            };
            match step {
                ProofStep::Probe => {
                    self.probes = self.probes.wrapping_add(1);
                    position.acknowledge().and_then(|()| position.probe())?;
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

    fn begin_proof(&mut self, now: Instant, socket: &TcpStream, was_silent: bool) -> bool {
        let is_news = self.proof.is_none();
        self.proof.get_or_insert_with(|| {
            Box::new(Proof::new(now, is_small(&tcp_info(socket)), was_silent))
        });
        is_news
    }
}

/// Sends a probe on a connection that the kernel knows as `info`.
pub(super) fn probe(socket: &TcpStream, info: &libc::tcp_info) -> io::Result<()> {
    position(socket, info)?.probe()
}

pub(super) fn echoes(info: &libc::tcp_info) -> Echoes {
    let bare_segments = info.tcpi_segs_in.wrapping_sub(info.tcpi_data_segs_in);
    Echoes { bare_segments, bytes_acked: info.tcpi_bytes_acked }
}

fn counts(now: Instant, info: &libc::tcp_info, probes: u32) -> Counts {
    let is_busy = info.tcpi_unacked > 0 || !is_established(info);
    let (duplicates, repeats) = (info.tcpi_dsack_dups, info.tcpi_total_retrans);
    let heard_at = now - Duration::from_millis(info.tcpi_last_ack_recv.into());
    Counts { probes, echoes: echoes(info), heard_at, duplicates, repeats, is_busy }
}

fn has_input(socket: &TcpStream) -> bool {
    socket.peek(&mut [0]).is_ok_and(|len| len > 0)
}

fn is_established(info: &libc::tcp_info) -> bool {
    const TCP_ESTABLISHED: u8 = 1;
    info.tcpi_state == TCP_ESTABLISHED
}

/// The shortest that the kernel has measured, or zero. The usual one includes delayed answers.
pub(super) fn round_trip(info: &libc::tcp_info) -> Duration {
    Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into())
}

/// Timestamps, selective acknowledgements and window scaling are all beyond a small stack.
pub(super) fn is_small(info: &libc::tcp_info) -> bool {
    info.tcpi_options == 0
}

fn stream(info: &libc::tcp_info, &Position { expected, announced, .. }: &Position) -> Stream {
    Stream { bare_segments: echoes(info).bare_segments, expected, announced }
}

fn position(socket: &TcpStream, info: &libc::tcp_info) -> io::Result<Position> {
    Position::of(socket, info, unacknowledged_bytes(socket))
}

//! Whether the writes on one connection can be taken for new, by the rules of [`qgate_backlog`].

use std::io;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_address::Position;
use qgate_backlog::{Counts, Echoes, Missing, PathWatch, Proof, ProofStep, Stream};
use qgate_cell::Instant;
use qgate_device_io::{tcp_info, unacknowledged_bytes};

pub(super) struct Freshness {
    /// The station's TCP held nothing back at this time.
    clear_at: Instant,
    /// Set while it may.
    proof: Option<Box<Proof>>,
    missing: Missing,
}

impl Freshness {
    /// For a connection that has yet to be sent anything. It may have waited long to be accepted.
    pub(super) fn new(now: Instant, info: &libc::tcp_info) -> Self {
        let clear_at = now - Duration::from_millis(info.tcpi_last_data_sent.into());
        Self { clear_at, proof: None, missing: Missing::default() }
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

    /// Puts it in doubt if a cut of `path` may have hit it, and says whether that is news.
    pub(super) fn doubt(&mut self, now: Instant, path: &PathWatch, socket: &TcpStream) -> bool {
        path.may_have_been_cut(now, self.clear_at)
            && self.begin_proof(now, socket, path.is_silent())
    }

    /// Sends its path's probe, and says whether earlier answers have now put it in doubt.
    pub(super) fn probe(
        &mut self,
        now: Instant,
        socket: &TcpStream,
        info: &libc::tcp_info,
    ) -> io::Result<bool> {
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

    /// Ends the doubt without a proof, since there can be none.
    pub(super) fn give_up(&mut self) {
        self.proof = None;
    }

    /// Works on the proof if the socket `is_drained`, and says when to go on, unless it is done.
    pub(super) fn prove(
        &mut self,
        now: Instant,
        socket: &TcpStream,
        is_drained: bool,
    ) -> io::Result<Option<Instant>> {
        let Some(proof) = &mut self.proof else { return Ok(None) };
        if is_drained {
            let info = tcp_info(socket);
            let position = position(socket, &info)?;
            match proof.look(now, stream(&info, &position)) {
                ProofStep::Probe => position.acknowledge().and_then(|()| position.probe())?,
                ProofStep::Wait => {}
                ProofStep::Clear(at) => (self.clear_at, self.proof) = (at, None),
            }
        }
        Ok(self.proof.as_ref().map(|it| it.look_at(now)))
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

pub(super) fn counts(now: Instant, info: &libc::tcp_info) -> Counts {
    let is_busy = info.tcpi_unacked > 0 || !is_established(info);
    let (duplicates, repeats) = (info.tcpi_dsack_dups, info.tcpi_total_retrans);
    let heard_at = now - Duration::from_millis(info.tcpi_last_ack_recv.into());
    Counts { echoes: echoes(info), heard_at, duplicates, repeats, is_busy }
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

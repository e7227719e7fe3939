//! Bounds the history that is on its way to a peer, and so what a live packet can queue behind.
//!
//! A send buffer can't do that on a slow link, since the kernel lets its last segment grow past it.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use qgate_device_io::{tcp_info, unacknowledged_bytes};

/// The longest that the bytes should keep a link busy, beyond its round trip.
const QUEUE_TIME: Duration = Duration::from_millis(2);
/// A link's first bytes may pass far quicker than the rest.
const WINDOW_BYTES_MAX: usize = 64 << 10;
/// With fewer of a link's segments on their way, the sender would wait out delayed acknowledgements.
const WINDOW_SEGMENTS_MIN: usize = 2;
/// How often the window is fitted to the link's speed.
const FITTING_GAP: Duration = Duration::from_millis(20);
/// How often a full window is looked at.
const LOOK_GAP: Duration = Duration::from_micros(250);
const TCP_ESTABLISHED: u8 = 1;

/// A `stream` over `socket`, whose unacknowledged bytes follow the speed at which they have left.
pub(crate) struct Paced<S> {
    stream: S,
    socket: TcpStream,
    /// Nothing is written while more than this is on its way.
    window: usize,
    fitted_at: Instant,
    /// Since then.
    written: usize,
}

impl<S> Paced<S> {
    pub(crate) fn new(stream: S, socket: TcpStream) -> Self {
        Self { stream, socket, window: 0, fitted_at: Instant::now(), written: 0 }
    }

    fn fit(&mut self) {
        let info = tcp_info(&self.socket);
        let span = Duration::from_micros(info.tcpi_min_rtt.into()) + QUEUE_TIME;
        let share = span.div_duration_f64(self.fitted_at.elapsed().max(FITTING_GAP));
        let least = WINDOW_SEGMENTS_MIN * info.tcpi_snd_mss as usize;
        self.window = ((self.written as f64 * share) as usize).min(WINDOW_BYTES_MAX).max(least);
        (self.fitted_at, self.written) = (Instant::now(), 0);
    }

    /// The kernel ends a connection whose peer takes nothing for long.
    fn is_full(&self) -> bool {
        unacknowledged_bytes(&self.socket) > self.window as u64
            && tcp_info(&self.socket).tcpi_state == TCP_ESTABLISHED
    }
}

impl<S: Read> Read for Paced<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer)
    }
}

impl<S: Write> Write for Paced<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.window == 0 || self.fitted_at.elapsed() >= FITTING_GAP {
            self.fit();
        }
        while self.is_full() {
            sleep(LOOK_GAP);
        }
        let len = self.stream.write(&bytes[..bytes.len().min(self.window / 2)])?;
        self.written += len;
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

//! Bounds the history that is on its way to a peer, and so what a live packet can queue behind.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use qgate_device_io::tcp_info;
use socket2::SockRef;

/// The longest that the bytes should keep a link busy, beyond its round trip.
const QUEUE_TIME: Duration = Duration::from_millis(5);
/// Enough for that at 100 Mbit/s. A link's first bytes may pass far quicker than the rest.
const WINDOW_BYTES_MAX: usize = 64 << 10;
/// With room for fewer of a link's segments, the sender would wait out delayed acknowledgements.
const WINDOW_SEGMENTS_MIN: usize = 4;
/// How often the window is fitted to the link's speed.
const FITTING_GAP: Duration = Duration::from_millis(20);

/// A `stream` over `socket`, whose send buffer follows the speed at which it has been drained.
pub(crate) struct Paced<S> {
    stream: S,
    socket: TcpStream,
    window: usize,
    fitted_at: Instant,
    /// Since then.
    written: usize,
}

impl<S> Paced<S> {
    pub(crate) fn new(stream: S, socket: TcpStream) -> io::Result<Self> {
        let mut paced = Self { stream, socket, window: 0, fitted_at: Instant::now(), written: 0 };
        paced.fit().map(|()| paced)
    }

    fn fit(&mut self) -> io::Result<()> {
        let info = tcp_info(&self.socket);
        let span = Duration::from_micros(info.tcpi_min_rtt.into()) + QUEUE_TIME;
        let share = span.div_duration_f64(self.fitted_at.elapsed().max(FITTING_GAP));
        let least = WINDOW_SEGMENTS_MIN * info.tcpi_snd_mss as usize;
        self.window = ((self.written as f64 * share) as usize).min(WINDOW_BYTES_MAX).max(least);
        (self.fitted_at, self.written) = (Instant::now(), 0);
        // The kernel doubles it.
        SockRef::from(&self.socket).set_send_buffer_size(self.window / 2)
    }
}

impl<S: Read> Read for Paced<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer)
    }
}

impl<S: Write> Write for Paced<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.fitted_at.elapsed() >= FITTING_GAP {
            self.fit()?;
        }
        // The kernel lets one write go past the end of the buffer.
        let len = self.stream.write(&bytes[..bytes.len().min(self.window / 2)])?;
        self.written += len;
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

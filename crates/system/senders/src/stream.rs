//! A TCP connection whose sends another thread may make.

use std::io::{self, Write};
use std::ops::Deref;
use std::sync::Arc;

use mio::net::TcpStream;
use parking_lot::{Mutex, MutexGuard};

use crate::{Destination, Senders};

/// A non-blocking TCP connection.
pub struct Stream {
    outbox: Arc<Outbox>,
    senders: Arc<Senders>,
    destination: Destination,
}

pub(crate) type Outbox = Mutex<State>;

pub(crate) struct State {
    /// Taken when the stream is dropped, which must close it at once.
    socket: Option<TcpStream>,
    /// Bytes that the stream has taken and the kernel hasn't.
    unsent: Vec<u8>,
    /// The kernel reports an error only once, and perhaps to a sending thread.
    error: Option<io::Error>,
    sent_at_ns: Option<u64>,
}

impl Stream {
    /// Wraps a socket. With [`Senders::default`], every send is made at once.
    pub fn new(socket: TcpStream, destination: Destination, senders: Arc<Senders>) -> Self {
        let state =
            State { socket: Some(socket), unsent: Vec::new(), error: None, sent_at_ns: None };
        Self { outbox: Arc::new(Mutex::new(state)), senders, destination }
    }

    /// Takes some of `bytes` for sending, and says how many.
    pub fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut state = self.flushed();
        state.error.take().map_or(Ok(()), Err)?;
        if !state.unsent.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let Some(thread) = self.senders.thread_for(self.destination) else {
            let sent = state.socket().write(bytes);
            state.sent_at_ns = Some(qgate_fence::now_ns());
            return sent;
        };
        state.unsent.extend_from_slice(bytes);
        drop(state);
        self.senders.add(thread, self.outbox.clone());
        Ok(bytes.len())
    }

    /// Calls `receive` on the socket, unless a send has failed and nobody has been told.
    pub fn receive<T>(&self, receive: impl FnOnce(&TcpStream) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.flushed();
        state.error.take().map_or_else(|| receive(state.socket()), Err)
    }

    /// The socket, for anything but sending and receiving.
    pub fn socket(&self) -> impl Deref<Target = TcpStream> {
        MutexGuard::map(self.flushed(), |state| state.socket.as_mut().expect("it's not dropped"))
    }

    /// Offers the kernel the bytes that were taken, and says how many it may yet accept.
    /// Call it when the socket has become writable.
    pub fn flush(&self) -> usize {
        let state = self.flushed();
        if state.error.is_some() { 0 } else { state.unsent.len() }
    }

    /// Adds the bytes that the kernel hasn't accepted to some `count` of those that it has.
    pub fn count_with_unsent(&self, count: impl FnOnce(&TcpStream) -> u64) -> u64 {
        let state = self.flushed();
        count(state.socket()) + state.unsent.len() as u64
    }

    /// The time on [`qgate_fence::now_ns`] just after the kernel got the last bytes that were
    /// taken, once it has. This doesn't wait.
    pub fn sent_at_ns(&self) -> Option<u64> {
        self.outbox.try_lock().filter(|state| state.unsent.is_empty())?.sent_at_ns
    }

    /// Makes a send that no thread has got to yet, or waits for the one that is making it.
    fn flushed(&self) -> MutexGuard<'_, State> {
        let mut state = self.outbox.lock();
        state.flush();
        state
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.outbox.lock().socket = None;
    }
}

impl State {
    pub(crate) fn flush(&mut self) {
        let Some(mut socket) = self.socket.as_ref().filter(|_| !self.unsent.is_empty()) else {
            return;
        };
        match socket.write(&self.unsent) {
            Ok(len) => drop(self.unsent.drain(..len)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => _ = self.error.get_or_insert(error),
        }
        self.sent_at_ns = Some(qgate_fence::now_ns());
    }

    fn socket(&self) -> &TcpStream {
        self.socket.as_ref().expect("the stream is not dropped")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    fn pair(senders: &Arc<Senders>) -> (Stream, std::net::TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        near.set_nonblocking(true).unwrap();
        (
            Stream::new(TcpStream::from_std(near), Destination::Station, senders.clone()),
            listener.accept().unwrap().0,
        )
    }

    #[test]
    fn bytes_arrive_once_and_in_order_while_threads_come_and_go_and_the_socket_fills() {
        let senders = Arc::new(Senders::start(3).unwrap());
        let (stream, mut far) = pair(&senders);
        let all = Vec::from_iter((0..4_000_000u32).flat_map(u32::to_be_bytes));
        let (mut rest, mut round, mut reader) = (&all[..], 0, None);
        while !rest.is_empty() || stream.flush() > 0 {
            round += 1;
            senders.hand_over();
            senders.use_threads(round % 3);
            match stream.send(&rest[..rest.len().min(5000)]) {
                Ok(len) => rest = &rest[len..],
                Err(error) => {
                    assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
                    reader.get_or_insert_with(|| {
                        let (mut far, mut got) = (far.try_clone().unwrap(), Vec::new());
                        thread::spawn(move || far.read_to_end(&mut got).map(|_| got).unwrap())
                    });
                }
            }
        }
        drop(stream);
        assert!(reader.expect("the socket filled").join().unwrap() == all);
        assert_eq!(far.read(&mut [0]).unwrap(), 0);
    }

    #[test]
    fn a_checkpoint_is_passed_only_once_its_sends_are_made() {
        let senders = Arc::new(Senders::start(2).unwrap());
        senders.use_threads(1);
        let ((blocker, _far), (stream, mut far)) = (pair(&senders), pair(&senders));
        let held = blocker.outbox.lock();
        senders.add(0, blocker.outbox.clone());
        stream.send(b"reply").unwrap();
        senders.hand_over();
        let checkpoint = senders.checkpoint();
        assert!(!senders.has_passed(checkpoint) && stream.sent_at_ns().is_none());

        drop(held);
        while !senders.has_passed(checkpoint) {
            thread::yield_now();
        }
        assert!(stream.sent_at_ns().is_some());
        far.read_exact(&mut [0; 5]).unwrap();
    }

    #[test]
    fn a_broken_connection_has_nothing_left_to_wait_for() {
        let senders = Arc::new(Senders::start(2).unwrap());
        senders.use_threads(1);
        let (stream, _) = pair(&senders);
        while stream.send(b"reply").is_ok() {
            assert_eq!(stream.flush(), 0);
        }
    }

    #[test]
    fn nothing_is_sent_once_the_stream_is_dropped() {
        let senders = Arc::new(Senders::start(2).unwrap());
        senders.use_threads(1);
        let (stream, mut far) = pair(&senders);
        stream.send(b"write").unwrap();
        drop(stream);
        senders.hand_over();
        assert_eq!(far.read(&mut [0; 5]).unwrap(), 0);
    }
}

//! What the stations' side needs from its machine.

use std::io;
use std::net::SocketAddr;

use qgate_cell::{Instant, Now, SocketState, Stragglers};
use qgate_station::Socket;
use qgate_types::EntryId;

/// A station's bytes as another node has copied them. Their date is that node's incarnation, and a
/// time on its clock that is no later than their arrival there.
type Copied = (Option<(u64, Instant)>, Vec<u8>);

/// The sockets on which stations reach one shard. No call blocks, and dropping a socket closes it.
pub trait Network {
    /// A socket on which stations connect.
    type Listener;
    /// A station's connection.
    type Socket: Socket;

    /// Reads both clocks.
    fn now(&self) -> Now;

    /// Reads only the clock that deadlines are set on.
    fn instant(&self) -> Instant;

    /// Has the listener's news come as [`Ready::Port`](crate::Ready::Port), and says whether it listens.
    fn add_port(&mut self, listener: &Self::Listener, slot: usize) -> io::Result<bool>;

    /// Ends that news.
    fn remove_port(&mut self, listener: &Self::Listener) -> io::Result<()>;

    /// Whether a `new` listener is the `old` one with other transports beside TCP.
    fn continues(_new: &Self::Listener, _old: &Self::Listener) -> bool {
        false
    }

    /// Whether a connection's transport is one of that listener's, and has been since its handshake.
    fn serves(_: &Self::Listener, _: &Self::Socket) -> bool {
        true
    }

    /// How many datagrams were discarded there for being no whole frames.
    fn malformed_datagrams(_: &Self::Listener) -> u64 {
        0
    }

    /// Which station was last refused TLS there and why, and when.
    fn last_refusal(_: &Self::Listener) -> Option<(String, Instant)> {
        None
    }

    /// Has the kernel take stations' handshakes.
    fn listen(&mut self, listener: &Self::Listener) -> io::Result<()>;

    /// Has it ignore them for a moment. The connections that wait can still be accepted.
    fn bar(&mut self, _: &Self::Listener) {}

    /// Has it refuse them. This discards the connections that wait.
    fn stop_listening(&mut self, listener: &Self::Listener);

    /// The next connection that waits, and its far end.
    fn accept(&mut self, listener: &Self::Listener) -> io::Result<(Self::Socket, SocketAddr)>;

    /// If a TLS handshake or a detour came before a socket was accepted, a time before any of its requests came.
    fn greeted_at(_: &Self::Socket) -> Option<Now> {
        None
    }

    /// Until when its station answered probes during that handshake.
    fn seen_until(_: &Self::Socket) -> Instant {
        Instant::default()
    }

    /// Has a UDP station's next datagram begin a new session, unless one lies unread. Says whether the
    /// socket is now to be closed, before its port is next asked.
    fn detach(socket: &mut Self::Socket) -> bool {
        socket.peek(&mut [0]) == 0
    }

    /// Has the socket's news come as [`Ready::Station`](crate::Ready::Station). Its session will
    /// have this `id`.
    fn add_socket(&mut self, socket: &mut Self::Socket, slot: usize, id: u64) -> io::Result<()>;

    /// Whether a connection's station is on this machine.
    fn is_local(socket: &Self::Socket, station: SocketAddr) -> io::Result<bool>;

    /// Has a connection end with a reset, which empties the station's side too.
    fn reset_on_close(socket: &mut Self::Socket);

    /// Has the kernel refuse all further bytes. Those that it has taken can still be read.
    fn shut_down(_: &mut Self::Socket) {}

    /// Describes a connection for another node. It can still be read, and its close will be silent.
    fn park(socket: &mut Self::Socket) -> io::Result<SocketState>;

    /// Carries on a connection that another node has described, at the listener's address.
    fn adopt(&mut self, at: &Self::Listener, state: &SocketState) -> io::Result<Self::Socket>;

    /// Has an adopted connection receive what its station sent to the other node.
    fn inject(socket: &mut Self::Socket, stragglers: &Stragglers) -> io::Result<()>;

    /// Describes a connection as [`Self::park`] does, but leaves it in use. From now on its station
    /// sees no close, even if this process dies, and no acknowledgement beyond what is
    /// [allowed](Self::allow). A further call only describes it again.
    fn guard(&mut self, _: &mut Self::Socket) -> io::Result<SocketState> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Lets a guarded connection acknowledge the bytes before `_end`. If an acknowledgement has been
    /// withheld, it says since when, and sends one now if it `_acknowledges`.
    fn allow(&mut self, _: &mut Self::Socket, _end: u32, _acknowledges: bool) -> Option<Instant> {
        None
    }

    /// Makes a guarded connection an ordinary one again.
    fn unguard(&mut self, _: &mut Self::Socket) {}

    /// Has a guarded connection, which is about to be dropped, send nothing more. It may live on at an heir.
    fn abandon(&mut self, _: &mut Self::Socket) {}

    /// Rebuilds a lost holder's connection from its notes. The last replies count as unacknowledged.
    fn inherit(&mut self, at: &Self::Listener, state: &SocketState) -> io::Result<Self::Socket> {
        self.adopt(at, state)
    }

    /// Sends those replies again, or tells the station that a range of its bytes is `_missing`.
    fn remind(&mut self, _: &mut Self::Socket, _: &SocketState, _missing: Option<[u32; 2]>) {}

    /// Closes an inherited connection, and resets its station even if that has other numbers.
    fn disown(&mut self, mut socket: Self::Socket, _station: SocketAddr) {
        Self::reset_on_close(&mut socket);
    }

    /// Shows that the loop is turning. While it isn't, the peers get copies of the guarded requests.
    fn beat(&mut self, _incarnation: u64) {}

    /// This node's copies of a station's bytes from that number on, as far as they have no gap. Each
    /// has a date, unless it was a repeat.
    fn overheard(&mut self, _: &Self::Socket, _from: u32) -> Vec<Copied> {
        Vec::new()
    }

    /// Whether a write that the admission would take may be taken. A simulator can inject an
    /// overload here.
    fn has_time_for(&self, _: EntryId) -> bool {
        true
    }
}

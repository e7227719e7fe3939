//! What a shard needs from its machine.

use std::net::SocketAddr;
use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Event, Instant, Journal, Now, Urgency};
use qgate_device::{SocketId, Sockets};
use qgate_load::CoreUse;

use crate::{Network, Shard};

/// A socket that has news. The numbers are slots in the shard's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Ready {
    /// One of a line's sockets has had its handshake, bytes, or perhaps its end.
    Line { line: usize, socket: SocketId, is_ending: bool },
    /// A station has connected to a port.
    Port(usize),
    /// Something has happened to a station's connection.
    Station(usize, StationNews),
    /// Some machine has answered a ping.
    PingAnswered,
}

/// The state of a station's connection. If all are false, it has room for more replies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StationNews {
    /// A read would not block.
    pub is_readable: bool,
    /// The station has closed its side.
    pub hung_up: bool,
    /// The connection has failed.
    pub is_broken: bool,
    /// The station has sent TCP's urgent data.
    pub is_urgent: bool,
}

/// How far a piece of work has come. A simulated fault can fall between any two of its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It may have another step.
    More,
    /// It's over for this turn.
    Done,
}

/// The clocks, the sockets, the disk and the other threads around one shard.
///
/// Only [`Self::rest`] and [`Self::wait`] may block. A call that may take time ends its
/// [step](Shard::step), so a simulator can return at once, and put off the next step instead.
pub trait Io<J: Journal> {
    /// What ends the shard, such as a failed disk.
    type Error;
    /// The stations' sockets.
    type Network: Network;

    /// Reads both clocks.
    fn now(&self) -> Now;

    /// Reads only the clock that deadlines are set on.
    fn instant(&self) -> Instant;

    /// Lets `span` pass, whatever comes meanwhile.
    fn rest(&mut self, span: Duration);

    /// Gathers the sockets' news. If nothing has come, it waits for something for up to `timeout`.
    fn wait(&mut self, timeout: Duration) -> Result<(), Self::Error>;

    /// Adds that news to `ready`. Says whether anything has come, also from a peer or a thread.
    fn take_news(&mut self, ready: &mut Vec<Ready>) -> bool;

    /// What has lately become of the machine's cores.
    fn cores(&self) -> CoreUse;

    /// Says whether this thread is to run ahead of the machine's other work.
    fn set_real_time(&mut self, is_real_time: bool);

    /// Tells the engine what the store has done.
    fn take_notices(&mut self, engine: &mut Engine<J>) -> Result<Progress, Self::Error>;

    /// Does what other threads have asked for.
    fn take_commands(
        &mut self,
        shard: &mut Shard<J, Self::Network>,
    ) -> Result<Progress, Self::Error>;

    /// Tells the engine of each address whose standing has changed.
    fn take_standings(&mut self, engine: &mut Engine<J>);

    /// Starts to flush the batch that the engine has closed. It may wait that long for more writes.
    fn flush(&mut self, journal: &mut J, urgency: Urgency, wait_max: Duration);

    /// Hands the engine what the peers have sent, and says whether there was anything.
    fn read_peers(&mut self, engine: &mut Engine<J>) -> (bool, Progress);

    /// Sends the packets that are due.
    fn write_peers(&mut self, engine: &mut Engine<J>) -> Progress;

    /// When there is next something to read from a peer or to send to one, as far as is known.
    fn peers_due_at(&self, engine: &Engine<J>) -> Instant;

    /// Acts on an event that concerns neither a station nor a line.
    fn handle_event(&mut self, engine: &mut Engine<J>, event: Event);

    /// Does what has no timer of its own. This is called a few times a second.
    fn sweep(&mut self, engine: &Engine<J>, now: Instant);

    /// Gives a vacant slot to the sockets of a new line.
    fn open_line(&mut self, line: usize, controller: ControllerId);

    /// Frees that slot. The line has closed its sockets.
    fn close_line(&mut self, line: usize);

    /// The sockets of a line.
    fn line(&mut self, line: usize) -> &mut impl Sockets;

    /// Pings the peers' machines, and those of these stations.
    fn ping(&mut self, now: Instant, stations: &[SocketAddr]);
}

impl Progress {
    /// [`Self::More`] if `has_more`.
    pub fn more_if(has_more: bool) -> Self {
        if has_more { Self::More } else { Self::Done }
    }
}

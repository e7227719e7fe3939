//! The time that a process's work takes.

use std::time::Duration;

/// Something that takes CPU time.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// Waking up, and asking which sockets are ready.
    Turn,
    /// One read of a station's socket.
    Read,
    Admit,
    Refuse,
    Reply,
    /// Sending or receiving a packet of this many bytes, and all that the engine does for it.
    Packet(usize),
    /// Reading a controller's socket.
    Receive,
    /// Asking a line whether it has something to send.
    Drive,
    Send,
    /// Opening or closing a connection to a controller.
    Dial,
    /// Taking in a cell's change of leader or phase.
    Change,
}

impl Work {
    /// What it takes on a server's core. A hall's flood then keeps a loop with half of the cells
    /// about as busy as it does a real one.
    pub(super) fn cost(self) -> Duration {
        Duration::from_nanos(match self {
            Self::Turn => 12_000,
            Self::Read | Self::Receive => 4_000,
            Self::Admit => 2_000,
            Self::Refuse => 300,
            Self::Reply | Self::Send => 7_000,
            Self::Packet(bytes) => 8_000 + 20 * bytes as u64,
            Self::Drive => 1_000,
            Self::Dial => 50_000,
            Self::Change => 20_000,
        })
    }
}

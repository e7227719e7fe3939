//! The one list of what can keep a write waiting, besides the requests before it.
//!
//! | barrier | found by | ends when |
//! | --- | --- | --- |
//! | `Hold`, `Verdict`, `Polls`, `Commit`, `Setpoints`, `Lease` | `Queue::barrier`, for the first write in the queue | the cell learns something, or the wait's time is up |
//! | `Source` | `Connections::mode`, for the whole line | the cell's source address is here |
//! | `Pause`, `Expiry`, `Repeat`, `Broadcasts` | `DeviceConnection::barrier` | time passes, or a request in flight ends |
//! | `Unread`, `Unproven`, `TurnedAway` | `Channel::barrier` | the device answers reads |
//!
//! Time at a barrier of the first two rows is the gate's, and excuses no late answer.
//!
//! No barrier drops a write. One that waits until its deadline is dropped by `device/drops.rs`.

use crate::request::Accepts;

/// Why a write can't leave yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Barrier {
    /// An earlier write on another connection may still arrive.
    Hold,
    /// It may repeat a write that has run, and the leader has yet to find out.
    Verdict,
    /// It's too young to pass its connection's earlier polls.
    Polls,
    /// Its record isn't on two disks.
    Commit,
    /// It is the start of an interlock, and a setpoint has yet to be answered.
    Setpoints,
    /// It needs leases that would end before it has left.
    Lease,
    /// It must come from the cell's source address, which this node doesn't have.
    Source,
    /// The device needs a rest, or its serial line may be busy.
    Pause,
    /// The fence is about to close on a write in flight. It covers the whole socket, so a new request
    /// would either revive that write or be stopped with it.
    Expiry,
    /// A read whose answer was lost must go again first.
    Repeat,
    /// The device may not know where the last request ends, so nothing follows until it has answered.
    Unfamiliar,
    /// As many broadcasts as a device may hold unread are awaiting their acknowledgement.
    Broadcasts,
    /// An earlier write may lie unread on another connection, and even a poll must not pass it.
    Unread,
    /// The device has yet to show that it reads this connection.
    Unproven,
    /// It closed the last connection without serving it.
    TurnedAway,
}

impl Barrier {
    /// What still passes of what is `offered`.
    pub(crate) fn narrow(self, offered: Accepts) -> Option<Accepts> {
        match self {
            Self::Pause
            | Self::Expiry
            | Self::Repeat
            | Self::Unfamiliar
            | Self::Broadcasts
            | Self::Unread => None,
            _ if offered.writes() => Some(Accepts::Polls),
            _ => Some(offered),
        }
    }
}

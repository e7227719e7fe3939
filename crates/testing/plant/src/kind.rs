//! The kinds of fault that a campaign makes, and what the checker may assume of each.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;

/// Something that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// SIGSTOP
    Pause,
    /// SIGKILL
    Kill,
    /// Killed, and started on an empty folder. A second node is only killed
    Wipe,
    /// Killed, and started on its disk as it was a moment earlier. A second node is only killed
    Rollback,
    /// Goes silent, and loses its boot memo and all unflushed data. Half of the time, 4 KiB sectors tear
    PowerLoss,
    /// Flushes hang
    StalledDisk,
    /// Flushes take 5 ms
    SlowDisk,
    /// No space is left
    FullDisk,
    /// Flushes fail, and what they held is lost
    FailingDisk,
    /// Cut off from its peers and the controllers
    Partition,
    /// Cut off like that, and paused until after the cut has healed
    CutAndPause,
    /// Cut off from its peers only
    CutPeers,
    /// Cut off from one peer only
    CutLink,
    /// Cut off from the controllers only
    CutControllers,
    /// Cut off in one direction, either way
    OneWay,
    /// Hears nothing for 6 s or more, while all that it sends arrives
    Deaf,
    /// Its link goes off and on every 100 to 400 ms
    Flap,
    /// The controllers' link does the same
    FlapControllers,
    /// Loses 1% of the packets to and from its peers and the controllers
    PacketLoss,
    /// Its cable is pulled, or goes silent, for 300 ms or more
    Unplug,
    /// Cut off from the stations only, for under a second
    CutStations,
    /// The same for 3 s or more
    LongCutStations,
    /// All that it sends is held, and then released in order
    StallNode,
    /// The same for what it sends to the controllers
    StallPath,
    /// The same for all that goes to the controllers, or comes from them, or both
    StallControllers,
    /// Its path to the controllers stalls, and it is paused. Needs source addresses
    StallAndPause,
    /// Its path to the controllers stalls, and it is killed. Needs source addresses
    StallAndKill,
    /// Its clocks run 8.3% fast or slow, as chrony makes them, and keep the error
    ClockSlew,
    /// The third node's clocks are slewed for 3 s, and then these two are paused
    SlewAndPause,
    /// Its wall clock steps by 30 ms to an hour, either way, and back
    ClockStep,
    /// Shut down with SIGTERM and started, one node after another
    Restart,
}

impl Kind {
    /// Whether it holds packets on their way to the controllers.
    pub(crate) fn stalls(self) -> bool {
        matches!(
            self,
            Self::StallNode
                | Self::StallPath
                | Self::StallControllers
                | Self::StallAndPause
                | Self::StallAndKill
        )
    }

    /// If it comes between stations and their node, the length from which the node must notice.
    pub(crate) fn noticeable_cut(self) -> Option<Duration> {
        match self {
            Self::Unplug => Some(Duration::from_millis(300)),
            Self::CutStations | Self::LongCutStations | Self::StallNode | Self::Deaf => {
                Some(Duration::from_secs(3))
            }
            // However long it lasts, each of its cuts may be too short.
            Self::Flap => Some(Duration::MAX),
            _ => None,
        }
    }

    /// Whether a cell must go on serving its stations when this hits one of its nodes.
    ///
    /// A floating address stays on a node that its peers can reach, and without a source address
    /// a stall or a flap can start one hold after another.
    pub(crate) fn must_be_survived(self) -> bool {
        !self.stalls() && !matches!(self, Self::CutStations | Self::LongCutStations | Self::Flap)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

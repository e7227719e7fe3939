//! Whom each kind of fault can hit, and for how long.

use std::ops::RangeInclusive;

use clap::ValueEnum;

use crate::kind::Kind;

/// Whom a fault hits. Its score always tells the cells that they led from those they followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Aim {
    /// The leader of a cell drawn at random
    Leader,
    /// One of that cell's followers
    Follower,
    /// Two of its nodes
    Two,
    /// All three; only for kill, power-loss, slow-disk, restart and the controllers' own faults
    All,
}

impl Kind {
    pub(super) fn suits(self, aim: Aim) -> bool {
        match self {
            Self::StallControllers | Self::FlapControllers => aim == Aim::All,
            Self::SlewAndPause => aim == Aim::Two,
            Self::CutLink => matches!(aim, Aim::Leader | Aim::Follower),
            Self::Kill | Self::PowerLoss | Self::SlowDisk | Self::Restart => true,
            _ => aim != Aim::All,
        }
    }

    /// Whether the promises cover it only in a cell with a source address.
    pub(super) fn needs_source_address(self) -> bool {
        matches!(self, Self::StallAndPause | Self::StallAndKill)
    }

    /// Whether its victims can be part of no quorum while it lasts.
    pub(super) fn disables(self) -> bool {
        !matches!(
            self,
            Self::SlowDisk
                | Self::FullDisk
                | Self::CutLink
                | Self::CutControllers
                | Self::CutStations
                | Self::LongCutStations
                | Self::StallPath
                | Self::StallControllers
                | Self::Flap
                | Self::FlapControllers
                | Self::PacketLoss
                | Self::ClockStep
                | Self::ClockSlew
                | Self::Restart
        )
    }

    /// The kinds that can hit another node while this one is in force. The switch makes one fault
    /// at a time, and the promises cover only one lost disk.
    pub(super) fn companions(self, has_source_address: bool) -> &'static [Self] {
        const ALL: [Kind; 9] = [
            Kind::Pause,
            Kind::Kill,
            Kind::StalledDisk,
            Kind::SlowDisk,
            Kind::PowerLoss,
            Kind::Partition,
            Kind::CutLink,
            Kind::CutControllers,
            Kind::PacketLoss,
        ];
        match self {
            Self::Restart | Self::Flap | Self::FlapControllers | Self::StallControllers => &[],
            // The other fault would lengthen the stall past `transit_max_ms`.
            _ if self.stalls() && !has_source_address => &[],
            Self::Pause | Self::Kill | Self::StalledDisk | Self::SlowDisk | Self::FullDisk => &ALL,
            Self::FailingDisk | Self::ClockStep | Self::ClockSlew | Self::SlewAndPause => &ALL,
            _ => &ALL[..4],
        }
    }

    /// Whether a node may rightly end by itself.
    pub(super) fn may_end_node(self) -> bool {
        matches!(self, Self::FullDisk | Self::FailingDisk)
    }

    pub(super) fn flaps(self) -> bool {
        matches!(self, Self::Flap | Self::FlapControllers)
    }

    pub(super) fn changes_clocks(self) -> bool {
        matches!(self, Self::ClockStep | Self::ClockSlew | Self::SlewAndPause)
    }

    /// How long it lasts. The ranges straddle the deadline and TCP's first retransmission.
    pub(super) fn duration_ms(self, has_source_address: bool) -> RangeInclusive<u32> {
        match self {
            // A node needs new space only about once a second.
            Self::FullDisk => 1000..=1500,
            Self::Kill | Self::Wipe | Self::Rollback | Self::PowerLoss | Self::Restart => 0..=150,
            Self::Unplug => 300..=1500,
            Self::LongCutStations => 3000..=3500,
            // A node that hears no peer waits 3 s before it considers taking their addresses.
            Self::Deaf => 6000..=7000,
            Self::Flap => 2000..=3000,
            Self::FlapControllers => 10_000..=12_000,
            Self::ClockSlew => 500..=2000,
            Self::SlewAndPause => 100..=500,
            _ if self.stalls() && has_source_address => 20..=2500,
            // Without a source address, the promises end at `transit_max_ms`.
            _ if self.stalls() || self == Self::CutStations => 20..=800,
            _ => 20..=350,
        }
    }
}

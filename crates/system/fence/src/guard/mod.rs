//! The filter that lets a station's connection outlive its node.
//!
//! Another node can carry a connection on only while its station has seen no end, and still has
//! every byte that the other nodes lack. The kernel would see to neither once the process is paused
//! or dead. So a filter on the interface drops a [`Guard`]ed connection's FINs and resets, and holds
//! its acknowledgements to what the process has allowed.
//!
//! While the process isn't turning, a second filter sends the station's segments on to both peers.
//! The heir then has them without waiting for the station's TCP to repeat them.
//!
//! No promise rests on the filters. Where they are missing, the heir finds no proof, and resets.

mod copies;
mod keeper;
mod program;
mod table;

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use qgate_priority::channel::{Sender, channel};

pub use self::copies::Copied;
use self::copies::Copies;
use self::keeper::{Keeper, Order};
use self::table::{BEATS, Entry, Key, Table, key};
use crate::Error;
use crate::clock::{filter_now_ns, filter_offset, from_filter_clock};

/// For this long after a guarded socket has ended, the kernel sends nothing for its ends. A station
/// that still sends here by then has no heir, and needs its reset.
pub const AFTERLIFE: Duration = Duration::from_secs(1);

/// A node's guarded connections. Its filters stay when it's dropped, and then do nothing more.
pub struct Guards {
    table: Arc<Table>,
    to_keeper: Sender<Order>,
    pulses: AtomicU32,
    /// It starts when the node first has peers.
    copies: OnceLock<io::Result<Arc<Copies>>>,
}

/// The other nodes that may come to hold each of a node's floating addresses.
pub type Peers = BTreeMap<Ipv4Addr, Vec<IpAddr>>;

/// An event loop's means to show the filter that it's turning.
pub struct Pulse {
    table: Arc<Table>,
    place: u32,
}

/// One connection's entry in the filter. Dropping it makes the connection an ordinary one.
pub struct Guard {
    table: Arc<Table>,
    key: Key,
    place: u32,
    /// A withheld acknowledgement of which the last limit fell short, and its time.
    remainder: Option<(u32, u64)>,
    is_abandoned: bool,
}

/// What a station has missed because of the filter.
///
/// Its TCP may keep requests back until it has an acknowledgement, by Nagle's rule or for its
/// congestion window. It doesn't while it has fewer segments under way than it has had before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withheld {
    /// Nothing that the next reply won't bring it in time.
    Nothing,
    /// A bare acknowledgement, which keeps nothing back.
    Harmlessly,
    /// One that may have kept requests back from this time on, as [`now_ns`](crate::now_ns) counts.
    Since(u64),
}

impl Guards {
    /// Loads the filter, which goes on an interface once a guarded connection uses that.
    ///
    /// It replaces the filters of an earlier process with the same `owner`, which must differ among
    /// the nodes of one machine.
    pub fn start(owner: &[u8]) -> Result<Self, Error> {
        let table = Arc::new(Table::new().map_err(Error::of("make the maps of kept connections"))?);
        let (to_keeper, stations) = channel();
        Keeper::new(owner, table.clone())?.spawn(stations)?;
        Ok(Self { table, to_keeper, pulses: AtomicU32::new(0), copies: OnceLock::new() })
    }

    /// Makes one for an event loop.
    pub fn pulse(&self) -> Pulse {
        let place = self.pulses.fetch_add(1, Ordering::Relaxed);
        assert!(place < BEATS, "a node has only a few event loops");
        Pulse { table: self.table.clone(), place }
    }

    /// Has copies go to those of these peers that no router separates from this node, and takes theirs.
    pub fn set_peers(&self, peers: Peers) {
        if !peers.is_empty() {
            let warn =
                |error: &io::Error| tracing::warn!(%error, "can't receive the peers' copies");
            self.copies.get_or_init(|| Copies::start().inspect_err(warn));
        }
        _ = self.to_keeper.send(Order::Peers(peers));
    }

    /// The peers' copies of a station's bytes from the number `from` on, as far as they have no gap.
    pub fn copies(&self, own: SocketAddrV4, station: SocketAddrV4, from: u32) -> Vec<Copied> {
        let copies = self.copies.get().and_then(|it| it.as_ref().ok());
        copies.map(|it| Copies::from(it, key(own, station), from)).unwrap_or_default()
    }

    /// Guards a connection that may acknowledge the bytes before `allowed`. It doesn't block.
    ///
    /// The socket must not linger, so that a killed process leaves none behind.
    pub fn guard(
        &self,
        own: SocketAddrV4,
        station: SocketAddrV4,
        allowed: u32,
        pulse: &Pulse,
    ) -> io::Result<Guard> {
        let key = key(own, station);
        let place = self.table.add(key, allowed, pulse.place)?;
        _ = self.to_keeper.send(Order::Cover(*station.ip()));
        Ok(Guard { table: self.table.clone(), key, place, remainder: None, is_abandoned: false })
    }

    /// Ends the afterlife of a connection that has come back to this node.
    pub fn forget(&self, own: SocketAddrV4, station: SocketAddrV4) {
        self.table.forget(key(own, station));
    }
}

impl Pulse {
    /// Notes that the loop is turning. Its connections' copies bear this `tag`, which says whose clock
    /// has dated them.
    pub fn beat(&self, tag: u32) {
        let (beat, (at, offset)) = (self.table.beats.get(self.place), filter_offset());
        beat.tag.store(tag, Ordering::Relaxed);
        beat.offset.store(offset, Ordering::Relaxed);
        beat.at.store(at, Ordering::Release);
    }
}

impl Guard {
    /// Lets the connection acknowledge the bytes before `end`, without a system call.
    ///
    /// It says what has been withheld since the last call. The kernel takes that for sent, so what
    /// lies beyond `end` is told again at the next call.
    pub fn allow(&mut self, end: u32) -> Withheld {
        let entry = self.table.entries.get(self.place);
        entry.allowed.store(end, Ordering::SeqCst);
        if entry.seen.load(Ordering::Relaxed) == end {
            entry.tells_repeats.store(1, Ordering::Relaxed);
        }
        if !self.is_withholding() {
            return Withheld::Nothing;
        }
        let may_be_held = entry.has_filled_its_window();
        let newer = Some(entry.withheld_at.swap(0, Ordering::SeqCst)).filter(|&it| it != 0);
        let (older, withheld) = (self.remainder.take(), entry.withheld.load(Ordering::SeqCst));
        let Some(since) = older.map(|it| it.1).or(newer) else { return Withheld::Nothing };
        let is_beyond = |number: u32| number.wrapping_sub(end).cast_signed() > 0;
        if is_beyond(withheld) {
            // Each time goes with its bytes, so that a flood's doesn't grow ever older.
            let since = older.filter(|it| is_beyond(it.0)).map(|it| it.1).or(newer);
            self.remainder = since.map(|it| (withheld, it));
        }
        match (may_be_held, entry.is_owed.swap(0, Ordering::SeqCst) != 0 || older.is_some()) {
            (true, _) => Withheld::Since(from_filter_clock(since)),
            (false, true) => Withheld::Harmlessly,
            (false, false) => Withheld::Nothing,
        }
    }

    /// Whether an acknowledgement has been dropped or lowered that no [`Self::allow`] has covered.
    pub fn is_withholding(&self) -> bool {
        self.remainder.is_some() || self.entry().withheld_at.load(Ordering::SeqCst) != 0
    }

    /// Has nothing leave for these ends for the [`AFTERLIFE`], as after a kill.
    pub fn abandon(mut self) {
        self.entry().ended_at.store(filter_now_ns(), Ordering::SeqCst);
        self.is_abandoned = true;
    }

    fn entry(&self) -> &Entry {
        self.table.entries.get(self.place)
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.table.release(self.key, self.place, self.is_abandoned);
    }
}

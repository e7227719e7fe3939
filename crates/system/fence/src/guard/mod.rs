//! The filter that lets a station's connection outlive its node.
//!
//! Another node can carry a connection on only while its station has seen no end, and still has
//! every byte that the other nodes lack. The kernel would see to neither once the process is paused
//! or dead. So a filter on the interface drops a [`Guard`]ed connection's FINs and resets, and holds
//! its acknowledgements to what the process has allowed.
//!
//! No promise rests on the filter. Where it's missing, the heir finds no proof, and resets.

mod keeper;
mod program;
mod table;

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qgate_priority::channel::{Sender, channel};

use self::keeper::Keeper;
use self::table::{Entry, Key, Table, key};
use crate::Error;
use crate::clock::{filter_now_ns, from_filter_clock};

/// For this long after a guarded socket has ended, the kernel sends nothing for its ends. A station
/// that still sends here by then has no heir, and needs its reset.
pub const AFTERLIFE: Duration = Duration::from_secs(1);

/// A node's guarded connections. Its filters stay when it's dropped, and then do nothing more.
#[derive(Clone)]
pub struct Guards {
    table: Arc<Table>,
    /// The stations whose interfaces need the filter.
    to_keeper: Sender<Ipv4Addr>,
}

/// One connection's entry in the filter. Dropping it makes the connection an ordinary one.
pub struct Guard {
    table: Arc<Table>,
    key: Key,
    place: u32,
    is_abandoned: bool,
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
        Ok(Self { table, to_keeper })
    }

    /// Guards a connection that may acknowledge the bytes before `allowed`. It doesn't block.
    ///
    /// The socket must not linger, so that a killed process leaves none behind.
    pub fn guard(
        &self,
        own: SocketAddrV4,
        station: SocketAddrV4,
        allowed: u32,
    ) -> io::Result<Guard> {
        let key = key(own, station);
        let place = self.table.add(key, allowed)?;
        _ = self.to_keeper.send(*station.ip());
        Ok(Guard { table: self.table.clone(), key, place, is_abandoned: false })
    }

    /// Ends the afterlife of a connection that has come back to this node.
    pub fn forget(&self, own: SocketAddrV4, station: SocketAddrV4) {
        self.table.forget(key(own, station));
    }
}

impl Guard {
    /// Lets the connection acknowledge the bytes before `end`, without a system call.
    ///
    /// If an acknowledgement has been withheld since the last call, it gives a time no later than the
    /// first, as [`now_ns`](crate::now_ns) counts. The kernel takes that one for sent.
    pub fn allow(&self, end: u32) -> Option<u64> {
        let entry = self.entry();
        entry.allowed.store(end, Ordering::SeqCst);
        self.is_withholding()
            .then(|| from_filter_clock(entry.withheld_at.swap(0, Ordering::SeqCst)))
    }

    /// Whether [`Self::allow`] would give a time.
    pub fn is_withholding(&self) -> bool {
        self.entry().withheld_at.load(Ordering::SeqCst) != 0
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

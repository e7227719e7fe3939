//! A short name for a station's connection.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The station's end of a connection, which stays the same if another node carries that on.
///
/// Every relayed poll has one, so the address is folded into three bytes. Hosts whose numbers are
/// under 16 million apart all differ in those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StationKey {
    host: [u8; 3],
    port: [u8; 2],
}

impl StationKey {
    /// Whether both connections come from one host.
    pub fn shares_host(self, other: Self) -> bool {
        self.host == other.host
    }

    pub(crate) fn host(self) -> [u8; 3] {
        self.host
    }
}

impl From<SocketAddr> for StationKey {
    fn from(station: SocketAddr) -> Self {
        const PRIME: u128 = (1 << 24) - 3;
        let number = match station.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        let [_, host @ ..] = ((number % PRIME) as u32).to_be_bytes();
        Self { host, port: station.port().to_be_bytes() }
    }
}

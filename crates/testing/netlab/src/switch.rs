//! A switch whose paths can be cut or stalled, and whose cables can be pulled.
//!
//! All of that happens on the switch, so after a frame has passed its sender's fence. It goes by
//! port and not by IP address, so it also hits ARP and addresses that move between hosts.

use std::fmt::{self, Write as _};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::thread;

use crate::{Host, tunnel};

/// The most frames that stalls hold. Any more are lost.
const HELD_MAX: usize = 32_000;

/// A bridge on a host of its own.
pub struct Switch {
    host: Host,
    ports: Vec<Port>,
    /// Stalled frames lie in this port's queue, and go on when they are written back to it.
    siding: File,
}

/// One port of a [`Switch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Port(u16);

/// The paths from each of some ports to each of some others.
#[derive(Clone, Debug)]
pub struct Paths {
    /// Where frames enter.
    pub from: Vec<Port>,
    /// Where they would leave.
    pub to: Vec<Port>,
}

impl Switch {
    /// Makes a switch that itself has an `address`, such as `10.0.0.250/24`.
    pub fn new(address: &str) -> io::Result<Self> {
        let host = Host::try_new()?;
        let siding = host.run(|| tunnel::open(libc::IFF_TAP, libc::O_NONBLOCK))?;
        host.try_sh(&format!(
            "ip link add switch up address 02:00:00:01:00:00 type bridge
             ip address add {address} dev switch
             for it in /proc/sys/net/bridge/bridge-nf-call-*; do [ ! -e $it ] || echo 0 > $it; done
             ip link set tap0 up master switch txqueuelen {HELD_MAX}
             ip link set tap0 type bridge_slave learning off
             nft 'add table netdev stalls
                  add table bridge switch
                  add chain bridge switch cuts {{ type filter hook forward priority 0; }}
                  add chain bridge switch siding {{ type filter hook postrouting priority 0; }}
                  add rule bridge switch siding oifname tap0 drop'"
        ))?;
        Ok(Self { host, ports: Vec::new(), siding })
    }

    /// The host that the bridge is on. No cut comes between it and the others.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Makes a host whose `eth0` has an `address` and a cable to a new port.
    pub fn add_host(&mut self, address: &str) -> io::Result<(Host, Port)> {
        let (host, port) = (Host::try_new()?, Port(self.ports.len() as u16));
        let (path, mac) = (host.path(), port.mac());
        self.host.try_sh(&format!(
            "ip link add {port} up master switch type veth peer name eth0 address {mac} netns {path}
             nft 'add chain netdev stalls {port} {{ type filter hook ingress device {port} priority 0; }}
                  add rule bridge switch siding oifname {port} ether saddr {mac} drop'"
        ))?;
        host.try_sh(&format!("ip address add {address} dev eth0; ip link set eth0 up"))?;
        self.ports.push(port);
        Ok((host, port))
    }

    /// Every port.
    pub fn ports(&self) -> &[Port] {
        &self.ports
    }

    /// Silently loses `percent` of the frames on these paths, starting on all at one instant.
    pub fn cut(&self, paths: &[Paths], percent: u8) -> io::Result<()> {
        self.nft(paths.iter().map(|Paths { from, to }| {
            let (from, to) = (set(from), set(to));
            let highest = percent.saturating_sub(1);
            format!(
                "add rule bridge switch cuts iifname {from} oifname {to} \
                 numgen random mod 100 <= {highest} drop"
            )
        }))
    }

    /// Holds the frames on these paths until [`Self::heal`]. A port that is stalled towards all
    /// others has its broadcasts held too.
    pub fn stall(&self, paths: &[Paths]) -> io::Result<()> {
        let rule = |from: Port, to: &[Port]| {
            let is_whole = self.ports.iter().all(|port| *port == from || to.contains(port));
            let only = format!("ether daddr {}", set(to.iter().map(|port| port.mac())));
            let only = if is_whole { "" } else { &only };
            format!("add rule netdev stalls {from} {only} fwd to tap0")
        };
        self.nft(paths.iter().flat_map(|Paths { from, to }| from.iter().map(|&f| rule(f, to))))
    }

    /// Ends every cut and stall. Held frames go on, in the order in which they came.
    pub fn heal(&self) -> io::Result<()> {
        self.release()?;
        let flushes = ["flush table netdev stalls", "flush chain bridge switch cuts"];
        thread::scope(|scope| {
            let flush = scope.spawn(|| self.nft(flushes.into_iter().map(String::from)));
            while !flush.is_finished() {
                self.release()?;
                thread::yield_now();
            }
            self.release()?;
            flush.join().expect("running a program does not panic")
        })
    }

    /// Pulls a cable or plugs it in again. Its host sees the carrier change.
    pub fn set_plugged(&self, port: Port, plugged: bool) -> io::Result<()> {
        let state = if plugged { "up" } else { "down" };
        self.host.try_sh(&format!("ip link set {port} {state}")).map(drop)
    }

    /// Passes on the frames in the siding until it's empty.
    fn release(&self) -> io::Result<()> {
        let mut frame = [0; 2048];
        loop {
            match (&self.siding).read(&mut frame) {
                Ok(len) => (&self.siding).write_all(&frame[..len])?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Runs the commands as one transaction.
    fn nft(&self, commands: impl Iterator<Item = String>) -> io::Result<()> {
        let commands: Vec<_> = commands.collect();
        self.host.try_sh(&format!("exec nft '{}'", commands.join("\n"))).map(drop)
    }
}

impl Port {
    /// The hardware address of the host on this port.
    fn mac(self) -> String {
        let [high, low] = self.0.to_be_bytes();
        format!("02:00:00:00:{high:02x}:{low:02x}")
    }
}

/// The name of its interface.
impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "port{}", self.0)
    }
}

impl Paths {
    /// The paths between two groups of ports: from the first, and then back to it.
    pub fn between(near: &[Port], far: &[Port]) -> [Self; 2] {
        [(near, far), (far, near)].map(|(from, to)| Self { from: from.to_vec(), to: to.to_vec() })
    }
}

/// A set, as nftables writes it.
fn set(items: impl IntoIterator<Item: fmt::Display>) -> String {
    let mut text = "{".to_owned();
    items.into_iter().for_each(|item| write!(text, " {item},").expect("a String takes any text"));
    text + " }"
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    #[test]
    #[ignore = "needs root and nft"]
    fn a_stall_keeps_frames_in_order_and_a_cut_loses_them() {
        let mut switch = Switch::new("10.0.0.250/24").unwrap();
        let [(sender, from), (receiver, to), _] = [1, 2, 3].map(|number| {
            let (host, port) = switch.add_host(&format!("10.0.0.{number}/24")).unwrap();
            (host.run(|| UdpSocket::bind("0.0.0.0:502")).unwrap(), port)
        });
        receiver.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        let send = |bytes: &[u8]| {
            bytes.iter().for_each(|&b| assert!(sender.send_to(&[b], "10.0.0.2:502").is_ok()));
        };
        let received = || {
            let mut byte = [0];
            std::iter::from_fn(|| receiver.recv(&mut byte).ok().map(|_| byte[0]))
                .collect::<Vec<_>>()
        };
        send(&[0]);
        assert_eq!(received(), [0]);

        for to in [vec![to], switch.ports().to_vec()] {
            switch.stall(&[Paths { from: vec![from], to }]).unwrap();
            send(&[1, 2, 3]);
            assert_eq!(received(), []);
            switch.heal().unwrap();
            send(&[4]);
            assert_eq!(received(), [1, 2, 3, 4]);
        }

        switch.cut(&Paths::between(&[from], &[to]), 100).unwrap();
        send(&[5]);
        switch.heal().unwrap();
        send(&[6]);
        assert_eq!(received(), [6]);
    }
}

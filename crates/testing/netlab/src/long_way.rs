//! A slow path, for kernels without `netem`: a tunnel that hands each packet back after a while.

use std::io::{Read, Write};
use std::sync::mpsc::channel;
use std::thread;
use std::time::{Duration, Instant};

use crate::tunnel;

/// Where an IPv4 header has its source address, and after that its destination.
const ADDRESSES: std::ops::Range<usize> = 12..20;

/// Makes `tun0` in the caller's namespace, and serves it until the process ends.
pub(crate) fn open(delay: Duration) {
    let mut tunnel = tunnel::open(libc::IFF_TUN, 0).expect("needs root and TUN");
    let (mut outlet, (hold, held)) = (tunnel.try_clone().expect("a free descriptor"), channel());
    thread::spawn(move || {
        let mut packet = [0; 1500];
        while let Ok(len) = tunnel.read(&mut packet) {
            // Swapping the addresses leaves every checksum as it was.
            packet[ADDRESSES].rotate_left(4);
            hold.send((Instant::now() + delay, packet[..len].to_vec())).expect("the outlet lives");
        }
    });
    thread::spawn(move || {
        for (due_at, packet) in held {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let _ = outlet.write(&packet); // A packet that the kernel refuses is just lost.
        }
    });
}

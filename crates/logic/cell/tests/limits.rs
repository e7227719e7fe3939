//! A cell of the greatest size that a plant file allows.

mod hall;

use std::net::Ipv4Addr;
use std::time::Duration;

use qgate_cell::{Engine, Identity, Instant, NoDisk, Now, PACKET_BYTES_MAX, Restored, Timing};
use qgate_config::limits::CONTROLLERS_MAX;
use qgate_types::AddressConfig;

/// With so many, a listing passes the 128 KiB at which 0.7.0 aborted.
const ADDRESSES: u32 = 2_000;

/// Bug 4050.
#[test]
fn the_largest_cell_is_listed_in_a_packet_that_its_peer_takes() {
    let mut now = Now { instant: Instant(1_000_000_000), ..Now::default() };
    let mut engines = [("a", 1), ("b", 2)].map(|(name, incarnation)| {
        let identity = Identity { name: name.into(), incarnation, boot: 1, secret: [0; 32] };
        let mut engine = Engine::new(now, identity, Timing::new(hall::DEADLINE), NoDisk);
        let cell = engine.add_cell(now, hall::config(0, CONTROLLERS_MAX), Restored::default());
        let floating = (0..ADDRESSES).map(|it| (Ipv4Addr::from(it).into(), format!("oven{it}")));
        let addresses = AddressConfig { floating: floating.collect(), ..AddressConfig::default() };
        engine.set_addresses(now, cell, addresses);
        engine.set_revision(now, cell, 1);
        engine
    });
    let mut longest = 0;
    for [(from, sender), (to, receiver)] in [[(0, "a"), (1, "b")], [(1, "b"), (0, "a")]].repeat(4) {
        now.instant = now.instant + Duration::from_millis(1);
        let (there, back) = (engines[from].add_peer(receiver), engines[to].add_peer(sender));
        let mut packet = Vec::new();
        while engines[from].poll_packet(now, there, &mut packet) {
            longest = longest.max(packet.len());
            engines[to].handle_packet(now, back, &std::mem::take(&mut packet)).unwrap();
        }
    }
    assert!((6 * CONTROLLERS_MAX..=PACKET_BYTES_MAX).contains(&longest), "{longest} bytes");
}

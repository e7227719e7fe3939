//! A floating address moves by plan while its stations are busy.

use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread::{self, sleep};
use std::time::Duration;

use qgate_chain::earlier_level;
use qgate_modbus::Frame;

use crate::addresses::{FLOATING, GATE, addressed, attach, holder, retrofit};
use crate::recorder::{Recorder, receive};
use crate::rig::{Lan, Rig, eventually};
use crate::station::connect;

/// How a station sends. Each writes to the register that is its place in [`HABITS`].
struct Habit {
    /// How many requests it keeps open, beside the one whose answer it's reading.
    pipeline: usize,
    /// By how much its ids and values rise. Equal frames pass only if each has had its receipt.
    step: u16,
    /// It sends each frame in pieces of this many bytes.
    piece: usize,
}

const HABITS: [Habit; 4] = [
    Habit { pipeline: 0, step: 1, piece: 12 },
    Habit { pipeline: 200, step: 1, piece: 12 },
    Habit { pipeline: 200, step: 1, piece: 5 },
    Habit { pipeline: 0, step: 0, piece: 12 },
];

#[test]
#[ignore = "needs root"]
fn busy_stations_notice_nothing_of_a_rolling_restart() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    restart_under_load(addressed(lan, device.address), &device, restart_holders);
}

#[test]
#[ignore = "needs root"]
fn nor_of_an_upgrade_and_the_way_back() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.program.splice(..0, ["env".into(), format!("{}=1", earlier_level::VARIABLE)]);
    restart_under_load(rig, &device, |rig| {
        let earlier = rig.program.clone();
        for program in [earlier[2..].to_vec(), earlier] {
            rig.program = program;
            (0..3).for_each(|node| restart(rig, node));
        }
    });
}

#[test]
#[ignore = "needs root and nft"]
fn nor_do_they_in_a_retrofit_on_machines_with_strict_firewalls() {
    let (rig, device, plc, isolated) = retrofit();
    plc.sh("ip link del wire");
    attach(&plc, &isolated);
    for node in &rig.lan().nodes {
        node.sh(&format!("sysctl -qw net.ipv4.conf.{}.rp_filter=1", Lan::INTERFACE));
        node.lose("tcp dport 502 ct state invalid");
    }
    restart_under_load(rig, &device, restart_holders);
}

fn restart_holders(rig: &mut Rig) {
    for _ in 0..3 {
        restart(rig, holder(rig, FLOATING));
    }
}

fn restart(rig: &mut Rig, node: usize) {
    rig.stop(node);
    rig.start(node);
    rig.wait_until_healthy();
}

fn restart_under_load(mut rig: Rig, device: &Recorder, restarts: fn(&mut Rig)) {
    rig.start_all();
    holder(&rig, FLOATING);
    let is_over = &AtomicBool::new(false);
    let sent = thread::scope(|scope| {
        let stations = Vec::from_iter(HABITS.iter().zip(0..).map(|(habit, register)| {
            let stream = rig.lan().floor.run(|| connect(GATE));
            scope.spawn(move || habit.write_until(stream, register, is_over))
        }));
        let restarts = scope.spawn(|| restarts(&mut rig));
        let restarted = restarts.join();
        is_over.store(true, Ordering::Relaxed);
        restarted.unwrap();
        Vec::from_iter(stations.into_iter().map(|it| it.join().unwrap()))
    });

    let received = device.received();
    for ((&count, habit), register) in sent.iter().zip(HABITS).zip(0..) {
        let its = received.iter().map(|it| &it.2).filter(|it| it[..3] == [6, 0, register]);
        assert!(
            its.cloned().eq((0..count).map(|it| command(register, it * habit.step))),
            "{register}"
        );
    }
    eventually("each write is logged once, and as no retry", || {
        let writes = rig.writes(0);
        let is_settled = |it: &serde_json::Value| it["retry_of"].is_null();
        let all: usize = sent.iter().map(|&it| usize::from(it)).sum();
        (writes.len() == all && writes.iter().all(is_settled)).then_some(())
    });
    rig.verify();
}

impl Habit {
    /// Returns how many writes it has sent. Each must get its own answer, on this one connection.
    fn write_until(&self, mut stream: TcpStream, register: u8, is_over: &AtomicBool) -> u16 {
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let ((open, awaited), mut replies) =
            (sync_channel(self.pipeline), stream.try_clone().unwrap());
        let reader = thread::spawn(move || {
            for request in awaited.into_iter().flatten() {
                assert_eq!(receive(&mut replies).map_err(|it| it.kind()), Ok(request));
            }
        });
        let values = (0..u16::MAX).take_while(|_| !is_over.load(Ordering::Relaxed));
        let sent = values.inspect(|&value| {
            let (transaction, pdu) = (value * self.step, command(register, value * self.step));
            let mut wire = Vec::new();
            Frame { transaction, unit: 1, pdu: &pdu }.encode(&mut wire);
            // This returns only when the reader has room.
            open.send(None).unwrap();
            for piece in wire.chunks(self.piece) {
                stream.write_all(piece).unwrap();
                sleep(Duration::from_millis(2));
            }
            open.send(Some((transaction, 1, pdu))).unwrap();
        });
        let count = sent.count() as u16;
        drop(open);
        reader.join().unwrap();
        count
    }
}

fn command(register: u8, value: u16) -> Vec<u8> {
    [&[6, 0, register][..], &value.to_be_bytes()].concat()
}

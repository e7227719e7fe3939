//! The controllers: whether each answers its probe, and how long that keeps it busy.
//!
//! Many devices take one connection, and evict the old one for a new one. So while any node of a
//! cell is running, its controllers are asked through that node, and never directly.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use qgate_config::{Cell, Controller, Grant, Node, Plant, Protocol};
use qgate_modbus::{Exception, Frame, rtu};
use rayon::prelude::*;

use crate::finding::{Finding, Verdict};
use crate::network::{connect, is_running};

const PROBES: u16 = 3;
/// Most devices answer to unit 1, and a gateway usually has one.
const UNIT_DEFAULT: u8 = 1;

/// Reads the controllers of `node`.
pub(crate) fn examine(plant: &Plant, node: &Node) -> Vec<Finding> {
    let nodes: Vec<_> = [node].into_iter().chain(plant.peers_of(&node.name)).collect();
    let running: Vec<_> = nodes.into_par_iter().filter(|node| is_running(node)).collect();
    examine_cells(plant, plant.cells_of(&node.name).collect(), &running)
}

/// Reads every controller that one of the `running` nodes guards.
pub(crate) fn examine_through(plant: &Plant, running: &[&Node]) -> Vec<Finding> {
    let cells = plant.cells.iter().filter(|cell| gate_of(cell, running).is_some());
    examine_cells(plant, cells.collect(), running)
}

fn examine_cells(plant: &Plant, cells: Vec<&Cell>, running: &[&Node]) -> Vec<Finding> {
    let examine_cell = |cell: &Cell| -> Vec<_> {
        let examine = |controller| examine_one(plant, cell, controller, gate_of(cell, running));
        cell.controllers.par_iter().map(examine).collect()
    };
    let results: Vec<_> = cells.into_par_iter().flat_map(examine_cell).collect();
    let skipped = results.iter().any(Option::is_none).then(|| {
        let detail = "not read, as this machine belongs to no [[station]]; list it to time them";
        Finding::new(Verdict::Warn, "controllers", detail)
    });
    results.into_iter().flatten().chain(skipped).collect()
}

fn gate_of<'a>(cell: &Cell, running: &[&'a Node]) -> Option<&'a Node> {
    running.iter().find(|node| cell.nodes.contains(&node.name)).copied()
}

/// Gives `None` if the station rules don't let this machine read through `gate`.
fn examine_one(
    plant: &Plant,
    cell: &Cell,
    device: &Controller,
    gate: Option<&Node>,
) -> Option<Finding> {
    let subject = format!("{}/{}", cell.name, device.name);
    let (address, way, protocol) = match gate {
        Some(node) => (node.address(device.port), format!(" through {}", node.name), Protocol::Tcp),
        None => (device.address.clone(), String::new(), device.protocol),
    };
    let stream = connect(&address);
    let own = stream.iter().filter(|_| gate.is_some()).find_map(|it| it.local_addr().ok());
    if own.is_some_and(|own| plant.grant(own.ip(), &cell.name, &device.name) == Grant::Nothing) {
        return None;
    }
    Some(match stream.and_then(|stream| slowest_answer(stream, protocol, device)) {
        // A write can find the device busy with one other request, and must wait that out.
        Ok(time) => {
            let step = format!("a read{way} keeps it busy for");
            let cure = "writes that wait behind reads may be dropped, so poll it less, or raise \
                        its deadline_ms";
            Finding::timed(&subject, &step, time + device.gap, plant.deadline_of(device), cure)
        }
        Err(error) => {
            let cure = match error.kind() {
                _ if gate.is_some() => "`qgate status` gives the node's own diagnosis",
                ErrorKind::WouldBlock => "check probe_unit, protocol, settle_ms and timeout_ms",
                ErrorKind::InvalidData => "check protocol and probe_unit",
                _ => "check its address, its cable, and that nothing else holds its connections",
            };
            let found = match error.kind() {
                ErrorKind::WouldBlock => format!("no answer in {} ms", device.timeout.as_millis()),
                _ => error.to_string(),
            };
            let detail = format!("reading from {}{way}: {found}; {cure}", device.address);
            Finding::new(Verdict::Fail, &subject, detail)
        }
    })
}

fn slowest_answer(
    mut stream: TcpStream,
    protocol: Protocol,
    device: &Controller,
) -> io::Result<Duration> {
    stream.set_read_timeout(Some(device.timeout))?;
    thread::sleep(device.settle);
    let (unit, pdu) = (device.probe_unit.unwrap_or(UNIT_DEFAULT), &device.probe_pdu());
    let mut slowest = Duration::ZERO;
    for count in 1..=PROBES {
        let transaction = device.fixed_transaction.unwrap_or(count);
        let mut request = Vec::new();
        match protocol {
            Protocol::Tcp => Frame { transaction, unit, pdu }.encode(&mut request),
            Protocol::RtuOverTcp => rtu::Frame { unit, pdu }.encode(&mut request),
        }
        let start = Instant::now();
        stream.write_all(&request)?;
        let reply = read_reply(&mut stream, protocol)?;
        slowest = slowest.max(start.elapsed());
        // Any other exception comes from the device itself, and so is an answer.
        if let Some(exception @ (Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)) =
            Exception::of_reply(&reply)
        {
            return Err(invalid(format!("unit {unit} got {exception}")));
        }
        thread::sleep(device.gap);
    }
    Ok(slowest)
}

/// Returns the reply's PDU.
fn read_reply(stream: &mut TcpStream, protocol: Protocol) -> io::Result<Vec<u8>> {
    let (mut received, mut chunk) = (Vec::new(), [0; 64]);
    loop {
        match stream.read(&mut chunk)? {
            0 => return Err(io::Error::other("it closed the connection")),
            length => received.extend_from_slice(&chunk[..length]),
        }
        let pdu = match protocol {
            Protocol::Tcp => Frame::parse(&received).map_err(invalid)?.map(|reply| reply.pdu),
            Protocol::RtuOverTcp => {
                rtu::Frame::parse_reply(&received).map_err(invalid)?.map(|reply| reply.pdu)
            }
        };
        if let Some(pdu) = pdu {
            return Ok(pdu.to_vec());
        }
    }
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

//! The machine itself: its scheduler, its limits, its ports, its addresses and the fence.

use std::io::ErrorKind;
use std::net::{TcpListener, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use qgate_address::Trouble;
use qgate_config::{Controller, Node, Plant};
use qgate_fence::Mode;
use rustix::process::{Resource, getrlimit};

use crate::finding::{Finding, Verdict};
use crate::network::is_running;

pub(crate) fn examine(plant: &Plant, node: &Node, files_needed: usize) -> Vec<Finding> {
    let controllers: Vec<_> =
        plant.cells_of(&node.name).flat_map(|cell| &cell.controllers).collect();
    let mut findings =
        vec![scheduler(plant.deadline), open_files(files_needed as u64), ports(node, &controllers)];
    // This comes first, since it adds the routes to controllers that share a floating address.
    findings.extend(addresses(plant, node));
    findings.push(fence(plant, node));
    findings.extend((plant.needs_probes(node) && !qgate_address::can_probe()).then(|| {
        let detail = "the node won't start, since it can't date a station's writes; grant \
                      CAP_NET_ADMIN and CAP_NET_RAW, or list the stations in unprobed_hosts";
        Finding::new(Verdict::Fail, "probes", detail)
    }));
    findings
}

/// Nothing, if the node's cells have no addresses of their own.
fn addresses(plant: &Plant, node: &Node) -> Option<Finding> {
    let finding = |verdict, detail: String| Some(Finding::new(verdict, "addresses", detail));
    let states = match qgate_address::check(plant, &node.name) {
        Ok(states) if states.is_empty() => return None,
        Ok(states) => states,
        Err(error) => return finding(Verdict::Fail, error.to_string()),
    };
    let troubles = states.iter().filter_map(|(address, it)| Some((address, it.trouble.as_ref()?)));
    let awaits_cable = |controller: &Controller| {
        let mut own = states.iter().filter(|it| Some(it.0) == controller.floating_address);
        own.any(|(_, it)| it.trouble == Some(Trouble::AwaitsCable))
    };
    // Until a cable is moved or a second node runs, the isolated switch has nobody who could answer.
    let is_alone = |address| {
        let mut cells = plant.cells_of(&node.name).filter(|it| it.source_address == Some(address));
        cells.any(|cell| cell.controllers.iter().all(awaits_cable))
    };
    let mut troubles = troubles.filter(|&(&address, trouble)| match trouble {
        Trouble::AwaitsCable => false,
        Trouble::HearsNothing => !is_alone(address),
        _ => true,
    });
    let Some((address, trouble)) = troubles.next() else {
        if states.iter().any(|(_, it)| it.trouble.is_some()) {
            let detail = "a retrofit is in progress; move each cable once its controller passes";
            return finding(Verdict::Warn, detail.into());
        }
        return finding(Verdict::Pass, format!("this node could hold all {}", states.len()));
    };
    let others = match troubles.count() {
        0 => String::new(),
        count => format!(". {count} more can't be held either"),
    };
    finding(Verdict::Fail, format!("{address} {trouble}{others}"))
}

/// A busy or throttled machine wakes a sleeper late, and does the same to a node.
fn scheduler(deadline: Duration) -> Finding {
    const NAP: Duration = Duration::from_millis(1);
    let lateness = |_| {
        let start = Instant::now();
        thread::sleep(NAP);
        start.elapsed().saturating_sub(NAP)
    };
    let worst = (0..500).map(lateness).max().unwrap_or_default();
    let cure = "move other work off this machine, or lift its CPU quota";
    Finding::timed("scheduler", "the longest stall was", worst, deadline, cure)
}

fn open_files(needed: u64) -> Finding {
    match getrlimit(Resource::Nofile).maximum {
        Some(limit) if limit < needed => {
            let detail = format!("the limit is {limit}; raise `ulimit -Hn` to {needed} or more");
            Finding::new(Verdict::Fail, "open files", detail)
        }
        _ => Finding::new(Verdict::Pass, "open files", format!("the limit covers {needed}")),
    }
}

fn ports(node: &Node, controllers: &[&Controller]) -> Finding {
    if is_running(node) {
        return Finding::new(Verdict::Pass, "ports", "the node is running, and holds them");
    }
    let station_ports = controllers.iter().map(|controller| controller.port);
    for port in [node.peer_port, node.admin_port].into_iter().chain(station_ports) {
        let address = node.listen_address(port);
        let Err(error) = TcpListener::bind(address) else { continue };
        let cure = match error.kind() {
            ErrorKind::AddrInUse => "stop the program that has it, or pick another port",
            ErrorKind::PermissionDenied => "grant CAP_NET_BIND_SERVICE",
            _ => "set `bind` to an address of this machine",
        };
        let detail = format!("can't listen on {address}: {error}; {cure}");
        return Finding::new(Verdict::Fail, "ports", detail);
    }
    let address = node.listen_address(node.peer_port);
    if let Err(error) = UdpSocket::bind(address) {
        let detail = format!(
            "can't use {address} for UDP: {error}; free it, or a lost packet will cost writes"
        );
        return Finding::new(Verdict::Warn, "ports", detail);
    }
    Finding::new(Verdict::Pass, "ports", "all are free")
}

fn fence(plant: &Plant, node: &Node) -> Finding {
    let (verdict, detail) = match qgate_device_io::raise_fence(plant, &node.name) {
        Err(error) => return Finding::new(Verdict::Fail, "fence", error),
        Ok(fence) => match fence.mode() {
            Mode::On => (Verdict::Pass, "it is up on the way to the controllers"),
            Mode::Loopback => (
                Verdict::Pass,
                "every controller is on this machine, so the node may run without it; with CAP_BPF and CAP_NET_ADMIN it would be up",
            ),
            Mode::Off => (Verdict::Warn, "the plant file turns it off; remove that setting"),
            Mode::Broken => (Verdict::Fail, "it was raised and then broke; see the lines above"),
        },
    };
    Finding::new(verdict, "fence", detail)
}

//! Finds a machine that would forward writes to its controllers. A node's blocks stop that, but
//! while it is down only the package's unit puts them back after a boot.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use qgate_config::{Controller, Plant};

use crate::blocks::Blocks;
use crate::kernel::Kernel;
use crate::plan::Plan;
use crate::survey::interfaces;

/// The wait for a name, which only a machine that forwards has.
const NAME_TIME_MAX: Duration = Duration::from_secs(2);

/// Why writes might pass a machine without a record.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ForwardingError {
    #[error(
        "this machine forwards packets from {from} to the controller {controller}, so writes would \
         pass it unlogged after each boot; set {setting} = 0, now and in /etc/sysctl.d"
    )]
    Forwards { from: String, controller: String, setting: String },
    #[error(
        "this machine forwards packets, and can't tell whether to the controller {0}, whose name \
         doesn't resolve; check the name server, or set net.ipv4.ip_forward = 0"
    )]
    Unresolved(String),
    #[error("can't tell whether this machine forwards packets: {0}")]
    Io(#[from] io::Error),
}

/// Checks that this machine, as `node`, forwards nothing to `controllers` without the node's help.
pub fn check_forwarding<'a>(
    plant: &Plant,
    node: &str,
    controllers: impl Iterator<Item = &'a Controller>,
) -> Result<(), ForwardingError> {
    let kernel = Kernel::open()?;
    let all = interfaces(&kernel.netlink)?;
    let (mut of_v4, mut of_v6) = (Vec::new(), Vec::new());
    for interface in all.iter().filter(|_| all.len() > 1) {
        let (name, dotless) = (&interface.name, interface.name.replace('.', "/"));
        if is_on(&format!("ipv4/conf/{name}/forwarding"))? {
            let setting = format!("net.ipv4.ip_forward or net.ipv4.conf.{dotless}.forwarding");
            of_v4.push((interface, setting));
        }
        if is_on("ipv6/conf/all/forwarding")? {
            of_v6.push((interface, "net.ipv6.conf.all.forwarding".to_owned()));
        } else if is_on(&format!("ipv6/conf/{name}/force_forwarding"))? {
            of_v6.push((interface, format!("net.ipv6.conf.{dotless}.force_forwarding")));
        }
    }
    for controller in controllers.filter(|_| !of_v4.is_empty() || !of_v6.is_empty()) {
        let device = qgate_names::within(&controller.address, NAME_TIME_MAX)
            .map_err(|_| ForwardingError::Unresolved(controller.name.clone()))?;
        let (way, inlets) = match device.ip().to_canonical() {
            device if qgate_netlink::stays_on_loopback(device) => continue,
            IpAddr::V4(device) => (kernel.routed_by_others(device), &of_v4),
            device => (kernel.netlink.next_hop(device, 0).map(|it| it.interface), &of_v6),
        };
        // A retrofitted controller has left the stations' network, which is that of the peers.
        let leads_to_peers = |way: u32| {
            let addresses = plant.peers_of(node).map(|it| it.address(it.peer_port));
            let hosts = addresses.filter_map(|it| qgate_names::within(&it, NAME_TIME_MAX).ok());
            hosts.filter_map(|it| kernel.netlink.next_hop(it.ip(), 0)).any(|it| it.interface == way)
        };
        let is_retrofit = controller.floating_address == Some(device.ip());
        let Some(way) = way.filter(|&it| !is_retrofit || !leads_to_peers(it)) else { continue };
        if let Some((from, setting)) = inlets.iter().find(|it| it.0.index != way).cloned() {
            let (from, controller) = (from.name.clone(), controller.name.clone());
            return Err(ForwardingError::Forwards { from, controller, setting });
        }
    }
    Ok(())
}

/// Leaves the blocks on forwarding in the kernel for a node that won't start. Its machine would
/// otherwise forward to the controllers until somebody came.
pub fn block_forwarding(plant: &Plant, node: &str, data: &Path) -> io::Result<()> {
    for controller in plant.cells_of(node).flat_map(|it| &it.controllers) {
        _ = qgate_names::within(&controller.address, NAME_TIME_MAX);
    }
    let mut kernel = Kernel::open()?;
    plant.node(node).into_iter().for_each(|it| kernel.set_node(it));
    let mut blocks = Blocks::saved_in(data, kernel.metric);
    blocks.to.extend(Plan::of(plant, node, &[].into()).controllers);
    blocks.lay()
}

/// An older kernel or one without IPv6 lacks the file, and so does an interface that has just gone.
fn is_on(setting: &str) -> io::Result<bool> {
    match fs::read_to_string(format!("/proc/sys/net/{setting}")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        setting => Ok(setting?.trim() != "0"),
    }
}

//! One machine's part in a plant that spans many.

use std::path::Path;
use std::thread;
use std::time::Duration;

use crate::clock::{MILLISECOND, now_ns};
use crate::cluster::Cluster;
use crate::error::{Error, Result};
use crate::layout::resolve;
use crate::logs::Server;
use crate::report::{Fault, Report};

/// How often a host starts the nodes that someone has stopped or killed, as a service manager would.
const RESTART_NS: u64 = 1000 * MILLISECOND;

/// One machine's part in a run. Every machine is given the same.
pub struct HostRun<'a> {
    /// When the load starts, in nanoseconds since 1970.
    pub start_ns: u64,
    /// A file of faults, which is read after the load if it exists by then.
    pub faults: Option<&'a Path>,
    /// See [`crate::Checker::stations_cut`].
    pub stations_cut: bool,
    /// Whether to check the nodes' logs.
    pub check_logs: bool,
    /// How long the nodes stay, and serve their logs, after the last request for them.
    pub linger: Duration,
}

impl HostRun<'_> {
    /// Starts what belongs on the cluster's host, runs the load, checks the cells whose stations
    /// are here, and passes the report to `done`. Meanwhile it serves the logs to other hosts.
    pub fn run<T>(&self, cluster: &mut Cluster, done: impl FnOnce(&Report) -> T) -> Result<T> {
        let (scenario, setup) = (cluster.scenario.clone(), cluster.setup.clone());
        let has_stations = !scenario.layout.cells_on(setup.host.as_deref()).is_empty();
        if cluster.nodes.is_empty() && !has_stations {
            return Err(Error::Invalid("the scenario has nothing for this host".to_owned()));
        }
        let folders: Vec<_> = cluster.nodes.iter().map(|n| (n.index, n.data.clone())).collect();
        let hosts: Vec<_> =
            folders.iter().map(|(node, _)| &scenario.layout.nodes[*node].host).collect();
        let mut servers = Vec::new();
        for ((_, data), host) in folders.iter().zip(&hosts).filter(|_| self.check_logs) {
            servers.push(Server::listen(host, &setup.qgate, data, &scenario.layout.cells)?);
        }
        // After a power cut the nodes come back, but the load that ran here is lost.
        cluster.nodes_only = now_ns() > self.start_ns;
        cluster.start()?;
        let mut load = cluster.start_load_at(self.start_ns)?;
        let count_packets =
            || hosts.first().map_or([0; 2], |host| packets(host).unwrap_or_default());
        let packets_before = count_packets();
        while now_ns() + 2 * RESTART_NS < load.end_ns {
            load.watch(now_ns() + RESTART_NS, drop)?;
            for node in &mut cluster.nodes {
                if node.was_ended() {
                    node.start()?;
                }
            }
        }
        load.watch(load.end_ns - 50 * MILLISECOND, drop)?;
        let packets_after = count_packets();
        if let Some(path) = self.faults.filter(|path| path.exists()) {
            load.faults = Fault::read_all(path)?;
        }
        (load.stations_cut, load.check_logs) = (self.stations_cut, self.check_logs);
        thread::scope(|scope| {
            for server in &servers {
                scope.spawn(|| server.run(self.linger));
            }
            let mut report = cluster.finish(load)?;
            [report.counts.packets_sent, report.counts.packets_received] =
                [0, 1].map(|way| packets_after[way].saturating_sub(packets_before[way]));
            Ok(done(&report))
        })
    }
}

/// The packets sent and received so far by the interface that has the host's address.
fn packets(host: &str) -> Option<[u64; 2]> {
    let wanted = resolve(host, 0).ok()?.ip();
    let interface = nix::ifaddrs::getifaddrs().ok()?.find(|interface| {
        interface
            .address
            .as_ref()
            .and_then(|a| a.as_sockaddr_in())
            .is_some_and(|a| a.ip() == wanted)
    })?;
    let counters = procfs::net::dev_status().ok()?.remove(&interface.interface_name)?;
    Some([counters.sent_packets, counters.recv_packets])
}

//! A plant's network in namespaces: a host for each node, one for the stations and one for the
//! controllers, all on one switch.

use std::ffi::OsString;

use qgate_netlab::{Host, Paths, Port, Switch};

use super::capture::{Capture, tap};
use super::lab::Strike;
use crate::cluster::{Cluster, Setup};
use crate::error::{Context, Error, Result};
use crate::kind::Kind;
use crate::layout::Hosts;
use crate::records::Sighting;
use crate::spec::Spec;

const NODES_MAX: usize = 99;
const STATIONS: &str = "10.0.0.100";
const CONTROLLERS: &str = "10.0.0.200";
const SWITCH: &str = "10.0.0.250";
/// The cells' own addresses lie in this subnet too.
const PREFIX_LEN: u8 = 16;

/// The namespaces of one plant. They end when this is dropped and their processes are gone.
pub(crate) struct Network {
    switch: Switch,
    nodes: Vec<(Host, Port)>,
    stations: (Host, Port),
    controllers: (Host, Port),
}

impl Cluster {
    /// Like [`Cluster::generate`], but each process will start in a network namespace. This
    /// thread moves to their switch, which reaches them all. It needs root.
    pub fn in_namespaces(spec: Spec, setup: Setup) -> Result<Self> {
        let network = Network::build(&spec)?;
        let nodes = (0..network.nodes.len()).map(node_address).collect();
        let mut cluster =
            Self::generate(spec, Hosts { nodes, load: vec![CONTROLLERS.into()] }, setup)?;
        let enter = |(host, _): &(Host, Port)| -> Vec<OsString> {
            vec!["nsenter".into(), format!("--net={}", host.path()).into()]
        };
        for node in &mut cluster.nodes {
            node.command.splice(..0, enter(&network.nodes[node.index]));
        }
        cluster.station_launcher = enter(&network.stations);
        cluster.controller_launcher = enter(&network.controllers);
        cluster.network = Some(network);
        Ok(cluster)
    }

    /// Like [`Self::start_load`], and notes when each write reaches a node and its controller.
    pub fn start_captured_load(&mut self) -> Result<crate::RunningLoad> {
        let capture = self.capture()?;
        let mut load = self.start_load()?;
        load.capture = Some(capture);
        Ok(load)
    }

    fn capture(&self) -> Result<Capture> {
        let network = self.network.as_ref().expect("only a plant in namespaces is captured");
        let stations = STATIONS.parse().ok();
        let nodes = network.nodes.iter().map(|it| (it, stations, Sighting::AT_NODE));
        let all = nodes.chain([(&network.controllers, None, Sighting::AT_CONTROLLER)]);
        let taps = all.map(|((host, _), sender, place)| host.run(|| Ok((tap(sender)?, place))));
        let taps: std::io::Result<_> = taps.collect();
        Capture::start(taps.or_cannot("capture packets")?, &self.records())
    }
}

impl Network {
    fn build(spec: &Spec) -> Result<Self> {
        let count = 3 * spec.shape.groups.unwrap_or(spec.shape.halls);
        if count > NODES_MAX {
            return Err(Error::Invalid(format!("namespaces have room for {NODES_MAX} nodes")));
        }
        let build = || {
            let mut switch = Switch::new(&format!("{SWITCH}/{PREFIX_LEN}"))?;
            let mut add = |address: &str| switch.add_host(&format!("{address}/{PREFIX_LEN}"));
            let nodes =
                (0..count).map(|node| add(&node_address(node))).collect::<Result<_, _>>()?;
            let (stations, controllers) = (add(STATIONS)?, add(CONTROLLERS)?);
            switch.host().enter()?;
            std::io::Result::Ok(Self { switch, nodes, stations, controllers })
        };
        build().or_cannot("make network namespaces, which needs root, `ip` and `nft`")
    }

    /// Does the part of a fault that is in the network.
    pub(super) fn inflict(&self, strike: &Strike) -> Result<()> {
        let (paths, percent) = (self.paths(strike), strike.loss_percent());
        let result = match strike.kind {
            _ if paths.is_empty() => Ok(()),
            _ if strike.pulls_cable() => self.set_plugged(strike, false),
            kind if kind.stalls() => self.switch.stall(&paths),
            _ => self.switch.cut(&paths, percent),
        };
        result.or_cannot("make a fault in the network")
    }

    pub(super) fn mend(&self, strike: &Strike) -> Result<()> {
        let result = match strike.kind {
            _ if self.paths(strike).is_empty() => Ok(()),
            _ if strike.pulls_cable() => self.set_plugged(strike, true),
            _ => self.switch.heal(),
        };
        result.or_cannot("mend the network")
    }

    fn set_plugged(&self, strike: &Strike, plugged: bool) -> std::io::Result<()> {
        let ports = match strike.kind {
            Kind::FlapControllers => vec![self.controllers.1],
            _ => self.ports(&strike.victims),
        };
        ports.into_iter().try_for_each(|port| self.switch.set_plugged(port, plugged))
    }

    /// The paths that a fault cuts or stalls. Most kinds leave the stations alone, because a node
    /// that is cut off but still gets writes is the harder case.
    fn paths(&self, strike: &Strike) -> Vec<Paths> {
        let (victims, others) = (self.ports(&strike.victims), self.ports(&strike.others));
        let (controllers, everyone) = ([self.controllers.1], self.switch.ports());
        let both_ways = |far: &[Port]| Paths::between(&victims, far).to_vec();
        let one_way = |far: &[Port], way: u8| vec![both_ways(far).swap_remove((way % 2).into())];
        let group = [&others[..], &victims].concat();
        let behind = [&group[..], &controllers].concat();
        match strike.kind {
            Kind::Partition | Kind::CutAndPause | Kind::PowerLoss | Kind::PacketLoss => {
                both_ways(&behind)
            }
            Kind::OneWay => one_way(&behind, strike.variant),
            Kind::CutPeers => both_ways(&group),
            Kind::CutLink => both_ways(&others[..1]),
            Kind::CutControllers => both_ways(&controllers),
            Kind::CutStations | Kind::LongCutStations => both_ways(&[self.stations.1]),
            Kind::Unplug | Kind::Flap => both_ways(everyone),
            Kind::FlapControllers => Paths::between(&controllers, everyone).to_vec(),
            Kind::Deaf => one_way(everyone, 1),
            Kind::StallNode => one_way(everyone, 0),
            Kind::StallPath | Kind::StallAndPause | Kind::StallAndKill => one_way(&controllers, 0),
            Kind::StallControllers => match strike.variant % 3 {
                2 => both_ways(&controllers),
                way => one_way(&controllers, way),
            },
            _ => Vec::new(),
        }
    }

    fn ports(&self, nodes: &[usize]) -> Vec<Port> {
        nodes.iter().map(|&node| self.nodes[node].1).collect()
    }
}

fn node_address(node: usize) -> String {
    format!("10.0.0.{}", node + 1)
}

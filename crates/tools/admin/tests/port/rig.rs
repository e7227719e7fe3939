//! Real admin ports on loopback, in front of backends that the tests script.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use qgate_admin::{
    Author, Backend, BackendError, CellSnapshot, ControllerSnapshot, Declaration, Disk, FenceMode,
    LineState, MoveAnswer, NodeKeys, PeerSnapshot, Server, Snapshot,
};
use qgate_cell::{CellStatus, Counters, Phase};
use qgate_config::keys::{MoveOrder, Placement};
use qgate_config::{Plant, Role, keys};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tempfile::TempDir;

pub(crate) const NODES: [&str; 3] = ["a", "b", "c"];

/// Three nodes that guard the cells `c1` and `c2`.
pub(crate) struct Rig {
    pub(crate) plant: Arc<Plant>,
    pub(crate) backends: [Arc<Script>; 3],
    pub(crate) servers: [Option<Server>; 3],
    pub(crate) folder: TempDir,
}

#[derive(Default)]
pub(crate) struct Script {
    pub(crate) snapshot: Mutex<Snapshot>,
    pub(crate) snapshots_taken: AtomicUsize,
    pub(crate) is_stuck: AtomicBool,
    pub(crate) refuses_cell: Mutex<Option<String>>,
    pub(crate) declared: Mutex<Vec<String>>,
}

impl Rig {
    pub(crate) fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let plant = Arc::new(plant_in(&folder));
        keys::init(&plant).unwrap();
        let backends = NODES.map(|node| {
            Arc::new(Script { snapshot: Mutex::new(healthy(&plant, node)), ..Script::default() })
        });
        let mut rig = Self { plant, backends, servers: [None, None, None], folder };
        (0..3).for_each(|node| rig.restart(node));
        rig
    }

    pub(crate) fn restart(&mut self, node: usize) {
        self.servers[node] = None;
        let keys = NodeKeys::load(&self.plant, NODES[node]).unwrap();
        let server =
            Server::start(self.plant.clone(), NODES[node], keys, self.backends[node].clone());
        self.servers[node] = Some(server.unwrap());
    }

    pub(crate) fn edit(&self, node: usize, edit: impl FnOnce(&mut Snapshot)) {
        edit(&mut self.backends[node].snapshot.lock().unwrap());
    }

    pub(crate) fn key(&self, role: Role) -> String {
        role.load_token(&self.plant).unwrap()
    }

    pub(crate) fn address(&self, node: usize) -> (&str, u16) {
        (&self.plant.nodes[node].host, self.plant.nodes[node].admin_port)
    }

    pub(crate) fn connect(&self, node: usize) -> TcpStream {
        TcpStream::connect(self.address(node)).unwrap()
    }

    pub(crate) fn authority(&self, node: usize) -> String {
        let client = qgate_admin::Client::new(&self.plant).unwrap();
        client.web_authorities().remove(NODES[node]).unwrap().unwrap()
    }

    /// Connects as a browser does that trusts `authority`.
    pub(crate) fn browser(&self, node: usize, authority: &str) -> impl Read + Write + use<> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
        let config = ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        )
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
        let host = self.plant.nodes[node].host.clone().try_into().unwrap();
        StreamOwned::new(ClientConnection::new(config.into(), host).unwrap(), self.connect(node))
    }

    /// Gets a page from the first node with the read-only key.
    pub(crate) fn page(&self, path: &str) -> (u16, String) {
        let browser = self.browser(0, &self.authority(0));
        request(browser, &format!("GET {path}"), &self.key(Role::Read)).unwrap()
    }
}

/// Gives the status and the body. HTTP/1.0 keeps the body free of chunk headers.
pub(crate) fn request(
    mut stream: impl Read + Write,
    line: &str,
    key: &str,
) -> io::Result<(u16, String)> {
    let request = format!("{line} HTTP/1.0\r\nHost: gate\r\nAuthorization: Bearer {key}\r\n\r\n");
    stream.write_all(request.as_bytes())?;
    let mut answer = String::new();
    stream.read_to_string(&mut answer)?;
    let (head, body) = answer.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((head[9..12].parse().unwrap(), body.to_owned()))
}

fn plant_in(folder: &TempDir) -> Plant {
    // Addresses of its own keep the ports free while a test has a server stopped.
    static HOSTS: AtomicUsize = AtomicUsize::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let mut text = String::new();
    for node in NODES {
        let host = format!("127.{}.{low}.{}", high | 0x80, HOSTS.fetch_add(1, Ordering::Relaxed));
        let port = TcpListener::bind((&*host, 0)).unwrap().local_addr().unwrap().port();
        text += &format!("[[node]]\nname = '{node}'\nhost = '{host}'\nbind = '{host}'\n");
        text += &format!("peer_port = 7400\nadmin_port = {port}\n");
    }
    for cell in 1..=2 {
        text += &format!("[[cell]]\nname = 'c{cell}'\nhall = 'h1'\nnodes = {NODES:?}\n");
        text += &format!("[[cell.controller]]\nname = 'oven'\naddress = '127.0.2.{cell}:502'\n");
        text += &format!("port = 600{cell}\n");
    }
    let path = folder.path().join("plant.toml");
    std::fs::write(&path, text).unwrap();
    Plant::load(&path).unwrap()
}

/// A snapshot of `node` in a plant where each cell's first node leads and nothing is wrong.
pub(crate) fn healthy(plant: &Plant, node: &str) -> Snapshot {
    let cells = plant.cells_of(node).map(|cell| CellSnapshot {
        released: false,
        name: cell.name.clone(),
        status: CellStatus {
            behind: Vec::new(),
            level: 7,
            phase: Phase::Active,
            leader: Some(cell.nodes[0].clone()),
            writable: true,
            term: 1,
            committed: 18,
            committed_tag: None,
            len: 18,
            lag: vec![(cell.nodes[1].clone(), 0)],
            silent: Vec::new(),
            lost: None,
            incomplete_disks: Vec::new(),
            waits_on_copies: false,
            restart_wait: None,
            revision: None,
            wanted_revision: None,
            awaits_third_node: false,
            keeps_stalling: false,
            is_distant: false,
            slow_links: Vec::new(),
            unreached: Vec::new(),
            counters: Counters::default(),
        },
        waits: Default::default(),
        flushing_ms: 0,
        signed: 18,
        damage: Vec::new(),
        awaited: Vec::new(),
        is_past_unknown: false,
        has_unread_archive: false,
        addresses: Vec::new(),
        controllers: Vec::from_iter(cell.controllers.iter().map(|controller| ControllerSnapshot {
            name: controller.name.clone(),
            line: if cell.nodes[0] == node { LineState::Up } else { LineState::Idle },
            ..Default::default()
        })),
    });
    let peers = plant.peers_of(node).map(|peer| PeerSnapshot {
        name: peer.name.clone(),
        connected: true,
        ..Default::default()
    });
    Snapshot {
        name: node.to_owned(),
        plant_digest: plant.fingerprint().to_string(),
        edition: qgate_config::Edition {
            plant: qgate_config::Part::new(plant.fingerprint().to_string(), []),
            ..Default::default()
        },
        fence: FenceMode::On,
        disk: Disk { total_bytes: 100, free_bytes: 50, days_left: Some(90.0) },
        peers: peers.collect(),
        cells: cells.collect(),
        ..Default::default()
    }
}

impl Backend for Script {
    fn snapshot(&self) -> Result<Snapshot, BackendError> {
        self.snapshots_taken.fetch_add(1, Ordering::Relaxed);
        if self.is_stuck.load(Ordering::Relaxed) {
            return Err(BackendError::Unavailable);
        }
        Ok(self.snapshot.lock().unwrap().clone())
    }

    fn confirm_level(&self, _: u16, _: qgate_admin::Author) -> Result<(), BackendError> {
        Err(BackendError::Unavailable)
    }

    fn honoured(&self) -> Result<qgate_config::Honoured, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn shelf(&self) -> Result<qgate_config::revision::Shelf, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn newest_revision(&self) -> Option<Arc<qgate_config::revision::Revision>> {
        None
    }

    fn consider(&self, _: qgate_admin::Offer) -> Result<qgate_admin::Taken, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn consult(&self, _: Arc<qgate_config::revision::Revision>) -> Result<(), BackendError> {
        Err(BackendError::Unavailable)
    }

    fn remark(
        &self,
        _: qgate_audit::NewRemark,
        _: String,
    ) -> Result<qgate_chain::Origin, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn note_pruning(
        &self,
        _: qgate_audit::prune::NewStart,
        _: String,
    ) -> Result<qgate_chain::Origin, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn has_committed(&self, _: &str, _: qgate_chain::Origin) -> Result<bool, BackendError> {
        Err(BackendError::Unavailable)
    }

    fn note_refused_sign_ins(&self, _: String) -> Result<(), BackendError> {
        Err(BackendError::Unavailable)
    }

    fn has_heard_of_other_files(&self) -> bool {
        false
    }

    fn declare_lost(&self, word: &Declaration, _: Author) -> Result<(), BackendError> {
        if self.refuses_cell.lock().unwrap().as_ref() == Some(&word.cell) && !word.accept_loss {
            return Err(BackendError::Refused("my disk is old".into()));
        }
        self.declared.lock().unwrap().extend((!word.rehearsal).then(|| word.cell.clone()));
        Ok(())
    }

    fn confirm_revision(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn logged_members(&self, _: &str) -> Result<Option<(Placement, u64)>, BackendError> {
        Ok(None)
    }

    fn consent(&self, _: Vec<String>) -> Result<(), BackendError> {
        Err(BackendError::Unavailable)
    }

    fn accept_loss(&self, cell: &str, _: Author) -> Result<(), BackendError> {
        self.declared.lock().unwrap().push(cell.to_owned());
        Ok(())
    }

    fn move_cell(&self, order: &MoveOrder, _: Author) -> Result<MoveAnswer, BackendError> {
        Ok(MoveAnswer {
            placement: order.placement.clone(),
            logged: None,
            parting: None,
            old_copy: None,
        })
    }

    fn roster(&self) -> Result<qgate_config::keys::Roster, BackendError> {
        Ok(Default::default())
    }

    fn release(&self, _: &qgate_admin::ReleaseOrder, _: Author) -> Result<(), BackendError> {
        Ok(())
    }

    fn audit(&self, route: &str, query: &str, out: &mut dyn Write) -> Result<(), BackendError> {
        let failed = |error: io::Error| BackendError::Failed(error.to_string());
        let name = self.snapshot.lock().unwrap().name.clone();
        match route {
            "export" | "feed" | "heads" => write!(out, "{name} {query}").map_err(failed),
            "long" => out.write_all(&vec![b'x'; 1 << 20]).map_err(failed),
            "torn" => {
                out.write_all(b"half").and(Err(io::Error::other("bad sector"))).map_err(failed)
            }
            "endless" => io::copy(&mut io::repeat(b'\n'), out).map(drop).map_err(failed),
            _ => Err(BackendError::Refused("no such route".into())),
        }
    }
}

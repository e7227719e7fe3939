//! Everything that the admin port derives from the plant file and the key folder.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use qgate_config::keys::Roster;
use qgate_config::revision::RevisionId;
use qgate_config::{AccessKeys, Cell, Fingerprint, KeyError, Node, NodeSecret, Plant, Tls};
use rustls::ServerConfig;

use crate::client::{Credential, Dialer};
use crate::tls::{alpn, web_server};

pub(super) struct Identity {
    pub(super) plant: Arc<Plant>,
    /// The cells that have left the plant file.
    pub(super) removed: Arc<[Cell]>,
    fingerprint: OnceLock<Fingerprint>,
    /// The one that the plant comes from.
    pub(super) revision: Option<RevisionId>,
    pub(super) node: Node,
    pub(super) access: AccessKeys,
    pub(super) tls: Tls,
    pub(super) for_commands: Arc<ServerConfig>,
    pub(super) for_nodes: Arc<ServerConfig>,
    pub(super) for_web: Arc<ServerConfig>,
    /// The certificate that browsers and Prometheus must trust, as PEM.
    pub(super) web_authority: String,
    /// Reaches the other nodes, on behalf of this one's console.
    pub(super) dialer: Dialer,
}

/// A node's own keys, and those that it accepts.
#[derive(Clone)]
pub struct NodeKeys {
    /// For connections to other nodes and from them.
    pub tls: Tls,
    /// What it signs with.
    pub secret: NodeSecret,
    /// The hashes of the tokens.
    pub access: AccessKeys,
    /// The one that the node runs with them.
    pub revision: Option<RevisionId>,
}

impl NodeKeys {
    /// Reads them from the key folder.
    pub fn load(plant: &Plant, node: &str) -> Result<Self, KeyError> {
        let (tls, secret) = (Tls::load(plant, node)?, NodeSecret::load(plant, node)?);
        Ok(Self { tls, secret, access: AccessKeys::load(plant)?, revision: None })
    }
}

impl Identity {
    /// Only a console needs it, and for a large plant it would hold up each revision.
    pub(super) fn fingerprint(&self) -> Fingerprint {
        *self.fingerprint.get_or_init(|| self.plant.fingerprint())
    }

    pub(super) fn new(plant: Arc<Plant>, name: &str, keys: NodeKeys) -> Result<Self, StartError> {
        let node = plant.named_node(name).map_err(KeyError::from)?.clone();
        let NodeKeys { tls, secret, access, revision } = keys;
        let tls = tls.with_itself(name);
        // Without it, a reader with limits is refused the removed cells.
        let roster = Roster::load(&plant.keys).ok().flatten().unwrap_or_default();
        let (web, web_authority) = web_server(&node, &secret)?;
        let speaking = |mut config: ServerConfig, protocol: &[u8]| {
            config.alpn_protocols = vec![protocol.to_vec()];
            Arc::new(config)
        };
        Ok(Self {
            access,
            removed: roster.removed_cells(&plant).into(),
            for_commands: speaking(tls.anonymous_server_config(), alpn::COMMAND),
            for_nodes: speaking((*tls.server_config()).clone(), alpn::NODE),
            for_web: speaking(web, alpn::WEB),
            web_authority,
            dialer: Dialer::new(plant.clone(), Credential::Node(tls.clone())),
            tls,
            fingerprint: OnceLock::new(),
            revision,
            node,
            plant,
        })
    }
}

/// Why the admin port can't start, or take up a new plant file.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A key file can't be used.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The node's host can't be put in a certificate.
    #[error("can't make the web certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    /// The port is taken, or the machine is out of threads or files.
    #[error("can't open the admin port on {0}: {1}")]
    Open(SocketAddr, io::Error),
}

//! Why a node doesn't start, stops early, or refuses a reload.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

/// Why a node doesn't start, stops early, or refuses a reload.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Error {
    #[error(transparent)]
    Plant(#[from] qgate_config::PlantError),
    #[error(transparent)]
    Rules(#[from] qgate_config::RulesError),
    #[error(transparent)]
    Keys(#[from] qgate_config::KeyError),
    #[error(transparent)]
    Certificates(#[from] qgate_config::CertificateFileError),
    #[error(transparent)]
    Fence(#[from] qgate_fence::Error),
    #[error(transparent)]
    Forwarding(#[from] qgate_address::ForwardingError),

    #[error(transparent)]
    Admin(#[from] qgate_admin::StartError),
    #[error(transparent)]
    Store(#[from] qgate_store::Error),
    #[error("this node's disk has failed, so it stops and leaves its cells to its peers: {0}")]
    DiskFailed(Arc<qgate_store::Error>),
    #[error("the plant file has no node named `{0}`")]
    UnknownNode(String),
    #[error("can't listen on {address} for {what}: {cause}{}", listen_cure(cause))]
    Listen { address: SocketAddr, what: String, cause: io::Error },
    #[error(transparent)]
    Passing(#[from] qgate_pass::ListenError),
    #[error("with `bind` at {bind}, nobody would reach the node at its `host`, {host}")]
    BindsElsewhere { bind: std::net::IpAddr, host: std::net::IpAddr },
    #[error("{0} {1}")]
    Address(std::net::Ipv4Addr, qgate_address::Trouble),
    #[error(
        "without CAP_NET_ADMIN and CAP_NET_RAW, this node can't tell how old a write from another \
         machine is, and would drop it. Grant both, or run as root. To let such writes run however \
         old they are, list their hosts at the top of the plant file, like unprobed_hosts = \
         [\"10.0.3.0/24\"]"
    )]
    CannotProbe,
    #[error("two controllers would both take their stations at {0}; give one another port")]
    SharedPort(SocketAddr),
    #[error("a change to {0} takes effect only with a restart")]
    NeedsRestart(&'static str),
    #[error(transparent)]
    Roster(#[from] qgate_config::keys::RosterError),
    #[error(
        "{signer} has signed the chain of cell {cell}, but the plant file leaves it out; start the \
         node on the plant file that it last ran"
    )]
    SignerMissing { cell: String, signer: String },
    #[error(
        "this node still runs at {0}, its former address, or something there takes connections \
         and doesn't answer; stop it there first"
    )]
    RunsElsewhere(qgate_config::Address),
    #[error(transparent)]
    Revision(#[from] qgate_config::revision::RevisionError),
    #[error(
        "the plant changes only by signed revisions, and the files on this machine are not those of \
         revision {0} or a later one; use `qgate apply`"
    )]
    Unsigned(qgate_config::revision::RevisionId),
    #[error(
        "revision {id}, the newest that this node can read, is too old for it, so give the node a \
         new bundle; in that revision, {cause}"
    )]
    Behind { id: qgate_config::revision::RevisionId, cause: qgate_config::KeyError },
    #[error(
        "{0}; it held the revocations of a revision that this node couldn't run, so delete it, \
         start the node, and run `qgate apply` again"
    )]
    RevocationsLost(qgate_config::revision::RevisionError),
    #[error("the key folder now belongs to another plant")]
    OtherPlant,
    #[error("the node needs {needed} open files but may have {limit}; raise its hard limit")]
    OpenFiles { needed: usize, limit: usize },
    #[error("the node was stopped before it had finished closing its data folder; nothing is lost")]
    Interrupted,
    #[error("the system refused a thread, timer or socket: {0}")]
    System(io::Error),
}

impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        Self::System(cause)
    }
}

fn listen_cure(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "; is the node running already?",
        io::ErrorKind::AddrNotAvailable => "; `bind` must be an address of this machine",
        io::ErrorKind::PermissionDenied => "; ports below 1024 need CAP_NET_BIND_SERVICE",
        _ => "",
    }
}

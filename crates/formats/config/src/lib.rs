//! What every node of a plant is given: the [`Plant`] file, its [`keys`], and [`Tls`] made of them.

#![forbid(unsafe_code)]

mod advice;
mod canonical;
mod check;
mod defaults;
mod differences;
mod edit;
mod edition;
mod entrance;
mod file;
pub mod import;
mod interlocks;
pub mod keys;
pub mod limits;
mod passing;
mod pedigree;
mod plant;
pub mod revision;
mod rules;
mod sources;
mod station_tls;
mod stations;
mod tls;
mod values;

pub use canonical::Fingerprint;
pub use check::is_name;
pub use defaults::Defaults;
pub use edit::{Change, PlantFiles};
pub use edition::{Edition, Honoured, Part, Revoked};
pub use entrance::Entrance;
pub use file::PlantError;
pub use interlocks::{Interlock, Interlocks, Needs};
pub use keys::{AccessKeys, KeyError, NodeSecret, PlantId, PublicKey, PublicKeys, Role};
pub use passing::{Pass, Port, Reach};
pub use pedigree::Pedigrees;
pub use plant::{
    AfterException5, Cell, Controller, FLOATING_PORT, FencePolicy, MatchReplies, NAME_LEN_MAX,
    Node, OnDrop, OnFailover, Plant, Protocol, RuleMode, UnknownNode, default_loops,
};
pub use qgate_chain::Transport;
use qgate_text as text;
pub use qgate_text::{read_limited, sheet};
pub use rules::{
    Attempt, CellRules, Draft, Grant, READER_NOTE_INTERVAL, Refusal, Rule, Rules, RulesError,
    Ruling, Trial,
};
pub use station_tls::{
    CertificateFileError, NodeCertificate, StationCertificate, StationTls, StationTrust,
};
pub use stations::{Caller, Commanders, Station, Subnet};
pub use tls::Tls;
pub use values::Address;

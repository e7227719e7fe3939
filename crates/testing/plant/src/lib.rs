//! A simulated plant: stations and controllers that load a gate, and a checker of its promises.
//!
//! A [`Spec`] generates a [`Scenario`]. [`Stations`] and [`Controllers`] play it and record what
//! they see, and the [`Checker`] turns their records and the nodes' logs into a [`Report`]. A
//! [`Cluster`] runs all of that as processes, and a `Campaign` makes them fail. Campaigns and
//! namespaces are in the `lab` feature, which the packaged program leaves out.
//!
//! The nodes are driven only through their command line, so the checker shares none of their
//! logic beyond the framing of Modbus.

mod check;
mod clients;
mod clock;
mod cluster;
mod controllers;
mod demo;
mod error;
#[cfg(feature = "lab")]
mod faults;
mod host;
mod kind;
mod layout;
mod logs;
mod poller;
mod process;
mod records;
mod report;
mod scenario;
mod spec;
mod stations;
mod sys;
mod traffic;

pub use check::{Checker, Finding, LogSource, Rule};
pub use clock::{catch_interrupts, now_ns};
pub use cluster::{
    CellStatus, Cluster, Gate, NodeProcess, NodeStatus, RunningLoad, Setup, Status, temporary_dir,
};
pub use controllers::Controllers;
pub use demo::demo;
pub use error::{Error, Result};
#[cfg(feature = "lab")]
pub use faults::{Aim, Campaign, Event, serve_drive};
pub use host::HostRun;
pub use kind::Kind;
pub use layout::{Cell, Controller, Hosts, Layout, Node};
pub use report::{
    CellFigures, Counts, Distribution, Fault, FaultCost, FaultScore, Harm, LateWrites, Loss,
    MedianAndWorst, Report, Second, Times, Usage,
};
pub use rustix::process::Signal;
pub use scenario::Scenario;
pub use spec::{
    Addresses, Between, Blocks, Clients, Devices, Load, Preset, Shape, Spec, Spread, Surge,
    WhenFull,
};
pub use stations::{Progress, Stations};

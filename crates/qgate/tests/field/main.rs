//! The program as a plant meets it: real processes, other people's Modbus software, an operator's
//! changes, and the installed package.

mod access;
mod addresses;
mod changes;
mod clients;
mod commands;
mod frames;
mod handover;
mod health;
mod keeping;
mod limits;
mod losses;
mod names;
mod networks;
mod package;
mod passing;
mod peer_links;
mod recorder;
mod rig;
mod rollout;
mod routes;
mod rules;
mod spreading;
mod station;
mod swaps;
mod tls;
mod udp;
mod unfit;

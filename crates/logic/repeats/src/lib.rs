//! Which writes repeat earlier ones, as a function of a cell's log.
//!
//! Writes that ask the same of the same device, from the same host, are attempts at one command.
//! A node's [`Commands`] indexes the recent attempts, and gives a leader its [`Verdict`] on each
//! write. For the readers of the log, a [`Series`] says which is a retry. None of that depends on
//! anyone having noticed a fault. `journal/repeats-from-the-chain.md` has the reasons.

#![forbid(unsafe_code)]

mod ages;
mod index;
mod judge;
mod refusals;
mod series;

pub use ages::Ages;
pub use index::{Commands, LoggedRecord};
pub use judge::{Candidate, Cell, Policy, Verdict};
pub use refusals::latest_instant;
pub use series::{Command, RETRY_WINDOW, Series};

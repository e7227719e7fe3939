//! Which writes repeat earlier ones, as a function of a cell's log.
//!
//! Writes that ask the same of the same device, from the same host, are attempts at one
//! [`Command`]. Their [`Series`] says which is a retry, for the readers of the log and for
//! [`Commands`], which also judges whether a repeat may run. Neither depends on anyone having
//! noticed a fault. `journal/repeats-from-the-chain.md` has the reasons.

#![forbid(unsafe_code)]

mod judge;
mod series;

pub use judge::{Commands, Policy, Verdict};
pub use series::{Command, RETRY_WINDOW, Series};

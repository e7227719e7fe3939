//! Which writes repeat earlier ones, as a function of a cell's log.
//!
//! Writes that ask the same of the same device, from the same host, are attempts at one
//! [`Command`]. Their [`Series`] says which is a retry, for the readers of the log. A leader's
//! [`Commands`] judges whether a repeat may run, with the help of the recent [`Runs`]. None of that
//! depends on anyone having noticed a fault. `journal/repeats-from-the-chain.md` has the reasons.

#![forbid(unsafe_code)]

mod ages;
mod judge;
mod runs;
mod series;
mod tries;

pub use ages::Ages;
pub use judge::{Commands, Policy, Verdict, Witnesses};
pub use runs::{Kept, Run, Runs};
pub use series::{Command, RETRY_WINDOW, Series};
pub use tries::{Tries, Try};

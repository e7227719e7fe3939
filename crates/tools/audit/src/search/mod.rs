//! Finds records, and works out what the rest of the chain says about each write.
//!
//! A [`Searcher`] turns a [`Request`] into a stream of [`Item`]s. [`Local`] reads a folder, an
//! archive or an export. [`Remote`] shares the cells out among their nodes, each of which runs a
//! [`Local`] search. Printing is left to [`log`](crate::log) and [`feed`](crate::feed).

mod changes;
mod earlier;
mod holes;
mod item;
mod local;
mod merge;
mod misdating;
mod outcomes;
mod pages;
mod parts;
mod pass;
mod remote;
mod request;
mod retries;
mod room;
mod running;
mod scan;
mod shapes;
mod sieve;
mod slices;
mod standing;
mod tally;
mod timeline;
mod twins;
mod unanswered;
mod unsigned;
mod values;

pub(crate) use changes::is_repeat;
pub(crate) use holes::{REMINDER_GAP_MAX, is_still_released, releases_from};
pub use item::{Entry, Gap, Item, Late, Position, Resolution};
pub use local::Local;
pub(crate) use local::{damage, excerpt_of, reaches_archive};
pub(crate) use outcomes::{Resolved, Resolver};
pub use remote::Remote;
pub use request::{Addresses, Bounds, Fate, Filter, Kinds, Reason, Request, TagPlace};
pub(crate) use room::{Budget, Room, is_no_room, no_room};
pub use running::RunningTallies;
pub(crate) use scan::{extent, first_try, holes_in, holes_noted, open_at};
pub(crate) use standing::Standing;
pub use standing::{Account, Nodes, Replica};
pub use tally::{Tallies, Tally};
pub use timeline::{InForce, Timeline};
pub(crate) use unanswered::Unanswered;
pub(crate) use values::{Values, ends_old_values, outdates_writes, span_of};

use crate::error::Error;

/// The answer to a [`Request`]. Each cell's entries are in chain order, and the cells are
/// interleaved by time. An error ends the items of the cells that it is about, and no others.
pub type Items = Box<dyn Iterator<Item = Result<Item, Error>> + Send>;

/// Something that can search chains.
pub trait Searcher {
    /// The cells that a search of everything covers.
    fn cells(&self) -> Vec<String>;

    /// The proper spelling of a cell's name that a user gave, or an error if there is no such cell.
    fn named_cell(&self, name: &str) -> Result<String, Error>;

    /// The cells that the last search has shown to exist, though [`cells`](Self::cells) lacks them.
    fn unknown_cells(&mut self) -> Vec<String> {
        Vec::new()
    }

    /// Whether the work on its items may be spread over this machine's cores.
    fn uses_all_cores(&self) -> bool {
        false
    }

    /// Searches the chains as they are now.
    fn search(&mut self, request: &Request) -> Result<Items, Error>;
}

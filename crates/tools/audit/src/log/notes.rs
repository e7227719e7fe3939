//! Says what an answer may lack, once for all the cells that it concerns.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::{fmt, io};

use serde::Serialize;

use super::text::{Utc, csv_row, spreadsheet_text};
use crate::error::{Error, abridged};
use crate::jsonl;
use crate::search::Gap;

// What is said of some writes that a search can neither match nor rule out.
const UNKNOWN_EFFECT: &str = "used a function that doesn't say which addresses it changes. To see \
    such writes, search without an address";
const FORMER_CONTROLLER: &str = "went to a controller under a name that the plant file no longer \
    has. If this one was renamed, search for its former name too";
const REMOVED: &str = "the cell has left the plant, and the nodes that are left lack its records, or \
    can't confirm the last ones. Search its former nodes' folders or the archive. If it never ran, \
    run `qgate init --forget` with its name";
const ADDED: &str = "a revision that this search didn't know has added the cell, so it wasn't \
    searched. Search again with a current plant file, or on a node that runs that revision";
const CONTESTED: &str = "a node has halted because its chain contradicts its peers', and no quorum \
    says which is the cell's. These records may be of an abandoned chain, or lack the newest";
const BROADCAST: &str = "went to another unit id or controller name, which may reach this device too. \
    To see such writes, search by address alone. If the unit ids are separate devices, give the \
    controller `gateway = true`, and if its host's ports are, `separate_device = true`";
const UNNAMED: &str = "can't be told by a station's name, since the host had another name or none \
    at that time, or the log had no room for all. To see such writes, search by address";
const NO_QUORUM: &str = "the node that answered is not part of a quorum, or none could confirm it. Its \
    newest records may be missing, or all if its disk is new, and writes that are refused now are \
    logged once there is a quorum";
const UNANSWERED: &str = "no node answered to the end, so any of its records may be missing. Its nodes \
    are down or their copies are damaged, and a search of that cell alone says which. Search again \
    once they are back";
const FORGOTTEN: &str = "addresses that were last written before this copy's first record are missing. \
    To find them, read a whole copy with its archive";
const UNREADABLE: &str = "the archive is damaged, as `qgate verify` will show, so nothing was sent of \
    the records from";
const DAMAGED: &str = "damage in this copy may hide that a controller was not guarded, or that records \
    of this time were lost. Run `qgate verify`, and read another node's copy";
const OLD_VALUES: &str = "some old values are unknown, since earlier records are archived, damaged or \
    not in this copy. To find them, search a whole copy with its archive";
const BEHIND: &str = "these copies lack the newest committed records. Read another node's";
const EXTRAS: &str = "nobody has signed the tags and old values in this export, so they are ignored. For \
    tags, add --tags or --plant";
const PASSED: &str = "connections in other protocols were passed during this time, and the log doesn't \
    show what they changed. The events `opened` and `closed` say when, and to which controller";
const TAKEN_OVER: &str = "a node had read writes in this time when it lost their connections to \
    another. Those that have no record of their own never ran. The events `taken_over` quote them";
const CROWDED: &str = "a controller has had writes to more addresses than a state has room for, and \
    those that came last are missing. Search for them with `qgate log`";
const CLOCKS: &str = "the nodes' clocks showed this time more than once, so all that changed in between \
    is uncertain. To choose a place in the chain, use --before";
const LOST: &str = "the cell accepted a loss of records, so writes of this time may be \
    missing. Its events say when";
const MISDATED: &str = "two nodes' clocks differed in some of this time, so its writes may be \
    dated outside it. Widen the search by the difference, which the event `clock_step` gives";
const BREAK: &str = "no two nodes ran through some of this time, so the log can't show that the \
    controllers had no other writes. The event `term` says when each such break ended";
const RELEASED: &str = "the cell was released for some of this time, so writes may have passed \
    the gate unlogged. Its events say when, once it has a quorum";
const EXPORTED: &str = "an export can't show that the cell was never released in its time, and that no \
    loss or passed connection reached into it, beyond what two nodes knew if they sealed it. Ask the \
    nodes or the archive for that";
const UNGUARDED: &str = "a controller was not guarded for some of this time, or may not have been, \
    so it may have had other writes. Its events or a report say which, and when";
const RENAMED: &str = "the controllers changed during this time, so a name may stand for two \
    devices, or a device have two names. The event `layout` says when";
const UNTAGGED: &str = "came at a time whose list of tags isn't known to have had this one. To search \
    such writes, give an address, or a list with --tags";
const TAGS_MISSING: &str = "some records came under a revision whose tags can't be had, so they show \
    plain numbers. Give a list with --tags";

/// A reason why the printed lines may not be the whole answer.
#[derive(Clone, Debug, Serialize)]
pub struct Note {
    /// The reason, with the counts and times of all the cells together.
    #[serde(flatten)]
    pub gap: Gap,
    /// The cells that it concerns.
    pub cells: BTreeSet<String>,
}

impl Note {
    /// A note on one cell.
    pub(crate) fn new(cell: &str, gap: Gap) -> Self {
        Self { gap, cells: [cell.to_owned()].into() }
    }

    /// The error for a caller who wants a whole answer or none.
    pub(crate) fn refusal(&self) -> Error {
        let cure = match self.gap {
            Gap::Archived { .. } => "Use the archive for those, or start at a later time",
            Gap::Pruned { .. } => "Start at a later time, or add partial=true",
            _ => "Add partial=true to get the rest with such notes",
        };
        Error::Refused(format!("{self}. {cure}"))
    }

    /// Writes it as a line among others of JSON.
    pub(crate) fn write_json(&self, out: &mut dyn io::Write) -> io::Result<()> {
        #[derive(Serialize)]
        struct NoteLine<'a> {
            note: String,
            #[serde(flatten)]
            fields: &'a Note,
        }
        jsonl::write(out, &NoteLine { note: self.to_string(), fields: self })
    }

    /// Writes it as a row of one field.
    pub(crate) fn write_csv(&self, out: &mut dyn io::Write) -> io::Result<()> {
        let mut row = Vec::new();
        csv_row(&mut row, &[spreadsheet_text(&format!("Note: {self:#}"))])?;
        out.write_all(&row)
    }

    /// Takes in another cell's gap, if that is of the same kind.
    pub(crate) fn absorb(&mut self, cell: &str, gap: Gap) -> bool {
        match (&mut self.gap, gap) {
            (Gap::Counted { count, from, until }, Gap::Counted { count: n, from: a, until: b }) => {
                (*count, *from, *until) = (count.saturating_add(n), a.min(*from), b.max(*until));
            }
            (Gap::Excerpt { from, until }, Gap::Excerpt { from: a, until: b }) => {
                (*from, *until) = (a.max(*from), b.min(*until));
            }
            (Gap::UnknownEffect { count }, Gap::UnknownEffect { count: more })
            | (Gap::FormerController { count }, Gap::FormerController { count: more })
            | (Gap::Broadcast { count }, Gap::Broadcast { count: more })
            | (Gap::Untagged { count }, Gap::Untagged { count: more })
            | (Gap::Unnamed { count }, Gap::Unnamed { count: more }) => *count += more,
            (own, other) if discriminant(own) == discriminant(&other) => {}
            _ => return false,
        }
        self.cells.insert(cell.to_owned());
        true
    }

    /// Whether it is due before the first line. The others are complete only once the search is.
    pub(super) fn comes_first(&self) -> bool {
        matches!(
            self.gap,
            Gap::Archived { .. } | Gap::Pruned { .. } | Gap::Excerpt { .. } | Gap::Untimed
        )
    }
}

/// The alternate form names every cell.
impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match f.alternate() {
            true => write!(f, "{}: ", Vec::from_iter(self.cells.iter().cloned()).join(", ")),
            false => write!(f, "{}: ", abridged(&self.cells)),
        }?;
        let writes = |count| format!("{count} {}", if count == 1 { "write" } else { "writes" });
        match self.gap {
            Gap::Archived { archived_before } if self.cells.len() == 1 => {
                write!(f, "the records before {archived_before} are archived, and weren't searched")
            }
            Gap::Archived { .. } => write!(f, "older records are archived, and weren't searched"),
            Gap::Pruned { pruned_before } if self.cells.len() == 1 => {
                write!(f, "the records before {pruned_before} were pruned from the archive")
            }
            Gap::Pruned { .. } => write!(f, "older records were pruned from the archive"),
            Gap::Unreadable { from, before } => write!(f, "{UNREADABLE} {from} to before {before}"),
            Gap::Damaged { from } if self.cells.len() == 1 => {
                write!(f, "{DAMAGED}. The damage is near record {from}")
            }
            Gap::Damaged { .. } => f.write_str(DAMAGED),
            Gap::Counted { count, from, until } => write!(
                f,
                "the gate refused {} more between {} and {}, and only counted them. None was \
                 forwarded, and the log can't tell who sent them or to what",
                writes(count),
                Utc(from),
                Utc(until)
            ),
            Gap::UnknownEffect { count } => write!(f, "{} {UNKNOWN_EFFECT}", writes(count)),
            Gap::FormerController { count } => write!(f, "{} {FORMER_CONTROLLER}", writes(count)),
            Gap::Broadcast { count } => write!(f, "{} {BROADCAST}", writes(count)),
            Gap::Unnamed { count } => write!(f, "{} {UNNAMED}", writes(count)),
            Gap::Untagged { count } => write!(f, "{} {UNTAGGED}", writes(count)),
            Gap::TagsMissing => f.write_str(TAGS_MISSING),
            Gap::StatedRevision { revision } => write!(
                f,
                "the first lines have the tags of revision {revision}, on the export's own word, which \
                 nobody has signed"
            ),
            Gap::Unguarded => f.write_str(UNGUARDED),
            Gap::Renamed => f.write_str(RENAMED),
            Gap::Unsigned { from } if self.cells.len() == 1 => write!(
                f,
                "in this copy, two nodes haven't signed the records from {from} on yet, or what \
                 became of their writes"
            ),
            Gap::Outside { count } => write!(
                f,
                "the export has {count} more outside the range that it was made for. To search \
                 those too, give a wider --from and --to"
            ),
            Gap::Extras => f.write_str(EXTRAS),
            Gap::Unsigned { .. } => {
                write!(f, "in these copies, two nodes haven't signed the newest records yet")
            }
            Gap::Future { from } => write!(
                f,
                "the search begins at {}, which is still to come. For an earlier day, give its date",
                Utc(from)
            ),
            Gap::Excerpt { from, until } => {
                write!(f, "this copy covers only the time from {} to {}", Utc(from), Utc(until))
            }
            Gap::Ends { until } => write!(
                f,
                "this folder covers only the time up to {}. For a later time, ask the nodes",
                Utc(until)
            ),
            Gap::Exported => f.write_str(EXPORTED),
            Gap::Untimed => write!(f, "this copy is a part that covers no time for certain"),
            Gap::Numbering { register, on_wire } => write!(
                f,
                "addresses count from 0, as on the wire. If {register} is from a manual that calls \
                 the first holding register 40001, search for {on_wire}"
            ),
            Gap::OldValues { .. } => f.write_str(OLD_VALUES),
            Gap::Forgotten { .. } => f.write_str(FORGOTTEN),
            Gap::Passed => f.write_str(PASSED),
            Gap::TakenOver => f.write_str(TAKEN_OVER),
            Gap::Crowded => f.write_str(CROWDED),
            Gap::Clocks { from, until } if self.cells.len() == 1 => {
                write!(f, "{CLOCKS}. It lies from record {from} to record {until}")
            }
            Gap::Clocks { .. } => f.write_str(CLOCKS),
            Gap::NoQuorum => f.write_str(NO_QUORUM),
            Gap::Contested => f.write_str(CONTESTED),
            Gap::Behind { held, owed } if self.cells.len() == 1 => write!(
                f,
                "this copy has only {held} of {owed} committed records, so the newest are missing. \
                 Read another node's"
            ),
            Gap::Behind { .. } => f.write_str(BEHIND),
            Gap::Removed => f.write_str(REMOVED),
            Gap::Added => f.write_str(ADDED),
            Gap::Misdated => f.write_str(MISDATED),
            Gap::Break => f.write_str(BREAK),
            Gap::Lost => f.write_str(LOST),
            Gap::Released => f.write_str(RELEASED),
            Gap::Unanswered => f.write_str(UNANSWERED),
            Gap::Diverged => write!(f, "the chain is no longer the one that was read before"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_full_form_of_a_note_names_every_cell() {
        let note = Note { gap: Gap::Unanswered, cells: (1..=9).map(|n| format!("c{n}")).collect() };
        assert!(note.to_string().starts_with("c1, c2, c3, c4, c5, c6 and 3 more: "));
        assert!(format!("{note:#}").starts_with("c1, c2, c3, c4, c5, c6, c7, c8, c9: "));
    }
}

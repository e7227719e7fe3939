//! Whether a controller was out of the plant file for some of a search's time, and has returned.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Mutex;

use qgate_chain::WallTime;
use qgate_config::Controller;
use qgate_config::revision::RevisionId;

use super::timeline::{InForce, Timeline};
use crate::chain::Chain;
use crate::error::Error;
use crate::revisions::StoredRevisions;

/// The hashes of each controller's name and address, which are small enough to keep.
type List = Vec<[u64; 2]>;

/// By revision and cell.
static LISTS: Mutex<BTreeMap<RevisionId, HashMap<String, List>>> = Mutex::new(BTreeMap::new());

/// No record before `records` is in `times`.
pub(super) fn has_one(
    stored: &StoredRevisions,
    chain: &Chain,
    records: Range<u64>,
    times: &Range<WallTime>,
) -> Result<bool, Error> {
    let revisions = |records| {
        Vec::from_iter(Timeline::of(chain, records).iter().filter_map(|(from, it)| match it {
            InForce::Revision(id) => Some((from, id)),
            _ => None,
        }))
    };
    let time_at = |index: u64| {
        let mut time = None;
        chain.skim(index..index + 1, |_, record| time = record.time()).map(|()| time)
    };
    let later = revisions(records.start..u64::MAX);
    for (&(from, id), &(until, _)) in later.iter().zip(later.iter().skip(1)) {
        if from >= records.end || from > records.start && time_at(from)? >= Some(times.end) {
            break;
        }
        if time_at(until)? <= Some(times.start) {
            continue;
        }
        let list = |id| list_in(stored, id, chain.cell());
        let Some((own, mut lacking)) = list(id)?.zip(list(later[later.len() - 1].1)?) else {
            continue;
        };
        lacking.retain(|it| !has(&own, it));
        // One that was added later had never left.
        for (_, id) in revisions(0..if lacking.is_empty() { 0 } else { from }).into_iter().rev() {
            if list(id)?.is_some_and(|earlier| lacking.iter().any(|it| has(&earlier, it))) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn has(list: &List, [name, address]: &[u64; 2]) -> bool {
    list.iter().any(|it| it[0] == *name || it[1] == *address)
}

/// A cell's controllers in a revision, if that is at hand.
fn list_in(stored: &StoredRevisions, id: RevisionId, cell: &str) -> Result<Option<List>, Error> {
    let lists = || LISTS.lock().expect("no holder panics");
    let own = |cells: &HashMap<String, List>| Some(cells.get(cell).cloned().unwrap_or_default());
    if let Some(cells) = lists().get(&id) {
        return Ok(own(cells));
    }
    let Some(plant) = stored.read(id)?.and_then(|it| it.plant().ok()) else { return Ok(None) };
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let hashes =
        |it: &Controller| [hasher.hash_one(&it.name), hasher.hash_one(it.address.canonical())];
    let cells = plant.cells.iter();
    let cells = cells.map(|it| (it.name.clone(), it.controllers.iter().map(hashes).collect()));
    let cells = cells.collect();
    Ok(own(lists().entry(id).or_insert(cells)))
}

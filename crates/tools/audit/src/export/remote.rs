//! An export that a node makes for a command.

use std::io::Write;
use std::path::Path;
use std::time::Instant;

use qgate_config::{Plant, PublicKeys};

use super::{Manifest, SEALED_FORMATS, extent, lines, with_outcomes, write_records};
use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::Owed;
use crate::jsonl;
use crate::log::{Note, Query, Window};
use crate::revisions::keys_since;
use crate::search::{Gap, Remote, Standing, reaches_archive};
use crate::signers::{SIGNATURES_WAIT, Signers};
use crate::source::Source;
use crate::verify::{self, Report};

/// What [`fetch`] wrote.
#[derive(Debug)]
pub struct Fetched {
    /// Its check against the plant's keys.
    pub report: Report,
    /// How many of the window's records were left out because two nodes haven't signed them yet.
    pub unsigned: u64,
    /// Why the window may have still more records, or the controllers further writes.
    pub notes: Vec<Note>,
    /// If two nodes haven't signed its first line, each one's reason.
    pub unsealed: Vec<String>,
}

/// Has one of the cell's nodes make the export, and checks it against the plant's keys
/// as it goes to `out`. Once some of it has, no other node is asked.
pub fn fetch(
    remote: &Remote,
    plant: &Plant,
    cell: &str,
    window: &Window,
    out: &mut dyn Write,
) -> Result<Fetched, Error> {
    window.check()?;
    let keys = PublicKeys::load(plant)?;
    let Standing { candidates, owed, owed_tag, doubt, .. } =
        remote.standings(&[cell]).remove(cell).unwrap_or_default();
    let fields =
        [serde_urlencoded::to_string([("cell", cell)]), serde_urlencoded::to_string(window)];
    let query = fields.map(|fields| fields.expect("every field is text or a number")).join("&");
    let tag = owed_tag.map(|tag| format!("&owed_tag={tag}")).unwrap_or_default();
    let mut failures = Vec::new();
    let keepers = Vec::from_iter(candidates.iter().filter(|it| it.keeps).map(|it| &*it.node));
    for node in candidates.iter().map(|candidate| &candidate.node) {
        match remote.nodes().ask(node, "export", &format!("owed={owed}{tag}&{query}")) {
            Ok(answer) => {
                let place = format!("the export from {node}");
                let (mut unsigned, mut notes, mut unsealed) = Default::default();
                let copied = lines(answer).enumerate().map(|(number, line)| {
                    let mut line = line?;
                    if number == 0 {
                        let mut manifest = serde_json::from_slice::<Manifest>(&line)?;
                        // A reader of an earlier format would refuse a seal.
                        if SEALED_FORMATS.contains(&&*manifest.format) {
                            unsealed = manifest.seal(remote, &keepers, &query);
                            line.clear();
                            jsonl::write(&mut line, &manifest)?;
                        }
                        (unsigned, notes) = (manifest.context.left_out, manifest.notes());
                    }
                    out.write_all(&line).map(|()| line)
                });
                let source = Source::of_export(&Path::new(&place).into(), copied)?;
                out.flush()?;
                source.check_plant(&keys)?;
                source.named_cell(cell)?;
                // The command says why it got no seal.
                let check = |keys: &_| {
                    let report = verify::check_export(&source, Signers::of(plant, keys, cell));
                    report.map(|it| Report { records_only: true, ..it })
                };
                let mut report = check(&keys)?;
                // A key that the key folder lacks looks like a forgery.
                if !report.is_intact() || !report.is_proved() {
                    let (ids, get) =
                        (remote.nodes().revision_ids(node), |id| remote.nodes().revision(node, id));
                    let (later, revision) = keys_since(plant, ids, get)?;
                    report = Report { keys_of: revision.map(|it| it.heading()), ..check(&later)? };
                }
                notes.extend(doubt.map(|it| Note::new(cell, it)));
                return Ok(Fetched { report, unsigned, notes, unsealed });
            }
            Err(why) => failures.push(format!("{node}: {why}")),
        }
    }
    Err(Error::Unanswered { cells: vec![cell.to_owned()], failures })
}

/// A node's side. It gives the window's newest writes a moment to get outcomes and signatures.
pub(crate) fn answer(
    source: &Source,
    plant: &Plant,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let (chain, window) = asked_of(source, query)?;
    let signers = Signers::of(plant, &PublicKeys::load(plant)?, chain.cell());
    let wanted = extent(&chain, &window)?;
    let is_signed = |chain: &Chain| {
        let len = with_outcomes(chain, wanted.clone())?;
        let is_reached = signers.prove(chain, len)?.first().is_some_and(|head| head.len >= len);
        Ok(is_reached && chain.settled_len()? >= wanted.end)
    };
    let chain = source.await_chain(chain.cell(), Instant::now() + SIGNATURES_WAIT, is_signed)?;
    write_records(&chain, &window, wanted, &signers, out).map(drop)
}

/// The window that a node is asked for, and its copy of the chain if that has all of it.
pub(super) fn asked_of(source: &Source, query: &str) -> Result<(Chain, Window), Error> {
    let (owed, rest) = Owed::split(query)?;
    let Query { cell, window, .. } = Query::from_url_query(&rest)?;
    let cell = cell.ok_or_else(|| Error::Refused("name a cell".into()))?;
    let chain = owed.chain(source, &cell)?;
    let held = chain.range();
    if reaches_archive(&chain, window.indexes().start, window.times().as_ref())? {
        return Err(Note::new(&cell, Gap::Archived { archived_before: held.start }).refusal());
    }
    Ok((chain, window))
}

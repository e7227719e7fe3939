//! What an export's first line says of the chain outside it, and two nodes' signatures over that.

use std::io::{BufReader, Read, Write};
use std::ops::{Not, Range};

use qgate_chain::Hash;
use qgate_config::revision::RevisionId;
use qgate_history::SignedHead;
use serde::{Deserialize, Serialize};

use super::remote::asked_of;
use super::{Manifest, extent};
use crate::chain::Chain;
use crate::error::Error;
use crate::jsonl;
use crate::log::{Window, fields};
use crate::search::{self, Gap, Remote, Timeline};
use crate::signers::{HeadLine, Signers};
use crate::source::Source;

/// What `released`, `lost`, `passed`, `unguarded` and `break` stand for.
pub(super) const HOLES: [Gap; 5] =
    [Gap::Released, Gap::Lost, Gap::Passed, Gap::Unguarded, Gap::Break];
/// Far more than a node's answer takes.
const BYTES_MAX: u64 = 1 << 16;

/// The part of an export's first line that its records can't show.
#[derive(Serialize, Deserialize)]
pub(super) struct Context {
    pub(super) first: u64,
    /// The range that it was made for. Its records go on to their outcomes and signatures.
    #[serde(default)]
    pub(super) asked: Window,
    /// How many of the records that were asked for had no two signatures yet.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(super) left_out: u64,
    /// The cell was released for some of the time that was asked for.
    #[serde(default, skip_serializing_if = "Not::not")]
    released: bool,
    /// A loss that was accepted later may reach into that time.
    #[serde(default, skip_serializing_if = "Not::not")]
    lost: bool,
    /// A connection of another protocol was open at its first record.
    #[serde(default, skip_serializing_if = "Not::not")]
    passed: bool,
    /// A controller was bypassed as that time began, or absent in it.
    #[serde(default, skip_serializing_if = "Not::not")]
    unguarded: bool,
    /// No two nodes ran through some of that time.
    #[serde(default, rename = "break", skip_serializing_if = "Not::not")]
    has_break: bool,
    /// Each break from its first record on has a record.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(super) records_breaks: bool,
    /// The revision whose tags its first record is read with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) revision: Option<RevisionId>,
}

/// Where the signed records of an export end, as a node is told it.
#[derive(Deserialize)]
struct End {
    len: u64,
    left_out: u64,
}

/// Answers `GET /audit/seal` with the context of an export by this node's own copy, and its signature.
pub fn answer_seal(
    source: &Source,
    query: &str,
    sign: &dyn Fn(&str, u64, Hash) -> SignedHead,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let is_own = |field: &str| matches!(field.split('=').next(), Some("len" | "left_out"));
    let End { len, left_out } = fields(query, is_own)?;
    let rest = Vec::from_iter(query.split('&').filter(|field| !is_own(field))).join("&");
    let (chain, window) = asked_of(source, &rest)?;
    let wanted = extent(&chain, &window)?;
    let Some(hash) = chain.hash_at(len)?.filter(|_| wanted.start < len) else {
        return Err(Error::Refused(format!("no export of that range ends at {len}")));
    };
    let context = Context::of(&chain, &window, wanted.start..wanted.end.min(len), left_out)?;
    let head = sign(&subject(chain.cell()), len, context.digest(hash));
    Ok(jsonl::write(out, &(context, HeadLine::from(&head)))?)
}

/// What nodes sign in place of a cell's name, so that no such signature can pass for a head.
fn subject(cell: &str) -> String {
    format!("/export/{cell}")
}

impl Manifest {
    /// Takes the context on which two of `nodes` agree, with their signatures. Failing that, it says
    /// why each has given none. `query` has the cell and the window.
    pub(super) fn seal(&mut self, remote: &Remote, nodes: &[&str], query: &str) -> Vec<String> {
        let Some(SignedHead { len, hash, .. }) = self.heads.first().cloned().map(Into::into) else {
            return Vec::new();
        };
        let Context { first, left_out, .. } = self.context;
        let query = format!("owed={len}&len={len}&left_out={left_out}&{query}");
        let sealers = self.signers.of_seals();
        let ask = |node: &str| -> Result<(Context, SignedHead), String> {
            let answer = BufReader::new(remote.nodes().ask(node, "seal", &query)?.take(BYTES_MAX));
            let (context, head): (Context, HeadLine) =
                serde_json::from_reader(answer).map_err(|it| it.to_string())?;
            let head = SignedHead::from(head);
            let fits = (&*head.node, head.len, context.first) == (node, len, first)
                && head.hash == context.digest(hash)
                && sealers.signed(&head);
            fits.then_some((context, head)).ok_or_else(|| "it signed something else".into())
        };
        let (mut halves, mut failures) = (Vec::<SignedHead>::new(), Vec::new());
        for node in nodes {
            match ask(node) {
                Ok((context, head))
                    if let Some(same) = halves.iter().find(|it| it.hash == head.hash) =>
                {
                    (self.context, self.seal) = (context, Some([same, &head].map(Into::into)));
                    return Vec::new();
                }
                Ok((_, head)) => halves.push(head),
                Err(why) => failures.push(format!("{node}: {why}")),
            }
        }
        let alone = halves.iter().map(|it| format!("{}: no other node signed the same", it.node));
        alone.chain(failures).collect()
    }
}

impl Context {
    /// That of the signed `records` of a window.
    pub(super) fn of(
        chain: &Chain,
        window: &Window,
        records: Range<u64>,
        left_out: u64,
    ) -> Result<Self, Error> {
        let (first, holes) = (records.start, search::holes_in(chain, &records, window.times())?);
        let [released, lost, passed, unguarded, has_break] =
            HOLES.map(|hole| holes.contains(&hole));
        let records_breaks = !chain.predates_breaks(first)?;
        let revision = Timeline::of(chain, first..first + 1).at(first).revision();
        chain.check_whole()?;
        Ok(Self {
            first,
            asked: window.clone(),
            left_out,
            released,
            lost,
            passed,
            unguarded,
            has_break,
            records_breaks,
            revision,
        })
    }

    pub(super) fn holes(&self) -> Vec<Gap> {
        let stated = HOLES.into_iter().zip([
            self.released,
            self.lost,
            self.passed,
            self.unguarded,
            self.has_break,
        ]);
        stated.filter_map(|(hole, is_stated)| is_stated.then_some(hole)).collect()
    }

    /// What is signed for an export whose signed records end in `head`.
    pub(super) fn digest(&self, head: Hash) -> Hash {
        let Self { first, asked, left_out, released, lost, passed, unguarded, revision, .. } = self;
        let Window { from, to, start, before } = asked;
        let (number, hash) = revision.map(|it| (it.number, hex::encode(it.hash))).unzip();
        let all = (
            first, from, to, start, before, left_out, released, lost, passed, unguarded, number,
            hash,
        );
        let digest = head.link(&serde_json::to_vec(&all).expect("it has no map"));
        // Earlier formats have neither of these.
        match [self.has_break, self.records_breaks] {
            [false, false] => digest,
            flags => digest.link(&flags.map(u8::from)),
        }
    }
}

impl Signers {
    /// The same nodes, as they sign the context of an export.
    pub(super) fn of_seals(&self) -> Self {
        Self { cell: subject(&self.cell), ..self.clone() }
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

//! A question on one cell that is answered whole where its chain is: in a folder, or on a node.

use std::io::Read;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use qgate_chain::WallTime;
use qgate_config::{Plant, PublicKeys};
use qgate_tags::Tags;
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::clock;
use crate::error::Error;
use crate::log::{FetchRevision, Labels, Note, fields};
use crate::revisions::StoredRevisions;
use crate::search::{
    Budget, Gap, InForce, Remote, Searcher, Standing, Timeline, damage, excerpt_of, is_no_room,
};
use crate::signers::Signers;
use crate::source::{FLUSH_WAIT, Source};
use crate::state::{Calendar, Wiring};
use crate::tag_cache::TagCache;

const DOUBTS: [Gap; 3] = [Gap::NoQuorum, Gap::Contested, Gap::Removed];

static TAGS: LazyLock<TagCache> = LazyLock::new(TagCache::default);

/// Where a plant's chains are read.
pub enum Chains<'a> {
    /// In a folder, an archive or an export, with the tags that the labels give.
    Here(&'a Source, &'a Labels<'a>),
    /// On the nodes, each with its own tags.
    OnNodes(&'a Remote),
}

/// One copy of a cell's chain, with all that is needed to read it.
pub(crate) struct Inquiry<'a> {
    pub(crate) source: &'a Source,
    pub(crate) chain: Chain,
    pub(crate) labels: &'a Labels<'a>,
    /// Why no quorum could say how long the chain is.
    pub(crate) doubt: Option<Gap>,
    /// The cell's nodes that take no part in its quorum, and so may have records that it lacks.
    pub(crate) absent: &'a str,
    /// A running node answers from its own copy.
    is_on_node: bool,
}

/// The index from which some records are read with a list of tags, and that list if it can be had.
pub(crate) type List = (u64, Option<Arc<Tags>>);

/// How much of a chain its quorum says there is.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Owed {
    owed: u64,
    owed_tag: Option<u64>,
    /// If there may be more, the reason's place among the [`DOUBTS`].
    owed_doubt: Option<usize>,
    /// The names of its nodes that are out of that quorum.
    #[serde(skip_serializing_if = "String::is_empty")]
    owed_absent: String,
}

impl Chains<'_> {
    /// The proper spelling of a cell's name that a user gave.
    pub(crate) fn named_cell(&self, name: &str) -> Result<String, Error> {
        match self {
            Self::Here(source, _) => source.named_cell(name),
            Self::OnNodes(remote) => remote.named_cell(name),
        }
    }
}

impl Inquiry<'_> {
    /// Gets an `answer` from a place that a user named.
    pub(crate) fn here<T>(
        (source, labels): (&Source, &Labels<'_>),
        plant: &Plant,
        cell: &str,
        answer: impl Fn(&Inquiry<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (keys, _) = source.revisions().keys_since(plant)?;
        source.check_plant(&keys)?;
        let mut chain = source.chain(cell)?;
        // A running node may have signed records since its log was read.
        if chain.range().end < chain.signed_len() {
            chain = source.reopen()?.chain(cell)?;
        }
        let chain = chain.trusting(Some(Signers::of(plant, &keys, cell)));
        let inquiry = Inquiry { source, chain, labels, doubt: None, absent: "", is_on_node: false };
        answer(&inquiry).map_err(|error| match error {
            Error::Archived { .. } if !source.is_node_folder() => {
                Error::Refused(Note::new(cell, excerpt_of(&inquiry.chain)).to_string())
            }
            other => other,
        })
    }

    /// Has a node `answer` from its own copy, and again with the archive if that copy lacks the time.
    pub(crate) fn on_node<T>(
        source: &Source,
        plant: &Plant,
        (cell, owed): (&str, Owed),
        answer: impl Fn(&Inquiry<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let chain = owed.chain(source, cell)?;
        let signers = Signers::of(plant, &PublicKeys::load(plant)?, chain.cell());
        let (stored, chain) = (source.revisions(), chain.trusting(Some(signers)));
        let archive = plant.archive.clone();
        // A node that was restored from the archive has only the revision that it runs.
        let archive = archive.and_then(|it| it.parse().ok());
        let fetch: FetchRevision = Box::new(move |_, id| {
            stored
                .read(id)?
                .map_or_else(|| StoredRevisions::of(&archive).read(id), |it| Ok(Some(it)))
        });
        // A bad list of tags mustn't keep anyone from the values.
        let tags = plant.tags.as_deref().and_then(|path| TAGS.load(path).ok()).unwrap_or_default();
        let labels = &Labels { plant: Some(plant), tags, past: Some((&fetch, &TAGS)) };
        let doubt = owed.owed_doubt.and_then(|place| DOUBTS.get(place).copied());
        let charged = |mut chain: Chain| {
            chain.budget = Budget::of_searches();
            chain
        };
        let (chain, absent) = (charged(chain), &*owed.owed_absent);
        let own = Inquiry { source, chain, labels, doubt, absent, is_on_node: true };
        match (answer(&own), &plant.archive) {
            (Err(Error::Archived { .. }), Some(place))
                if let Some(chain) = source.with_archive(place, &own.chain)? =>
            {
                answer(&Inquiry { chain: charged(chain), ..own })
            }
            (Err(Error::Archived { first, .. }), _) => Err(Error::Refused(format!(
                "its records of {cell} before {first} are archived. Give the nodes the setting \
                 `archive`, or name a node's folder and add --archive"
            ))),
            (answered, _) => answered,
        }
    }

    /// The tags that `records` are read with from each index on, where those can be had. Each list
    /// is read only as it is reached, since all together may not fit in memory.
    pub(crate) fn lists_in(
        &self,
        records: Range<u64>,
    ) -> impl Iterator<Item = Result<List, Error>> {
        let stretches = self.in_force(records).into_iter();
        stretches.map(|(from, it)| Ok((from, self.labels.tags_under(self.chain.cell(), it)?)))
    }

    /// The tags just before the record at `len`, if they can be had.
    pub(crate) fn tags_before(&self, len: u64) -> Result<Option<Arc<Tags>>, Error> {
        self.labels.tags_under(self.chain.cell(), self.in_force_before(len))
    }

    /// The controllers' addresses just before the record at `len`. They hold back to the last
    /// change of names, which leaves every older value in doubt.
    pub(crate) fn wiring_before(&self, len: u64) -> Result<Wiring, Error> {
        self.labels.wiring_under(self.chain.cell(), self.in_force_before(len))
    }

    /// The same from each index in `records` at which they change.
    pub(crate) fn wirings_in(&self, records: Range<u64>) -> Result<Vec<(u64, Wiring)>, Error> {
        let mut all = Vec::<(u64, Wiring)>::new();
        for (from, it) in self.in_force(records) {
            let wiring = self.labels.wiring_under(self.chain.cell(), it)?;
            all.extend(all.last().is_none_or(|it| it.1 != wiring).then_some((from, wiring)));
        }
        Ok(all)
    }

    /// Whether the revision lacks the cell, from each index in `records` on.
    pub(crate) fn removals_in(&self, records: Range<u64>) -> Result<Vec<(u64, bool)>, Error> {
        let stretches = self.in_force(records).into_iter();
        stretches
            .map(|(from, it)| Ok((from, self.labels.lacks_cell(self.chain.cell(), it)?)))
            .collect()
    }

    fn in_force_before(&self, len: u64) -> InForce {
        self.in_force(len.saturating_sub(1)..len).pop().unwrap_or_default().1
    }

    fn in_force(&self, records: Range<u64>) -> Vec<(u64, InForce)> {
        let held = self.chain.range();
        let start = records.start.min(held.end.saturating_sub(1)).max(held.start);
        let timeline = Timeline::of(&self.chain, start..records.end.max(start + 1));
        timeline.iter().chain(held.is_empty().then(Default::default)).collect()
    }

    /// The present, which lies after all that has been logged, whatever this reader's clock says.
    pub(crate) fn now(&self, calendar: &Calendar) -> Result<WallTime, Error> {
        let logged = calendar.last_time()?.0.saturating_add(1);
        Ok(WallTime(clock::now().as_microsecond().max(logged)))
    }

    /// The last time of which the copy knows, unless its node is there to speak for the present.
    pub(crate) fn known_until(&self, calendar: &Calendar) -> Result<Option<WallTime>, Error> {
        (!self.is_on_node).then(|| calendar.last_time()).transpose()
    }

    /// Why the copy may end before the chain does. It is an error if that is damage, or if the copy
    /// ends before the time that is `asked` about.
    pub(crate) fn gaps_at_end(
        &self,
        calendar: &Calendar,
        asked: Option<WallTime>,
    ) -> Result<Vec<Gap>, Error> {
        let (chain, held) = (&self.chain, self.chain.range().end);
        damage(self.source, chain).map_or(Ok(()), Err)?;
        let owed = if self.source.is_node_folder() { chain.signed_len() } else { 0 };
        let mut gaps = Vec::from_iter((owed > held).then_some(Gap::Behind { held, owed }));
        if let Some(until) = self.known_until(calendar)? {
            let gap =
                if self.source.is_node_folder() { Gap::Ends { until } } else { excerpt_of(chain) };
            if Some(until) < asked {
                return Err(Error::Refused(Note::new(chain.cell(), gap).to_string()));
            }
            gaps.push(gap);
        }
        Ok(gaps)
    }
}

impl Owed {
    /// Takes these fields out of a query string, and returns the rest too.
    pub(crate) fn split(query: &str) -> Result<(Self, String), Error> {
        let is_own = |field: &str| field.starts_with("owed");
        let rest = Vec::from_iter(query.split('&').filter(|field| !is_own(field)));
        Ok((fields(query, is_own)?, rest.join("&")))
    }

    /// A node's own copy, once it has all that.
    pub(crate) fn chain(&self, source: &Source, cell: &str) -> Result<Chain, Error> {
        let Self { owed, owed_tag, .. } = *self;
        let chain = source.chain_reaching(cell, owed, Instant::now() + FLUSH_WAIT)?;
        chain.check_tag(owed, owed_tag)?;
        match chain.range().end {
            held if held < owed => {
                Err(Error::Refused(Note::new(cell, Gap::Behind { held, owed }).to_string()))
            }
            _ => Ok(chain),
        }
    }
}

/// Asks a cell's nodes in turn, until one gives an answer that `read` calls whole. Failing that,
/// the first answer stands.
pub(crate) fn ask<T>(
    remote: &Remote,
    (cell, standing): (&str, &Standing),
    (route, question): (&str, &impl Serialize),
    read: impl Fn(&mut dyn Read) -> std::io::Result<(T, bool)>,
) -> Result<T, Error> {
    let query = query_of(standing, question);
    let (mut first, mut failures) = (None, Vec::new());
    let mut candidates = Vec::from_iter(&standing.candidates);
    candidates.sort_by_key(|it| (!it.is_fit, standing.lagging.contains(&it.node)));
    for node in candidates.into_iter().map(|candidate| &candidate.node) {
        let answer = remote.nodes().ask(node, route, &query);
        match answer.and_then(|mut it| read(&mut it).map_err(|error| error.to_string())) {
            Ok((answer, true)) => return Ok(answer),
            Ok((answer, false)) => first = first.or(Some(answer)),
            Err(why) if is_no_room(&why) => return Err(Error::Refused(format!("{node}: {why}"))),
            Err(why) => failures.push((node, why)),
        }
    }
    first.ok_or_else(|| unanswered(cell, standing, &failures))
}

/// A question as a query string, with what its reader is [`Owed`].
pub(crate) fn query_of(standing: &Standing, question: &impl Serialize) -> String {
    let owed_doubt = standing.doubt.map(|gap| DOUBTS.iter().position(|it| *it == gap).unwrap_or(0));
    let absent = standing.candidates.iter().filter(|it| !it.is_fit).map(|it| &*it.node);
    let owed_absent = Vec::from_iter(absent).join(", ");
    let owed = Owed { owed: standing.owed, owed_tag: standing.owed_tag, owed_doubt, owed_absent };
    let fields = [serde_urlencoded::to_string(owed), serde_urlencoded::to_string(question)];
    fields.map(|it| it.expect("every field is text or a number")).join("&")
}

/// Why none of a cell's nodes gave an answer.
pub(crate) fn unanswered(cell: &str, standing: &Standing, failures: &[(&String, String)]) -> Error {
    match failures {
        // Such an answer is about the question, and not about a node.
        [(_, why), (_, same), ..] if why == same && standing.candidates[0].keeps => {
            Error::Refused(why.clone())
        }
        _ => {
            let failures = failures.iter().map(|(node, why)| format!("{node}: {why}")).collect();
            Error::Unanswered { cells: vec![cell.to_owned()], failures }
        }
    }
}

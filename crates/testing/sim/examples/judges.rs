//! Counts where the judge of `qgate-commands` differs from what the gate did, over random runs.
//!
//! Each write is judged on the chain that the gate made, with what its leader would know by its next
//! batch of outcomes. The argument is the number of seeds.

use std::collections::{BTreeMap, HashMap, HashSet};

use qgate_cell::TIMEOUT_MIN;
use qgate_chain::{DropReason, Outcome, Record, Statement};
use qgate_commands::{Commands, Policy, Verdict};
use qgate_sim::{History, run_seed};
use rayon::prelude::*;

fn main() {
    let seeds: u64 = std::env::args().nth(1).map_or(1000, |it| it.parse().expect("a number"));
    let compare = |seed| run_seed(seed, false).map_or(vec!["failed runs".into()], |it| kinds(&it));
    let mut counts = BTreeMap::new();
    for (seed, kinds) in Vec::from_par_iter((0..seeds).into_par_iter().map(|it| (it, compare(it))))
    {
        kinds.into_iter().for_each(|kind| counts.entry(kind).or_insert((0, seed)).0 += 1);
    }
    for (kind, (count, seed)) in counts {
        println!("{count:>8}  {kind} (first in seed {seed})");
    }
}

/// A description of each write that the gate sent, or dropped as a duplicate.
fn kinds(history: &History) -> Vec<String> {
    let mut kinds = Vec::new();
    for cell in &history.cells {
        let chain = Vec::from_iter(cell.chain().iter().map(|it| Record::decode(&it.body).unwrap()));
        let lists = |from: usize| {
            chain[from..].iter().filter_map(|record| match record {
                Record::Outcomes(list) => Some(*list),
                _ => None,
            })
        };
        let outcomes = HashMap::<_, _>::from_iter(lists(0).flatten());
        let receipts = HashMap::<_, _>::from_iter(lists(0).flat_map(|list| list.receipts()));
        // The writes whose stations gave up sooner than the manual assumes.
        let mut hasty = HashSet::new();
        let (mut commands, mut last_sent) = (Commands::default(), HashMap::<_, (u64, u16)>::new());
        for (index, record) in (0..).zip(&chain) {
            commands.apply(index, record);
            let Record::Write(write) = record else { continue };
            let known = lists(index as usize).take(1).flat_map(|list| list.statements());
            known.filter(|it| Statement::write(it) < index).for_each(|it| commands.learn(it));
            let was_sent = match outcomes.get(&index) {
                Some(Outcome::Dropped(DropReason::Duplicate)) => false,
                Some(Outcome::Dropped(_)) | None => continue,
                Some(_) => true,
            };
            let request = history.requests.iter().find(|it| it.is_named_by(write));
            let request = request.expect("a station sent it");
            let (command, closed_at) = (
                request.command,
                history.connections[request.ticket.connection as usize].closed_at,
            );
            if closed_at.is_some_and(|at| at < request.sent + TIMEOUT_MIN) {
                hasty.insert(index);
            }
            let truth = match last_sent.get(&command) {
                None => "command yet to run".into(),
                Some((_, id)) if *id != write.transaction => "retry under a new id".into(),
                Some((sent, _)) => {
                    let receipt = receipts.get(sent).map_or("none", |it| it.name());
                    let pace = if hasty.contains(sent) { "hasty" } else { "patient" };
                    format!("{pace} station's resend (its original's receipt: {receipt})")
                }
            };
            last_sent.extend(was_sent.then_some((command, (index, write.transaction))));
            let gate = if was_sent { "sent" } else { "dropped" };
            let verdict = match commands.judge(index, write, Policy::default()) {
                Verdict::New => "sends",
                Verdict::WaitFor(of) if matches!(outcomes.get(&of), Some(Outcome::Dropped(_))) => {
                    "waits, then sends"
                }
                Verdict::Replay(_) => "replays",
                Verdict::Ambiguous(_) | Verdict::WaitFor(_) => "drops",
            };
            kinds.push(format!("{truth}: the gate {gate}, the judge {verdict}"));
        }
    }
    kinds
}

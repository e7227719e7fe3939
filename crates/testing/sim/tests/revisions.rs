//! Revisions reach the nodes at random moments, under load and among faults.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use qgate_cell::{Rulebook, Verdict};
use qgate_chain::{DropReason, Outcome, Record};
use qgate_sim::{Fault, History, Moment, NODES, Revision, Settings, World, ms};
use rayon::prelude::*;

/// Returns the history, and each revision with a node that ran it.
fn run(seed: u64) -> Result<(History, BTreeSet<(u64, usize)>), String> {
    let (mut world, mut rng) = (World::new(Settings::default(), seed), Rng::with_seed(seed));
    let (mut runs, mut ran, mut processes) = ([0; 3], BTreeSet::new(), 0);
    world.run_until(ms(1_000), World::is_writable);
    world.set_loaded(true);
    let last = Revision::LAST.0;
    // A node that is stopping can take seconds, and its next process must get its revision too.
    let mut settled_for = 0;
    for step in 0..20_000 {
        let (newest, is_calm) = (last.min(step / 50), step >= 50 * last);
        if step == 50 * last {
            world.heal();
        } else if !is_calm && rng.u8(..60) == 0 {
            let node = rng.usize(..3);
            let faults = [
                Fault::Kill(node, Moment::Now),
                Fault::PowerCut(node, Moment::Now),
                Fault::Pause(node, Moment::Now),
                Fault::Shutdown(node),
                Fault::Isolate(node),
                Fault::CutLink(node, (node + 1) % 3),
            ];
            world.inject(rng.choice(faults).unwrap(), ms(rng.u64(1..120)));
        }
        let started = world.history().processes.len();
        let has_restarted = std::mem::replace(&mut processes, started) < started;
        for node in NODES {
            let takes_it = runs[node] < newest && (is_calm || rng.u8(..25) == 0);
            if takes_it {
                runs[node] = newest;
                ran.insert((newest, node));
            }
            if takes_it || has_restarted && runs[node] > 0 {
                world.run_revision(node, Revision(runs[node]));
            }
            let wanted = world.status(node, 0).and_then(|status| status.wanted_revision);
            if let Some(wanted) = wanted.filter(|_| rng.u8(..40) == 0) {
                world.consult_revision(node, Revision(wanted.number));
            }
        }
        world.run_for(ms(1));
        settled_for = if is_calm && world.is_writable() { settled_for + 1 } else { 0 };
        if settled_for == 300 {
            break;
        }
    }
    Ok((world.verdict().map_err(|violation| violation.to_string())?, ran))
}

/// Returns how many writes were denied.
fn check(history: &History, ran: &BTreeSet<(u64, usize)>) -> Result<usize, String> {
    let (mut present, mut verdicts, mut denials) = (0, BTreeMap::new(), 0);
    for (index, entry) in (0..).zip(history.cells[0].chain()) {
        let record = Record::decode(&entry.body).unwrap();
        let is_right = match record {
            Record::Revision(next) => {
                let holders = ran.iter().filter(|&&(number, _)| number == next.number).count();
                let opens = Revision(next.number).open_ports() != Revision(present).open_ports();
                std::mem::replace(&mut present, next.number) < next.number
                    && holders > 1 + usize::from(opens)
            }
            Record::Write(write) if present > 0 => {
                let (name, verdict) = Revision(present).ruling(&write);
                let labels = (write.station_name, write.version.is_denied());
                let was_judged = labels == (name, verdict == Verdict::Reported);
                verdicts.insert(index, was_judged.then_some(verdict));
                true
            }
            // A leader that lacks the rules judges nothing, and so lets nothing through.
            Record::Outcomes(mut list) => list.all(|(write, outcome)| {
                let Some(&verdict) = verdicts.get(&write) else { return true };
                denials += usize::from(verdict == Some(Verdict::Denied));
                match outcome {
                    Outcome::Forwarded { .. } => verdict.is_some_and(|it| it != Verdict::Denied),
                    Outcome::Dropped(DropReason::Denied) => verdict == Some(Verdict::Denied),
                    _ => true,
                }
            }),
            _ => true,
        };
        if !is_right {
            return Err(format!("record {index}, under revision {present}: {record:?}"));
        }
    }
    (present == Revision::LAST.0).then_some(denials).ok_or(format!("it ends on revision {present}"))
}

#[test]
fn each_write_is_judged_by_the_revision_before_it_which_enough_nodes_have() {
    let try_seed = |seed| {
        let checked = run(seed).and_then(|(history, ran)| check(&history, &ran));
        checked.map_err(|error| format!("seed {seed}: {error}"))
    };
    let results: Vec<_> = (0..150).into_par_iter().map(try_seed).collect();
    assert_eq!(Vec::from_iter(results.iter().filter_map(|it| it.clone().err())), [""; 0]);
    assert!(results.iter().flatten().sum::<usize>() > results.len());
}

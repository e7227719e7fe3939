//! A running plant as a whole, from what its nodes report.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use qgate_admin::{Client, ClientError, Health, NodeOverview, Overview, Problem, Report};
use qgate_config::{Node, Plant, RuleMode};

use crate::finding::{Finding, Verdict, abridged};
use crate::guards::Guards;
use crate::network::is_running;
use crate::retrofit::Held;
use crate::{Setting, controllers, recipes};

/// Records of one cell carry three nodes' times, which should not mislead a reader by more.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(1);

pub(crate) fn examine(plant: &Plant) -> Result<Vec<Finding>, ClientError> {
    let (client, before) = (Arc::new(Client::new(plant)?), wall_clock());
    let reports = client.reports();
    let asked = before..wall_clock();

    let mut findings = Vec::from_iter(weak_settings(plant));
    let mut overview = Overview::new(plant, &reports);
    client.compare_files(&mut overview, plant, &reports);
    let mut versions = BTreeSet::new();
    for (node, report) in &reports {
        let Ok(report) = report else {
            findings.push(Finding::new(Verdict::Fail, node, "it does not answer"));
            continue;
        };
        versions.insert(&*report.snapshot.version);
        findings.extend(clock(node, report, &asked));
        findings.extend(report.recent_flushes.quantile_us(0.99).map(|slow| {
            let (step, cure) = ("1 flush in 100 takes", "use an SSD that nothing else writes to");
            Finding::timed(node, step, Duration::from_micros(slow), plant.deadline, cure)
        }));
    }
    findings.extend(overview.nodes.iter().filter_map(headroom));
    if versions.len() > 1 {
        let detail = format!("the nodes run {versions:?}; finish the upgrade");
        findings.push(Finding::new(Verdict::Warn, "versions", detail));
    }
    let is_up = |node: &&Node| reports.get(&node.name).is_some_and(Result::is_ok);
    let guards = Guards::among(plant, plant.nodes.iter().filter(is_up).collect());
    findings.extend(controllers::examine_through(plant, &guards, &Held::of(&overview), &reports));
    // The leaders have now timed those reads, and name the settings that a slow controller needs.
    let reports = client.reports();
    let timed = Overview::new(plant, &reports);
    findings.extend(controllers::judge_by_leaders(plant, &timed, &reports, &findings));
    findings.extend(recipes::examine(plant, client.clone()));
    let overview = client.overview();
    findings.extend(overview.problems.iter().map(|it| problem(it, &overview)));
    Ok(findings)
}

/// What `status` says, if its token is here and one of the `guards` runs.
pub(crate) fn overview_around(plant: &Plant, guards: &Guards<'_>) -> Option<Overview> {
    Some(Client::new(plant).ok().filter(|_| !guards.is_empty())?.overview())
}

/// What `status` holds against `node` and its controllers, if it runs.
pub(crate) fn problems_of(plant: &Plant, overview: &Overview, node: &Node) -> Vec<Finding> {
    let is_of_its_controllers = |it: &Problem| {
        it.nodes.is_empty()
            && !it.controllers.is_empty()
            && plant.cells_of(&node.name).any(|cell| it.cells.contains(&cell.name))
    };
    let is_its_own = |it: &&Problem| it.nodes.contains(&node.name) || is_of_its_controllers(it);
    let problems = overview.problems.iter().filter(is_its_own);
    if is_running(node) { problems.map(|it| problem(it, overview)).collect() } else { Vec::new() }
}

/// A node that can't reach a controller fails here, though `status` can still deliver without it.
fn problem(problem: &Problem, overview: &Overview) -> Finding {
    let is_cut_off = !problem.nodes.is_empty() && !problem.controllers.is_empty();
    let is_failure = problem.severity == Health::Critical || is_cut_off;
    let places = [&problem.nodes, &problem.controllers, &problem.cells];
    let names = places.into_iter().find(|names| !names.is_empty()).into_iter().flatten();
    let subject = abridged(&Vec::from_iter(names.map(String::as_str)));
    let detail = format!("{}. {}", problem.title, problem.advice).replace(char::is_control, " ");
    let verdict = if is_failure { Verdict::Fail } else { Verdict::Warn };
    let settings = problem.controllers.iter().filter(|it| leader_runs_this_file(it, overview));
    let settings = settings.flat_map(|controller| {
        problem.settings().map(|it| Setting { controller: controller.clone(), line: it.into() })
    });
    Finding {
        settings: settings.collect(),
        is_live: true,
        ..Finding::new(verdict, &subject, detail)
    }
}

/// Otherwise its advice on this `CELL/CONTROLLER` may be about settings that are gone.
fn leader_runs_this_file(controller: &str, overview: &Overview) -> bool {
    let cell = overview.cells.iter().find(|it| controller.split('/').next() == Some(&it.name));
    let leader = cell.and_then(|it| it.leader.as_ref());
    let node = overview.nodes.iter().find(|it| Some(&it.name) == leader);
    node.and_then(|it| it.fingerprint.as_ref())
        .is_some_and(|it| it.starts_with(&overview.fingerprint))
}

/// Whether the node's load would fit if a peer were lost.
fn headroom(node: &NodeOverview) -> Option<Finding> {
    let (peer, least) = node.headroom_without.iter().min_by(|a, b| a.1.total_cmp(b.1))?;
    let (now, then) = (node.headroom? * 100.0, least * 100.0);
    if then >= 0.0 {
        let detail = format!("at least {now:.0}% of it is free, and {then:.0}% without {peer}");
        return Some(Finding::new(Verdict::Pass, &node.name, detail));
    }
    let detail = format!(
        "only {now:.0}% of it is sure to be free, so two nodes may not carry this load without \
         {peer}; give the nodes more cores and loops, or move cells to others"
    );
    Some(Finding::new(Verdict::Warn, &node.name, detail))
}

/// What a pilot cell can do without, and a plant should not.
fn weak_settings(plant: &Plant) -> impl Iterator<Item = Finding> {
    // The check of the plant file fails the others.
    let exposed = plant
        .cells
        .iter()
        .filter(|cell| cell.source_address.is_none() && !plant.leaves_order_to_chance(cell));
    let exposed: Vec<_> = exposed.map(|cell| &*cell.name).collect();
    let sources = (!exposed.is_empty()).then(|| {
        let detail = "writes can stop for a second if the leader is unplugged; set source_address";
        Finding::new(Verdict::Warn, &abridged(&exposed), detail)
    });
    let rules = plant.stations.is_empty().then(|| {
        let detail = "any host may write; draft rules with `qgate draft-rules`, and add them";
        Finding::new(Verdict::Warn, "stations", detail)
    });
    let open = plant.cells.iter().filter(|cell| cell.rules == RuleMode::Report);
    let open: Vec<_> = open.map(|cell| &*cell.name).collect();
    let reporting = (!open.is_empty()).then(|| {
        let detail = "any host may write; once `qgate draft-rules` has nothing to add, remove \
                      rules = \"report\"";
        Finding::new(Verdict::Warn, &abridged(&open), detail)
    });
    let timeouts = plant.question_about_timeouts();
    let timeouts = timeouts.map(|it| Finding::new(Verdict::Warn, "stations", it));
    sources.into_iter().chain(rules).chain(reporting).chain(timeouts)
}

/// The node read its clock at some moment while it was `asked`.
fn clock(node: &str, report: &Report, asked: &Range<Duration>) -> Option<Finding> {
    let time = Duration::from_millis(report.time_ms?);
    let error = time.saturating_sub(asked.end).max(asked.start.saturating_sub(time));
    if error <= CLOCK_ERROR_MAX {
        return Some(Finding::new(Verdict::Pass, node, "its clock agrees with this machine's"));
    }
    let seconds = error.as_secs_f64();
    let detail = format!("its clock is {seconds:.1} s from this machine's; set both by NTP");
    Some(Finding::new(Verdict::Warn, node, detail))
}

fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_blamed_only_for_what_the_delay_cannot_explain() {
        let asked = Duration::from_secs(10)..Duration::from_secs(12);
        let verdicts = [8_900, 9_100, 12_900, 13_100].map(|time_ms| {
            let report = Report { time_ms: Some(time_ms), ..Report::default() };
            clock("a", &report, &asked).unwrap().verdict
        });
        assert_eq!(verdicts, [Verdict::Warn, Verdict::Pass, Verdict::Pass, Verdict::Warn]);
    }
}

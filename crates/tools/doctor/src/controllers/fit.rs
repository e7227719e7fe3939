//! The settings that a controller's measured speed calls for.
//!
//! Each advised time lies well above the one that calls for it, so that a second measurement, which
//! never gives quite the same, asks for no other.

use std::time::Duration;

use qgate_config::Controller;
use qgate_device::allows_further_connections;

use super::survey::{Connections, Survey};
use crate::finding::{Finding, Verdict};

/// The share of its deadline that a write can wait, as a node's own advice has it.
const WAIT_SHARE_MAX: f64 = 0.8;

/// Says whether writes can meet the `deadline`, and names the settings that would let them.
pub(super) fn judge(
    subject: &str,
    way: &str,
    survey: Survey,
    device: &Controller,
    deadline: Duration,
) -> Finding {
    let Survey { busy, connections, is_single_use } = survey;
    let set = device.max_connections;
    let has_own_connection = set > Some(1)
        && allows_further_connections(device)
        && !matches!(connections, Some(Connections::Exactly(1) | Connections::InTurn));
    // A write waits for one other write, and on a shared connection for a read as well.
    let wait_max = deadline.mul_f64(WAIT_SHARE_MAX);
    let is_slow = busy * if has_own_connection { 1 } else { 2 } > wait_max;
    let more = match connections {
        Some(Connections::Exactly(count @ 2..) | Connections::AtLeast(count)) => {
            Some(count).filter(|_| is_slow && !has_own_connection)
        }
        _ => None,
    };
    let limit = match connections {
        // A node takes extra care with a device that it knows to be short of connections.
        Some(Connections::Exactly(count)) => {
            Some(count).filter(|&count| set.map_or(count < 3, |set| set > count))
        }
        _ => None,
    };
    let mut settings = Vec::from_iter(more.or(limit).map(|it| format!("max_connections = {it}")));
    if is_slow && (more.is_none() || busy > wait_max) {
        settings.extend(longer("deadline_ms", Controller::deadline_for(2 * busy), deadline));
    }

    let mut detail = format!("a read{way} keeps it busy for {:.2} ms", busy.as_secs_f64() * 1e3);
    detail += &match connections {
        None => String::new(),
        Some(Connections::InTurn) => ", and its connections take turns".into(),
        Some(Connections::AtLeast(count)) => format!(", and it takes {count} connections or more"),
        Some(Connections::Exactly(count)) => format!(", and its limit is {count} at a time"),
    };
    if is_single_use {
        detail += ", and it serves only one request on each connection";
        settings.push("reuse_connections = false".into());
    }
    if is_slow {
        detail += "; a write behind other requests may be dropped";
    }
    let verdict = match is_slow || !settings.is_empty() {
        true if busy > wait_max && !has_own_connection => Verdict::Fail,
        true => Verdict::Warn,
        false => Verdict::Pass,
    };
    let mut finding = Finding::new(verdict, subject, detail).advising(settings);
    if is_slow
        && (connections, set) == (None, None)
        && !device.gateway
        && allows_further_connections(device)
    {
        finding.detail +=
            ", and if it serves connections side by side, max_connections = 2 or up to its limit";
    }
    finding
}

/// The same for a gateway whose line is held for `wait` by each request to a dead unit.
pub(super) fn judge_dead_unit(
    subject: &str,
    wait: DeadUnit,
    device: &Controller,
    deadline: Duration,
) -> Finding {
    let (DeadUnit::Answered(wait) | DeadUnit::Silent(wait), is_answered) =
        (wait, matches!(wait, DeadUnit::Answered(_)));
    let mut settings = Vec::new();
    if is_answered && device.timeout < wait * 3 / 2 {
        settings.extend(longer("timeout_ms", 2 * wait, device.timeout));
    }
    // A write must leave within nine tenths of its deadline. Twice the wait would outlast most
    // stations' timeouts.
    if deadline * 9 / 10 < wait {
        let ample = (wait * 5 / 4).min(Controller::deadline_for(wait));
        settings.extend(longer("deadline_ms", ample, deadline));
    }
    let detail = format!("a dead unit would hold its line for {} ms", wait.as_millis());
    match settings.is_empty() {
        true => Finding::new(Verdict::Pass, subject, detail),
        false => {
            let detail = format!("{detail}, and cost the other units' requests");
            Finding::new(Verdict::Warn, subject, detail).advising(settings)
        }
    }
}

/// What a request to a dead unit costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DeadUnit {
    /// The gateway gives exception 11 after so long.
    Answered(Duration),
    /// Nothing comes, so the node waits for this, its own timeout.
    Silent(Duration),
}

fn longer(key: &str, time: Duration, present: Duration) -> Option<String> {
    (time > present).then(|| format!("{key} = {}", time.as_millis().next_multiple_of(50)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_millis(50);
    const MS: Duration = Duration::from_millis(1);

    fn following(finding: &Finding) -> (Controller, Duration) {
        let follow = |it: Controller, setting: &String| it.with(setting).unwrap();
        let set = finding.settings.iter().map(|it| &it.line);
        let address = "10.0.2.1:502".parse().unwrap();
        let device = set.fold(Controller { address, port: 1, ..Controller::default() }, follow);
        let deadline = device.deadline.unwrap_or(DEADLINE);
        (device, deadline)
    }

    #[test]
    fn a_slow_controller_passes_once_the_advice_is_followed_even_if_it_is_then_slower() {
        for (connections, advice) in [
            (Some(Connections::Exactly(4)), "set max_connections = 4 and deadline_ms = 400"),
            (Some(Connections::AtLeast(12)), "set max_connections = 12 and deadline_ms = 400"),
            (Some(Connections::InTurn), "set deadline_ms = 400"),
            (Some(Connections::Exactly(1)), "set max_connections = 1 and deadline_ms = 400"),
            (None, "set deadline_ms = 400"),
        ] {
            let survey = Survey { busy: 80 * MS, connections, ..Survey::default() };
            let before = judge("oven", "", survey, &Controller::default(), DEADLINE);
            assert!(before.verdict == Verdict::Fail && before.detail.contains(advice), "{before}");
            let (device, deadline) = following(&before);
            let after = judge("oven", "", Survey { busy: 150 * MS, ..survey }, &device, deadline);
            assert_eq!((after.verdict, after.settings), (Verdict::Pass, Vec::new()));
        }
    }

    #[test]
    fn further_connections_are_enough_only_if_a_write_can_wait_out_another() {
        let device = Controller { max_connections: Some(4), ..Controller::default() };
        let verdicts = [30, 80].map(|ms| {
            let survey = Survey { busy: ms * MS, ..Survey::default() };
            judge("oven", "", survey, &device, DEADLINE).verdict
        });
        assert_eq!(verdicts, [Verdict::Pass, Verdict::Warn]);
    }

    #[test]
    fn more_connections_than_the_device_takes_are_warned_of() {
        let survey = Survey { connections: Some(Connections::Exactly(3)), ..Survey::default() };
        let device = Controller { max_connections: Some(8), ..Controller::default() };
        let finding = judge("oven", "", survey, &device, DEADLINE);
        assert!(finding.verdict == Verdict::Warn && finding.detail.contains("max_connections = 3"));
    }

    #[test]
    fn a_write_outlasts_a_dead_unit_and_the_node_waits_for_its_exception() {
        for (wait, again, advice) in [
            (
                DeadUnit::Answered(2040 * MS),
                DeadUnit::Answered(2200 * MS),
                "set timeout_ms = 4100 and deadline_ms = 2550",
            ),
            (DeadUnit::Answered(300 * MS), DeadUnit::Answered(330 * MS), "set deadline_ms = 400"),
            (DeadUnit::Silent(1000 * MS), DeadUnit::Silent(1000 * MS), "set deadline_ms = 1250"),
        ] {
            let before = judge_dead_unit("gw", wait, &Controller::default(), DEADLINE);
            assert!(before.detail.ends_with(advice), "{before}");
            let (device, deadline) = following(&before);
            assert_eq!(judge_dead_unit("gw", again, &device, deadline).verdict, Verdict::Pass);
        }
    }
}

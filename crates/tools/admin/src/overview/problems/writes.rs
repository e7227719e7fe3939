//! What went wrong with the requests of the last minute.

use qgate_chain::DropReason;

use super::causes::{self, Causes};
use super::{Found, Problem};
use crate::overview::Health::{Critical, Warning};
use crate::overview::text::counted;
use crate::overview::{Reports, Views};
use crate::{Activity, Leg};

const ELECTIONS_PER_MINUTE_MAX: u64 = 5;
/// Advice names no more nodes than this for each cause.
const NAMES_MAX: usize = 3;

/// One kind of request that went wrong.
struct Loss<'a> {
    noun: &'a str,
    what: &'a str,
    /// Where its time ran out, if that is what happened.
    leg: Option<Leg>,
    /// For when the nodes have measured no cause.
    advice: &'a str,
    count: &'a dyn Fn(&Activity) -> u64,
}

impl Found {
    /// Adds the losses, and returns their causes.
    pub(super) fn losses<'a>(&mut self, cells: &[Views<'a>], reports: &Reports) -> Causes<'a> {
        let mut blamed = Causes::new();
        let mut trace =
            |leg, noun: &str, what: &str, advice: &str, count: &dyn Fn(&Activity) -> u64| {
                blamed.extend(self.loss(cells, reports, &Loss { noun, what, leg, advice, count }));
            };
        let advice = "Find them with `qgate log --plant PLANT --outcome in_doubt`, and check those \
                      registers on the controller. They are never sent again.";
        trace(None, "write", "in doubt in the last minute", advice, &|minute| minute.in_doubt);
        let advice = "They left in time and lay in the network, or only the acknowledgement did. \
                      The log marks them. Look for a link that stalls.";
        let what = "acknowledged late in the last minute";
        trace(Some(Leg::Line), "write", what, advice, &|minute| minute.late);
        for reason in DropReason::ALL {
            let (cause, advice) = explain(reason);
            let what = format!("dropped in the last minute: {cause}");
            trace(Leg::of(reason), "write", &what, advice, &|it| it.dropped[reason as usize]);
        }
        let advice = "There was no room to log them, and stations saw timeouts. The cell had no \
                      quorum, or a station sent more than its controller can serve.";
        trace(Some(Leg::Nodes), "write", "refused in the last minute", advice, &|it| it.refused);
        let (what, advice) = ("unanswered in the last minute", advise_on_polls(cells));
        trace(Some(Leg::Poll), "poll", what, &advice, &|minute| minute.polls_unanswered);
        let what = "kept back in the last minute from stations without transaction ids";
        let advice = "Each came after four fifths of its station's timeout, which is taken to be \
                      500 ms unless it is stated. If the stations wait longer, say so with a line \
                      such as station_timeout_ms = 1000.";
        trace(None, "answer", what, advice, &|minute| minute.withheld);
        let advice = "None was forwarded. The nodes' logs name the stations that sent them.";
        trace(None, "malformed frame", "in the last minute", advice, &|minute| minute.malformed);
        let advice = "No [[station]] lets their hosts read that. The nodes' logs name them.";
        trace(None, "poll", "denied in the last minute", advice, &|minute| minute.polls_denied);
        let what = "let through in the last minute that the rules forbid";
        let advice = "These cells had rules = \"report\". `qgate log --plant PLANT --reported` \
                      finds the writes, and `qgate draft-rules PLANT` prints the rules that would \
                      allow all of them.";
        trace(None, "request", what, advice, &|minute| minute.reported);
        self.disorder(cells);
        blamed
    }

    /// Adds one problem for the cells in which a cause was measured, and one for the rest.
    fn loss<'a>(&mut self, cells: &[Views<'a>], reports: &Reports, loss: &Loss<'_>) -> Causes<'a> {
        let mut all = Causes::new();
        let concerned = cells.iter().filter(|views| (loss.count)(&views.minute) > 0);
        let (traced, untraced): (Vec<_>, Vec<_>) = concerned.partition(|views| {
            let found = loss.leg.map(|leg| causes::find(views, reports, leg)).unwrap_or_default();
            all.extend(&found);
            !found.is_empty()
        });
        let nodes = all.iter().map(|&(_, node)| node.to_owned()).collect();
        let groups = [(traced, point_to(&all), nodes), (untraced, loss.advice.into(), [].into())];
        for (cells, advice, nodes) in groups.into_iter().filter(|group| !group.0.is_empty()) {
            let total = cells.iter().map(|views| (loss.count)(&views.minute)).sum();
            self.problems.push(Problem {
                severity: Warning,
                title: format!("{} {}", counted(total, loss.noun), loss.what),
                advice,
                nodes,
                cells: cells.iter().map(|views| views.cell.name.clone()).collect(),
                controllers: [].into(),
            });
        }
        all
    }

    fn disorder(&mut self, cells: &[Views<'_>]) {
        // A register may stay stale for good, so this outlasts the minute.
        for views in cells {
            if views.iter().any(|view| view.status.counters.overtaken > 0) {
                let (severity, when) = match views.minute.overtaken {
                    0 => (Warning, "since its nodes started"),
                    _ => (Critical, "in the last minute"),
                };
                let title = format!("A late write may have been overtaken {when}");
                let advice = "It may have undone a newer write. The log marks it. Check those \
                              registers on the controller.";
                let problem = self.add(severity, &title, advice).cell(&views.cell.name);
                if views.cell.source_address.is_none() {
                    problem.advice = format!("{advice} Give each of these cells a source_address.");
                }
            }
        }

        for views in cells.iter().filter(|v| v.minute.elections > ELECTIONS_PER_MINUTE_MAX) {
            let title = format!("Over {ELECTIONS_PER_MINUTE_MAX} leaders in a minute");
            let advice = "That is normal just after controllers were cabled or released. If it \
                          goes on, mend the node or the link that another problem here names.";
            self.add(Warning, &title, advice).cell(&views.cell.name);
        }
    }
}

fn point_to(causes: &Causes<'_>) -> String {
    let causes = Vec::from_iter(causes);
    let described = causes.chunk_by(|one, other| one.0 == other.0).map(|same| {
        let names = Vec::from_iter(same.iter().take(NAMES_MAX).map(|it| it.1)).join(", ");
        same[0].0.describe(&if same.len() > NAMES_MAX { names + " and others" } else { names })
    });
    format!("At that time, {}. Mend that first.", Vec::from_iter(described).join(", and "))
}

/// A longer timeout helps only the polls that wait for a controller which is known to be slow.
fn advise_on_polls(cells: &[Views<'_>]) -> String {
    let concerned = cells.iter().filter(|it| it.minute.polls_unanswered > 0 && !it.was_disturbed());
    let timeouts = concerned.flat_map(|views| {
        let is_slow = |name| views.of_controller(name).any(|(_, view)| view.is_slow);
        views.cell.controllers.iter().filter(move |it| is_slow(&it.name)).map(|it| it.timeout)
    });
    match timeouts.max() {
        Some(timeout) => format!(
            "Another problem here may say why. If they waited behind other requests to a slow \
             controller, give it timeout_ms = {}, since a poll waits no longer than that.",
            3 * timeout.as_millis()
        ),
        None => {
            "A controller was away or ignored them, or the lead was changing hands. If it goes \
                 on, another problem here names the controller."
                .into()
        }
    }
}

fn explain(reason: DropReason) -> (&'static str, &'static str) {
    let failover = "This follows a change of leader, and needs no cure unless it goes on.";
    match reason {
        DropReason::Late => (
            "held up on the way to the leader, or on it",
            "No slow node or disk explains it. A station may have been cut off, and its node's log \
             then names it. Otherwise time the links between the nodes, by running \
             `qgate doctor PLANT --node NAME --data DIR` on one.",
        ),
        DropReason::NoQuorum => (
            "not on two disks in time",
            "No slow disk explains it, so the nodes had no leader or didn't hear each other. If it \
             goes on, check the network between them.",
        ),
        DropReason::Held => ("held for an earlier leader", failover),
        DropReason::ControllerBusy => (
            "the way to the controller was not free in time",
            "Mend any other problem here that names the controller. Otherwise it stalled, or was \
             sent more at once than it serves in a deadline. Have its stations send less, or if \
             it takes several requests at a time, raise its max_in_flight.",
        ),
        DropReason::ControllerSilent => (
            "nothing came from the controller in time",
            "It had not even acknowledged an earlier request. Check the link to it, and the device.",
        ),
        DropReason::ControllerDown => {
            ("the controller was unreachable", "Check the device and its network.")
        }
        DropReason::Overload => (
            "a queue was full",
            "Find the station that floods or takes no answers, or spread the cells over more nodes.",
        ),
        DropReason::LeaderLost => ("the leader was lost", failover),
        DropReason::Denied => (
            "the rules forbid the write",
            "Find the station with `qgate log --plant PLANT --reason denied`, and check its rules.",
        ),
        DropReason::AddressMoved => ("the address had moved to another node", failover),
        DropReason::Duplicate => (
            "it may have resent a write that was carried out",
            "Its `retry_of` in the log names the write that may have run. If the device answers \
             slowly, have the stations wait twice as long, and state that, as in \
             station_timeout_ms = 1000. If the write is a heartbeat, or the device loses frames \
             and takes one request on each connection, give its controller repeat_window_ms = 0. \
             At a run_once address, programs on one host must take turns with an equal command.",
        ),
        DropReason::Replayed => (
            "it resent a write, and got that write's answer",
            "The command ran once. Its station had given up on the first answer.",
        ),
        DropReason::OutOfRange => (
            "its value is outside its limits",
            "Find the station with `qgate log --plant PLANT --reason out_of_range`.",
        ),
        DropReason::IdInUse => (
            "an unanswered request had its transaction id",
            "The station used the id of a request that had no timely reply, so its connection was \
             closed. Have it connect again after each timeout, or count its ids.",
        ),
        DropReason::Undeclared => (
            "its device's answer could be mistaken",
            "Add the setting that the controller's own problem here names, and apply the plant file.",
        ),
        DropReason::Watchdog => (
            "the station in command had fallen silent",
            "The device got no request for its watchdog_ms, so that it stops. Look at the station in \
             its commanded_by.",
        ),
        DropReason::Interlock => (
            "it was a start, and one of its setpoints may have been missing",
            "If that lot still has to start, another problem here names the setpoints to write \
             again. If there is none, check that it hasn't started before you send its recipe again.",
        ),
        DropReason::Revised => (
            "the plant's revision changed under it",
            "If it goes on, look for a node that lacks the newest revision.",
        ),
    }
}

//! What went wrong with the requests of the last minute.

use qgate_chain::DropReason;

use super::Found;
use crate::Activity;
use crate::overview::Health::{Critical, Warning};
use crate::overview::Views;
use crate::overview::text::counted;

const ELECTIONS_PER_MINUTE_MAX: u64 = 5;

impl Found {
    pub(super) fn losses(&mut self, cells: &[Views<'_>]) {
        let mut tally = |noun: &str, what: &str, advice: &str, count: &dyn Fn(&Activity) -> u64| {
            let total = cells.iter().map(|views| count(&views.minute)).sum();
            for views in cells.iter().filter(|views| count(&views.minute) > 0) {
                let title = format!("{} {what}", counted(total, noun));
                self.add(Warning, &title, advice).cell(&views.cell.name);
            }
        };
        let advice = "Find them with `qgate log --plant PLANT --outcome in_doubt`, and check those \
                      registers on the controller. They are never sent again.";
        tally("write", "in doubt in the last minute", advice, &|minute| minute.in_doubt);
        let advice = "They left in time and lay in the network, or only the acknowledgement did. \
                      The log marks them. Look for a link that stalls.";
        tally("write", "acknowledged late in the last minute", advice, &|minute| minute.late);
        for reason in DropReason::ALL {
            let (cause, advice) = explain(reason);
            let what = format!("dropped in the last minute: {cause}");
            tally("write", &what, advice, &|minute| minute.dropped[reason as usize]);
        }
        let advice = "There was no room to log them: the cell had no quorum, or its node was \
                      overloaded. Stations saw timeouts.";
        tally("write", "refused in the last minute", advice, &|minute| minute.refused);
        let concerned = cells.iter().filter(|views| views.minute.polls_unanswered > 0);
        let timeouts =
            concerned.clone().flat_map(|views| &views.cell.controllers).map(|it| it.timeout);
        let advice = match concerned.clone().any(Views::was_disturbed) {
            true => "A node was paused, down or cut off, or a controller was. If it goes on once \
                     that is a minute past, look here again."
                .into(),
            false => format!(
                "Another problem here may say why. If they waited behind other requests to a slow \
                 controller, give it timeout_ms = {}, since a poll waits no longer than that.",
                3 * timeouts.max().unwrap_or_default().as_millis()
            ),
        };
        tally("poll", "unanswered in the last minute", &advice, &|minute| minute.polls_unanswered);
        let advice = "None was forwarded. The nodes' logs name the stations that sent them.";
        tally("malformed frame", "in the last minute", advice, &|minute| minute.malformed);
        let advice = "Their hosts belong to no [[station]]. The nodes' logs name them.";
        tally("poll", "denied in the last minute", advice, &|minute| minute.polls_denied);
        let what = "let through in the last minute that the rules forbid";
        let advice = "These cells had rules = \"report\". `qgate log --plant PLANT --reported` \
                      finds the writes, and `qgate draft-rules PLANT` prints the rules that would \
                      allow all of them.";
        tally("request", what, advice, &|minute| minute.reported);

        // A register may stay stale for good, so this outlasts the minute.
        for views in cells {
            if views.iter().any(|view| view.status.counters.overtaken > 0) {
                let (severity, when) = match views.minute.overtaken {
                    0 => (Warning, "since its nodes started"),
                    _ => (Critical, "in the last minute"),
                };
                let title = format!("A late write may have been overtaken {when}");
                let advice = "It may have undone a newer write. The log marks it. Check those \
                              registers on the controller, and give the cell a source_address.";
                self.add(severity, &title, advice).cell(&views.cell.name);
            }
        }

        for views in cells.iter().filter(|v| v.minute.elections > ELECTIONS_PER_MINUTE_MAX) {
            let title = format!("Over {ELECTIONS_PER_MINUTE_MAX} leaders in a minute");
            let advice = "That is normal just after controllers were cabled or released. If it \
                          goes on, look for a lossy link, or a machine that is short of CPU.";
            self.add(Warning, &title, advice).cell(&views.cell.name);
        }
    }
}

fn explain(reason: DropReason) -> (&'static str, &'static str) {
    let failover = "This follows the loss of a leader. If it goes on, check the nodes' links.";
    match reason {
        DropReason::Late => (
            "a node was paused or slow, or there was no leader",
            "Look for a node that was stopped or is short of CPU, or for a slow link.",
        ),
        DropReason::NoQuorum => {
            ("not on two disks in time", "Check the nodes' flush times with `qgate doctor PLANT`.")
        }
        DropReason::Held => ("held for an earlier leader", failover),
        DropReason::ControllerBusy => (
            "the way to the controller was not free in time",
            "Mend any other problem here that names the controller. Otherwise it, or the link to \
             it, was stalled or busy with earlier requests: check both, or poll it less.",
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
            "Find the station that floods, or spread the cells over more nodes.",
        ),
        DropReason::LeaderLost => ("the leader was lost", failover),
        DropReason::Denied => (
            "the rules forbid the write",
            "Find the station with `qgate log --plant PLANT --reason denied`, and check its rules.",
        ),
        DropReason::AddressMoved => ("the address had moved to another node", failover),
        DropReason::Duplicate => (
            "it may have resent a write that was carried out",
            "Look for the earlier write with the same id in the log, to see whether the command ran.",
        ),
        DropReason::Replayed => (
            "it resent a write, and got that write's answer",
            "The command ran once. Its station had missed the first answer in a fault.",
        ),
        DropReason::OutOfRange => (
            "its value is outside its limits",
            "Find the station with `qgate log --plant PLANT --reason out_of_range`.",
        ),
        DropReason::IdInUse => (
            "an unanswered request had its transaction id",
            "The station gave up a request and used its id again. Give the station a longer timeout.",
        ),
        DropReason::Revised => (
            "the plant's revision changed under it",
            "If it goes on, look for a node that lacks the newest revision.",
        ),
    }
}

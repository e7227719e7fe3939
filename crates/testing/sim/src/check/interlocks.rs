//! Whether a start has run on the setpoints that its station sent last.

use qgate_chain::{Record, Topic};

use super::evidence::{Evidence, Logged};
use super::{Finding, ensure};
use crate::history::Request;
use crate::settings::Settings;

pub(super) fn whole_recipes(evidence: &Evidence<'_>) -> Finding {
    let [setpoints @ .., start] = Settings::RECIPE;
    for (&(cell, _), logged) in &evidence.writes {
        if let Some((number, request)) = logged.request.filter(|it| writes(&it.1.pdu, start))
            && let Some((place, _)) = logged.delivery
        {
            evidence.count("a start ran", number);
            for register in setpoints {
                let start = Start { cell, logged, number, request, place };
                ensure!(
                    start.has_setpoint(evidence, register),
                    "request {number} started a lot without its last write to register {register}"
                );
            }
        }
    }
    Ok(())
}

/// One that has reached its controller, at this `place` among all deliveries.
struct Start<'a> {
    cell: usize,
    logged: &'a Logged<'a>,
    number: usize,
    request: &'a Request,
    place: usize,
}

impl Start<'_> {
    fn has_setpoint(&self, evidence: &Evidence<'_>, register: u8) -> bool {
        let (history, index) = (evidence.history, self.logged.id.index);
        let is_its =
            |it: &Request| it.controller == self.request.controller && writes(&it.pdu, register);
        let sent = history.requests[..self.number].iter().rposition(is_its);
        let Some(sent) = sent else { return true };
        let mut runs = history.deliveries[..self.place].iter().filter(|it| {
            it.controller == self.request.controller
                && writes(&it.pdu, register)
                && it.answer.as_ref().is_none_or(|it| it[0] < 0x80)
        });
        let held = runs.next_back();
        // A station that doesn't wait may have gone on to its next recipe.
        let mut wanted = history.requests[sent..].iter().filter(|it| is_its(it));
        if held.is_some_and(|held| wanted.any(|it| it.pdu == held.pdu)) {
            return true;
        }
        let excuses = |why, applies| evidence.excuses(why, self.number, applies);
        let mut earlier = evidence.writes.range((self.cell, 0)..(self.cell, index)).map(|it| it.1);
        let last = earlier.clone().rfind(|it| it.request.is_some_and(|it| is_its(it.1)));
        let Some((last, (last_number, last_request))) = last.and_then(|it| Some((it, it.request?)))
        else {
            return excuses("interlock: an address's very first write was lost", true);
        };
        if last_number >= sent {
            let held = held.and_then(|it| evidence.writes.get(&(self.cell, it.write?.index)));
            return held.is_some_and(|it| evidence.defeats_order(it))
                || last.delivery.is_some_and(|it| evidence.is_one_behind(it.1));
        }
        let records = &evidence.records[self.cell][..last.id.index as usize];
        let is_raised = records.iter().any(|it| {
            matches!(
                it,
                Record::Genesis { version: 8.., .. } | Record::Note { topic: Topic::Upgraded, .. }
            )
        });
        let is_unused = !earlier.any(|it| {
            it.id.index > last.id.index
                && it.write.controller == last.write.controller
                && it.delivery.is_some()
                && writes(it.write.pdu, Settings::RECIPE[3])
        });
        // A reset after one request passes for a close, though it may have destroyed further ones.
        let is_closed = history.connections[last_request.connection()].closed_at.is_some()
            && (last_request.connection() != history.requests[sent].connection()
                || last_request.earlier == 0);
        excuses("interlock: the cell was of level 7", !is_raised)
            || excuses(
                "interlock: a closed connection's write served its one start",
                is_closed && is_unused,
            )
    }
}

fn writes(pdu: &[u8], register: u8) -> bool {
    matches!(*pdu, [16, 0, first, 0, 2, ..] if first == register)
}

//! Words for the setpoints that an interlock lacks.

use std::collections::BTreeSet;

use qgate_chain::{Doubt, Missing};

/// Its name, and how many addresses it has.
pub fn range(it: &Missing) -> (String, u32) {
    let unit = if it.doubt == Doubt::Unseen { String::new() } else { format!("unit {} ", it.unit) };
    (format!("{unit}{}", it.span), it.span.count())
}

/// For each station that has written some of them, why they are in doubt and what to change.
pub fn advice(lacking: &[Missing]) -> Vec<String> {
    let causes = BTreeSet::from_iter(lacking.iter().map(|it| (it.doubt, it.host)));
    Vec::from_iter(causes.into_iter().map(|(doubt, host)| {
        let station = host.map_or("a station".into(), |it| it.to_string());
        match doubt {
            Doubt::Unconfirmed => format!(
                "A write from {station} was dropped, or the controller didn't confirm it exactly; \
                 `qgate log` shows which. Leave a setpoint that always gets exception 5 or another \
                 value out of the interlock."
            ),
            Doubt::Broken | Doubt::Unanswered => format!(
                "The connection from {station} has broken, or didn't answer a probe in time. If that \
                 recurs, have it send the start on the same connection or close that first, or \
                 raise deadline_ms and take it out of unprobed_hosts."
            ),
            Doubt::Spent => format!(
                "The writes from {station} came over UDP or on a connection that has closed, so they \
                 serve only one start, and none after a fault. Have it keep one TCP connection open, \
                 or write each setpoint once before every start."
            ),
            Doubt::Unseen => "A fault has followed the adding of this interlock, so send the whole \
                              recipe again. Addresses that no recipe uses need no write."
                .into(),
        }
    }))
}

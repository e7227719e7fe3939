//! Says in words how the station rules of one cell have changed.

use std::collections::BTreeSet;

use crate::{Plant, RuleMode, Station};

impl RuleMode {
    /// The sentence for a cell that has taken up this mode, if it had another before.
    pub fn change_from(self, before: Self) -> Option<&'static str> {
        (self != before).then_some(match self {
            Self::Enforce => "the rules are now enforced",
            Self::Report => "what the rules forbid is now let through, and only reported",
        })
    }
}

impl Plant {
    /// One sentence for each rule about who may read and write in `cell`.
    pub fn rules_in_words(&self, cell: &str) -> Vec<String> {
        let reports = self.cell(cell).is_some_and(|it| it.rules == RuleMode::Report);
        let mode = reports.then_some("what the rules forbid is let through, and only reported");
        let listing = (!self.stations.is_empty()).then_some("only listed stations get through");
        let facts =
            facts(&self.stations, Some(cell)).into_iter().map(|(station, fact)| match fact {
                Fact::Host(host) => format!("{station} has host {host}"),
                Fact::Write(rule) => format!("{station} may write {rule}"),
            });
        mode.into_iter().chain(listing).map(String::from).chain(facts).collect()
    }

    /// One sentence for each difference from `before` in who may read and write in `cell`.
    pub fn rule_changes(&self, before: &[Station], cell: &str) -> Vec<String> {
        self.station_changes(before, Some(cell))
    }

    /// The same for one `cell`, or for all.
    pub(crate) fn station_changes(&self, before: &[Station], cell: Option<&str>) -> Vec<String> {
        let mut changes = match (before.is_empty(), self.stations.is_empty()) {
            (false, true) => return vec!["every host may now read and write".into()],
            (true, false) => vec!["only listed stations get through".into()],
            _ => Vec::new(),
        };
        if before == self.stations {
            return changes;
        }
        let (old, new) = (facts(before, cell), facts(&self.stations, cell));
        for (station, fact) in old.difference(&new) {
            changes.push(match fact {
                Fact::Host(host) => format!("{station} loses host {host}"),
                Fact::Write(rule) => format!("{station} may no longer write {rule}"),
            });
        }
        for (station, fact) in new.difference(&old) {
            changes.push(match fact {
                Fact::Host(host) => format!("{station} gains host {host}"),
                Fact::Write(rule) => format!("{station} may write {rule}"),
            });
        }
        changes
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Host(crate::Subnet),
    Write(String),
}

fn facts<'a>(stations: &'a [Station], cell: Option<&str>) -> BTreeSet<(&'a str, Fact)> {
    let of_station = |station: &'a Station| {
        let hosts = station.hosts.iter().map(|&host| Fact::Host(host));
        let rules = station.write.iter().filter(|rule| cell.is_none_or(|it| rule.covers_cell(it)));
        let rules = rules.map(|rule| Fact::Write(rule.to_string()));
        hosts.chain(rules).map(|fact| (&*station.name, fact))
    };
    stations.iter().flat_map(of_station).collect()
}

//! Says in words how the station rules of one cell have changed.

use std::collections::BTreeSet;

use jiff::Timestamp;

use crate::{Plant, RuleMode, Subnet};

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
        let listing = (!self.stations.is_empty()).then(|| self.listing(Some(cell)));
        let facts = self.facts(Some(cell)).into_iter().map(|(station, fact)| match fact {
            Fact::Host(host) => format!("{station} has host {host}"),
            Fact::Role(role) => format!("{station} has role {role:?}"),
            fact => format!("{station} {}", fact.begins()),
        });
        mode.into_iter().chain(listing).map(String::from).chain(facts).collect()
    }

    /// One sentence for each difference from `before` in who may read and write in `cell`.
    pub fn rule_changes(&self, before: &Self, cell: &str) -> Vec<String> {
        self.station_changes(before, Some(cell))
    }

    /// The same for one `cell`, or for all.
    pub(crate) fn station_changes(&self, before: &Self, cell: Option<&str>) -> Vec<String> {
        let mut changes = match (before.stations.is_empty(), self.stations.is_empty()) {
            (false, true) => return vec!["every host may now read and write".into()],
            (true, false) => vec![self.listing(cell).into()],
            _ => Vec::new(),
        };
        let [old_hall, new_hall] = [before, self].map(|it| it.cell(cell?)?.hall.as_ref());
        if before.stations == self.stations && old_hall == new_hall {
            return changes;
        }
        let (old, new) = (before.facts(cell), self.facts(cell));
        // A station that is gone has been freed of nothing.
        let is_news = |(station, fact): &&(&str, Fact)| {
            matches!(fact, Fact::Host(_) | Fact::Role(_) | Fact::Rule(..))
                || self.station(station).is_some()
        };
        let ended = old.difference(&new).filter(is_news);
        changes.extend(ended.map(|(station, fact)| format!("{station} {}", fact.ends())));
        changes.extend(
            new.difference(&old).map(|(station, fact)| format!("{station} {}", fact.begins())),
        );
        changes
    }

    /// What having a list of stations means for one `cell`, or for all.
    fn listing(&self, cell: Option<&str>) -> &'static str {
        let cells = self.cells.iter().filter(|it| cell.is_none_or(|name| it.name == name));
        let reporting = cells.clone().filter(|it| it.rules == RuleMode::Report).count();
        match reporting {
            0 => "only listed stations get through",
            _ if reporting == cells.count() => "hosts of no listed station are reported",
            _ => "only listed stations get through, except in the cells that only report",
        }
    }

    fn facts(&self, cell: Option<&str>) -> BTreeSet<(&str, Fact)> {
        let cell = cell.map(|name| self.cell(name).cloned().unwrap_or_default());
        let mut facts = BTreeSet::new();
        for station in &self.stations {
            let hosts = station
                .hosts
                .iter()
                .copied()
                .map(Fact::Host)
                .chain(station.role.clone().map(Fact::Role));
            let rules = station.lists().flat_map(|(verb, rules)| {
                let own =
                    rules.iter().filter(|it| cell.iter().all(|cell| it.target.covers_cell(cell)));
                own.map(move |rule| Fact::Rule(verb, rule.to_string()))
            });
            let terms = [
                station.read.as_ref().map(|_| Fact::ReadsByRule),
                station.until.map(Fact::Until),
                station.station_timeout.map(|it| Fact::Timeout(it.as_millis())),
                station.on_failover.map(|it| Fact::OnFailover(it.name())),
            ];
            let all = hosts.chain(rules).chain(terms.into_iter().flatten());
            facts.extend(all.map(|fact| (&*station.name, fact)));
        }
        facts
    }
}

/// Something that is true of a station.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Host(Subnet),
    Role(String),
    Until(Timestamp),
    /// Its `station_timeout_ms`.
    Timeout(u128),
    OnFailover(&'static str),
    ReadsByRule,
    /// The name of its list, and its text.
    Rule(&'static str, String),
}

impl Fact {
    fn begins(&self) -> String {
        match self {
            Self::Host(host) => format!("gains host {host}"),
            Self::Role(role) => format!("gains role {role:?}"),
            Self::Until(time) => format!("has its rights until {time}"),
            Self::Timeout(ms) => format!("has station_timeout_ms = {ms}"),
            Self::OnFailover(name) => format!("has on_failover = {name:?}"),
            Self::ReadsByRule => "needs a rule to read".into(),
            Self::Rule(verb, rule) => format!("may {verb} {rule}"),
        }
    }

    fn ends(&self) -> String {
        match self {
            Self::Host(host) => format!("loses host {host}"),
            Self::Role(role) => format!("loses role {role:?}"),
            Self::Until(time) => format!("no longer has until = {time}"),
            Self::Timeout(ms) => format!("no longer has station_timeout_ms = {ms}"),
            Self::OnFailover(name) => format!("no longer has on_failover = {name:?}"),
            Self::ReadsByRule => "may read everything".into(),
            Self::Rule(verb, rule) => format!("may no longer {verb} {rule}"),
        }
    }
}

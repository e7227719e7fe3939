//! Drafts station rules from the requests that a plant has seen.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::{self, Write};
use std::time::Duration;

use qgate_modbus::Access;
use qgate_text::printable;
use toml::Value;

use super::breaches::Breaches;
use super::effect::{Effect, returns_values};
use super::rule::{Cells, Function, Rule, Subject, Target};
use super::seen::{Count, Line, Seen};
use super::{Attempt, Grant, Refusal, Rules};
use crate::{Caller, Cell, Controller, Station};

/// How often a cell that only reports notes again that a host reads without the right to.
pub const READER_NOTE_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// The narrowest rules that a plant must add to allow some writes and readers. It never lifts a
/// limit or an `until`, and lists the requests that broke those instead.
#[derive(Debug)]
pub struct Draft<'a> {
    rules: &'a Rules,
    visits: foldhash::HashMap<VisitKey<'a>, Visit<'a>>,
    breaches: Breaches,
}

/// Who came to which cell and controller.
type VisitKey<'a> = (Caller<String>, &'a str, &'a str);

/// One caller at one controller.
#[derive(Clone, Debug)]
struct Visit<'a> {
    cell: &'a Cell,
    controller: &'a Controller,
    grant: Grant,
    /// What needs a new rule.
    seen: Seen<'a>,
    /// It wrote what only a station that had ended allowed.
    overdue: bool,
    /// The names that several of its tags have, in lower case. Bounds on one would bind them all.
    shared_names: HashSet<String>,
}

/// Hosts that need the same rules, or the certificates of one role.
struct Role<'a> {
    callers: Vec<Caller<String>>,
    /// Those that they have already, if any of them is restricted.
    stations: Vec<&'a Station>,
    visits: BTreeMap<[&'a str; 2], Visit<'a>>,
}

impl<'a> Draft<'a> {
    /// A draft that adds nothing to `rules`.
    pub fn new(rules: &'a Rules) -> Self {
        Self { rules, visits: Default::default(), breaches: Breaches::default() }
    }

    /// The text of the note that `caller` reads from `controller`, and perhaps what.
    pub fn reader_note<'c>(
        caller: impl Into<Caller<&'c str>>,
        controller: &str,
        read: Option<Attempt<'_>>,
    ) -> String {
        let what = read.map(Rule::words_for_read).unwrap_or_default();
        format!("{} reads from {controller}{what}", caller.into())
    }

    /// Adds the read that such a `note` tells of, unless a rule allows it or once did.
    pub fn add_reader(&mut self, cell: &str, note: &str) {
        let parts = note.rsplit_once(" reads from ");
        let parsed = parts.and_then(|(caller, it)| {
            Some((Caller::parse(caller)?, format!("{cell}/{it}").parse::<Rule>().ok()?))
        });
        let is_open = self.rules.stations.is_empty();
        if let Some((caller, rule)) = parsed
            && let Some(name) = &rule.target.controller
            && let Some(visit) = self.visit(caller, [cell, name])
            && (is_open || !visit.grant.has_had_read(&rule))
        {
            visit.seen.reads.insert(rule.to_string());
        }
    }

    /// Adds a write, unless a station's rule allows it or the plant no longer has its controller.
    /// It may be a sample that stands for any `count` of writes with other values.
    pub fn add_write<'c>(
        &mut self,
        caller: impl Into<Caller<&'c str>>,
        [cell, name]: [&str; 2],
        attempt: Attempt<'_>,
        count: u32,
    ) {
        let (rules, Attempt { unit, pdu, time_us }) = (self.rules, attempt);
        let caller = caller.into();
        let Some(key) = self.key(caller, [cell, name]) else { return };
        let visit = self.visits.entry(key).or_insert_with_key(|key| Visit::new(rules, key));
        let Visit { controller, grant, seen, overdue, .. } = visit;
        let (is_open, early) =
            (rules.stations.is_empty(), Attempt { time_us: i64::MIN, ..attempt });
        if returns_values(pdu[0]) && (is_open || !grant.may_have_answer(early)) {
            seen.reads.insert(format!("{cell}/{name}{}", Rule::words_for_read(attempt)));
        }
        let needs_rule = match grant.judge_effect(controller, attempt) {
            Ok(()) => false,
            Err(Refusal::OutOfRange { breach, .. }) => {
                self.breaches.add(format!("{cell}/{name}: {caller}"), breach);
                false
            }
            Err(Refusal::Denied)
                if grant.judge(controller, Access::Write, early) == Err(Refusal::Denied) =>
            {
                true
            }
            Err(Refusal::Denied) => {
                *overdue = true;
                false
            }
        };
        if needs_rule || is_open {
            let (effect, count) = (Effect::of(controller, pdu), Count::at(time_us, count));
            let is_unknown = matches!(effect, Effect::Unknown(_));
            match effect.reach(controller, pdu) {
                Some(span) => {
                    let all = || rules.tags.within(cell, name, unit, span).into_iter();
                    let tags = || all().filter(|tag| tag.can_be_limited()).collect();
                    seen.add_span((unit, span), effect, count, tags);
                }
                None => seen.add_function((unit, Function::of(pdu)), is_unknown, count),
            }
        }
    }

    /// A sentence for each kind of write that broke a limit or came after its station's end.
    pub fn objections(&self) -> Vec<String> {
        let overdue = self.visits.iter().filter(|(_, visit)| visit.overdue);
        let overdue = overdue.map(|((caller, cell, name), _)| {
            format!("{cell}/{name}: {caller} wrote after its rights had ended")
        });
        let mut sentences =
            Vec::from_iter(self.breaches.in_words("broke").map(|(words, _)| words).chain(overdue));
        sentences.sort();
        sentences.iter().map(|sentence| printable(sentence)).collect()
    }

    /// A `[[station]]` section for each set of hosts that wrote the same. The values and the reads
    /// that were seen are rules if it `is_tight`, and otherwise comments.
    pub fn to_toml(&self, is_tight: bool) -> String {
        let section = |role: Role<'_>| {
            let mut text =
                format!("[[station]]\nname = \"{}\"\n", self.free_name(&role.callers[0]));
            role.write(&mut text, is_tight).expect("a string takes any text");
            text
        };
        Vec::from_iter(self.roles().into_iter().map(section)).join("\n")
    }

    fn key(&self, caller: Caller<&str>, [cell, name]: [&str; 2]) -> Option<VisitKey<'a>> {
        let cell = self.rules.cell(cell)?;
        Some((caller.owned(), &cell.name, &cell.controller(name)?.name))
    }

    fn visit(&mut self, caller: Caller<&str>, place: [&str; 2]) -> Option<&mut Visit<'a>> {
        let key = self.key(caller, place)?;
        Some(self.visits.entry(key).or_insert_with_key(|key| Visit::new(self.rules, key)))
    }

    fn roles(&self) -> Vec<Role<'a>> {
        let mut callers = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&(ref caller, cell, name), visit) in &self.visits {
            callers.entry(caller.borrowed()).or_default().insert([cell, name], visit);
        }
        let (mut roles, mut numbers) = (Vec::new(), HashMap::new());
        for (caller, visits) in callers {
            let lines = visits.values().flat_map(|visit| visit.lines());
            let ranges = lines.filter(|line| line.rule.bounds.is_none());
            let ranges = Vec::from_iter(ranges.map(|line| line.rule.to_string()));
            if ranges.is_empty() && visits.values().all(|visit| visit.seen.reads.is_empty()) {
                continue;
            }
            let stations =
                Vec::from_iter(self.rules.plant.stations.iter().filter(|it| it.has(caller)));
            let stations =
                if stations.iter().any(|it| is_restricted(it)) { stations } else { Vec::new() };
            let alone = matches!(caller, Caller::Role(_)).then_some(caller);
            let key = (alone, ranges, Vec::from_iter(stations.iter().map(|it| &it.name)));
            let number = *numbers.entry(key).or_insert_with(|| {
                roles.push(Role { callers: Vec::new(), stations, visits: BTreeMap::new() });
                roles.len() - 1
            });
            roles[number].callers.push(caller.owned());
            for (place, visit) in visits {
                let own = roles[number].visits.entry(place);
                own.and_modify(|own| own.seen.merge(&visit.seen)).or_insert_with(|| visit.clone());
            }
        }
        roles
    }

    fn free_name(&self, caller: &Caller<String>) -> String {
        let plain = match caller {
            Caller::Host(host) => format!("host-{host}"),
            Caller::Role(role) => format!("role-{role:.40}"),
        };
        let plain = plain.replace(|it| !crate::check::is_name_char(it), "-");
        let mut names = [plain.clone()].into_iter().chain((2..).map(|n| format!("{plain}-{n}")));
        let stations = &self.rules.plant.stations;
        let is_free = |name: &String| !stations.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        names.find(is_free).expect("there is no end of names")
    }
}

/// Whether a further station of its hosts would have anything to repeat.
fn is_restricted(Station { write, read, until, .. }: &Station) -> bool {
    read.is_some() || until.is_some() || write.iter().any(|rule| rule.bounds.is_some())
}

impl<'a> Visit<'a> {
    fn new(rules: &'a Rules, (caller, cell, name): &VisitKey<'_>) -> Self {
        let grant = rules.grant(caller.borrowed(), cell, name);
        let cell = rules.cell(cell).expect("the key came from the plant");
        let controller = cell.controller(name).expect("the key came from the plant");
        let mut names = HashSet::new();
        let all = rules.tags.of(&cell.name, name).iter().map(|tag| tag.name.to_lowercase());
        let shared_names = all.filter(|it| !names.insert(it.clone())).collect();
        Self { cell, controller, grant, seen: Seen::default(), overdue: false, shared_names }
    }

    fn target(&self) -> Target {
        let (cells, name) = (Cells::One(self.cell.name.clone()), self.controller.name.clone());
        Target { cells, controller: Some(name) }
    }

    fn lines(&self) -> Vec<Line> {
        let mut lines = self.seen.lines(&self.target());
        lines.retain(|line| match &line.rule.subject {
            Subject::Tag(name) => !self.shared_names.contains(&name.to_lowercase()),
            _ => true,
        });
        lines
    }

    /// A bounded `rule`, narrowed to what was written here.
    fn parts_of(&self, rule: &Rule) -> Vec<Rule> {
        let part = |(unit, subject)| Rule {
            target: self.target(),
            unit: rule.unit.or(unit),
            subject,
            bounds: rule.bounds.clone(),
        };
        self.seen.parts_of(&rule.subject).into_iter().map(part).collect()
    }
}

impl Role<'_> {
    /// A host has the rights of all its stations, so a further one must repeat their restrictions.
    fn write(&self, out: &mut String, is_tight: bool) -> fmt::Result {
        let hosts = self.callers.iter().map(|host| Value::from(host.to_string()));
        match &self.callers[..] {
            [Caller::Role(role)] => writeln!(out, "role = {}", Value::from(&**role))?,
            _ => writeln!(out, "hosts = {}", Value::Array(hosts.collect()))?,
        }
        if let Some(end) =
            self.stations.iter().max_by_key(|it| it.until_us()).and_then(|it| it.until)
        {
            writeln!(out, "until = {end}")?;
        }
        let lines = Vec::from_iter(self.visits.values().flat_map(Visit::lines));
        let optional = if is_tight { "" } else { "# " };
        if !lines.is_empty() {
            writeln!(out, "write = [")?;
            let (limits, mut bounded) = (self.limits(), HashSet::new());
            for (station, rule) in &limits {
                if bounded.insert((&rule.target, rule.unit, &rule.subject)) {
                    writeln!(
                        out,
                        "    {},  # as in {}",
                        Value::from(rule.to_string()),
                        station.name
                    )?;
                }
            }
            for Line { rule, comment } in &lines {
                let mark = match rule.bounds {
                    None => "",
                    Some(_) if bounded.insert((&rule.target, rule.unit, &rule.subject)) => optional,
                    Some(_) => continue,
                };
                let gap = if comment.is_empty() { "" } else { "  # " };
                writeln!(out, "    {mark}{},{gap}{comment}", Value::from(rule.to_string()))?;
            }
            writeln!(out, "]")?;
        }
        let lasts_longest =
            |it: &&&Station| self.stations.iter().all(|other| other.until_us() <= it.until_us());
        if !self.stations.iter().filter(lasts_longest).any(|it| it.read.is_none()) {
            let mark = if self.stations.is_empty() { optional } else { "" };
            let reads = self.visits.values().flat_map(|visit| &visit.seen.reads);
            let reads =
                String::from_iter(reads.map(|it| format!("\n{mark}    {},", Value::from(&**it))));
            let end = if reads.is_empty() { String::new() } else { format!("\n{mark}") };
            writeln!(out, "{mark}read = [{reads}{end}]")?;
        }
        Ok(())
    }

    /// The limits that its stations have at the controllers where it needs to write more.
    fn limits(&self) -> Vec<(&Station, Rule)> {
        let (mut stations, mut limits) = (self.stations.clone(), Vec::new());
        stations.sort_by_key(|it| std::cmp::Reverse(it.until_us()));
        for &station in &stations {
            for rule in station.write.iter().filter(|it| it.bounds.is_some()) {
                let mut written = self.visits.values().filter(|it| {
                    it.seen.has_writes()
                        && rule.target.covers_cell(it.cell)
                        && rule.target.covers_controller(it.controller)
                });
                // A limit also grants, so a whole copy would outlast a station that ends sooner.
                let copies = match station.until_us() < stations[0].until_us() {
                    true => written.flat_map(|it| it.parts_of(rule)).collect(),
                    false => Vec::from_iter(written.next().map(|_| rule.clone())),
                };
                limits.extend(copies.into_iter().map(|it| (station, it)));
            }
        }
        limits
    }
}

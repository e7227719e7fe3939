//! Holds the auditor's answers, from every kind of copy, against the truth about a model plant.

mod plant;

use std::collections::BTreeMap;
use std::ops::Range;
use std::{fs, thread};

use plant::{Mix, Plant, UNLOGGED_CHANGES, register};
use qgate_audit::log::{Labels, Query, Utc};
use qgate_audit::search::Replica;
use qgate_history::block_of;
use serde_json::Value;

use crate::nodes::{FolderNodes, in_quorum};
use crate::records::{SECOND, after};
use crate::report::GUARDED;
use crate::site::{NODES, Site};

/// A running node, the sound places that a command can be given, and two folders that lack records.
const COPIES: [&str; 6] = ["node", "a", "archive", "export", DAMAGED, LAGGING];
const DAMAGED: &str = "b";
const LAGGING: &str = "c";
/// What a search says if a device may have had writes that it lacks.
const WARNINGS: [&str; 7] = [
    "was released",
    "accepted a loss",
    "were passed",
    "was not guarded",
    "no two nodes ran",
    "damage in this copy",
    "covers only the time",
];

struct Audit {
    plant: Plant,
    site: Site,
    rng: fastrand::Rng,
    /// The last second of which the lagging copy has records.
    lags_from: i64,
    /// How many answers there were of each kind.
    counts: BTreeMap<&'static str, u32>,
}

/// The middle of a second.
fn at(second: i64) -> Utc {
    Utc(after(second * SECOND + SECOND / 2))
}

/// Fails with the first untrue answer.
fn audit(seed: u64, mix: Mix) -> Result<BTreeMap<&'static str, u32>, String> {
    let plant = Plant::run(seed, mix);
    let (site, cut) = (plant.site(), &plant.deeds[plant.deeds.len() / 3]);
    fs::create_dir(site.path("archive")).unwrap();
    site.qgate("archive plant a --to archive").expect(0, "");
    let export = site.qgate(&format!("export plant a --cell paint --start {}", cut.index));
    fs::write(site.path("export"), export.expect(0, "").out).unwrap();
    for copy in &COPIES[1..4] {
        site.qgate(&format!("verify plant {copy} --records-only"))
            .expect(0, "all signed by two nodes");
    }
    let mut rng = fastrand::Rng::with_seed(seed);
    let (bodies, (held, lags_from)) = (&plant.chain.bodies, plant.checkpoints[rng.usize(8..16)]);
    for (node, bodies) in [(DAMAGED, &bodies[..]), (LAGGING, &bodies[..held])] {
        site.fill(node, bodies, &site.sign(&NODES, bodies));
        plant.chain.shelve(&site.path(node));
    }
    if mix != Mix::Plain {
        site.damage_block(DAMAGED, rng.u64(..block_of(bodies.len() as u64)));
    }
    let (exported_from, end) = (cut.second + 60, plant.now - 10);
    let mut audit = Audit { plant, site, rng, lags_from, counts: BTreeMap::new() };
    for copy in COPIES.into_iter().filter(|&it| mix != Mix::Plain || it != LAGGING) {
        let start = if copy == "export" { exported_from } else { 4 };
        for _ in 0..12 {
            let from = audit.rng.i64(start..end - 40) | 1;
            let times = from..from + 2 * audit.rng.i64(1..20);
            audit.state(copy, from)?;
            audit.report(
                copy,
                &[("from", at(times.start).to_string()), ("to", at(times.end).to_string())],
                &times,
            )?;
            audit.changes(copy, &times)?;
            audit.log(copy, &times)?;
            audit.search(copy, &times)?;
        }
        for (lot, times) in audit.plant.lots().into_iter().filter(|_| copy != "export") {
            audit.report(copy, &[("lot", lot.to_string())], &times)?;
        }
    }
    Ok(audit.counts)
}

impl Audit {
    /// The answer and the notes beside it, unless a copy refuses for what it really lacks.
    fn ask(
        &mut self,
        copy: &str,
        command: &str,
        options: &[(&str, String)],
    ) -> Result<Option<[String; 2]>, String> {
        let failed = |why| format!("{command} {options:?} on {copy} failed: {why}");
        if copy == "node" {
            let fields =
                String::from_iter(options.iter().map(|(name, it)| format!("&{name}={it}")));
            let query = format!("cell=paint{fields}");
            let answer = match command {
                "log" => self.search_nodes(&query),
                _ => self.site.serve(command, &query),
            };
            let answer = answer.map_err(failed)?;
            let (notes, lines) =
                answer.split_inclusive('\n').partition(|it| it.starts_with("{\"note\""));
            return Ok(Some([lines, notes]));
        }
        let words = String::from_iter(options.iter().map(|(name, it)| format!(" --{name} {it}")));
        let plant = if command == "log" { "--plant plant" } else { "plant" };
        let said = self
            .site
            .qgate(&format!("{command} {plant} {copy} --cell paint{}", words.replace(" true", "")));
        let lacks: &[_] = match copy {
            DAMAGED => &["is not intact"],
            LAGGING => &["covers only the time up to", "has no lot named"],
            _ => &[],
        };
        if said.code == 0 {
            return Ok(Some([said.out, said.err]));
        }
        *self.counts.entry("refused").or_default() += 1;
        if lacks.iter().any(|it| said.err.contains(it)) { Ok(None) } else { Err(failed(said.err)) }
    }

    /// The damaged and the lagging node are asked before the leader, which has all the records.
    fn search_nodes(&self, query: &str) -> Result<String, String> {
        let (nodes, len) = (FolderNodes::of(&self.site), self.plant.chain.bodies.len() as u64);
        for node in NODES {
            nodes.say_of_paint(node, Replica { leads: node == "a", ..in_quorum(len) });
        }
        let labels = Labels { plant: Some(self.site.plant()), ..Labels::default() };
        let ask = |more: &str| {
            let (query, mut out) = (Query::from_url_query(&format!("{query}{more}")), Vec::new());
            qgate_audit::answer(&mut nodes.remote(), &query.unwrap(), &labels, &mut out)
                .map(|()| String::from_utf8(out).unwrap())
                .map_err(|it| it.to_string())
        };
        let answer = ask("&partial=true")?;
        if WARNINGS.iter().any(|it| answer.contains(it)) && ask("").is_ok() {
            return Err("without `partial`, it passes for whole".into());
        }
        Ok(answer)
    }

    /// The second after the last that a copy can speak of.
    fn end_of(&self, copy: &str) -> i64 {
        if copy == LAGGING { self.lags_from } else { self.plant.now }
    }

    fn count(&mut self, kinds: [&'static str; 2], is_first: bool) {
        *self.counts.entry(kinds[usize::from(!is_first)]).or_default() += 1;
    }

    fn was_guarded(&self, times: &Range<i64>) -> bool {
        self.plant.lapses.iter().all(|it| it.end <= times.start || times.end <= it.start)
    }

    fn state(&mut self, copy: &str, second: i64) -> Result<(), String> {
        let options = [("at", at(second).to_string()), ("format", "jsonl".into())];
        let Some([text, _]) = self.ask(copy, "state", &options)? else { return Ok(()) };
        let parts = text.lines().map(|it| it.parse::<Value>().unwrap());
        for line in parts.flat_map(|it| it["lines"].as_array().cloned().unwrap_or(vec![it])) {
            let [unit, address] = ["unit", "address"].map(|it| line[it].as_u64().unwrap() as u8);
            let truth = self
                .plant
                .value(register(line["controller"].as_str().unwrap(), unit, address), second);
            self.count(["uncertain", "certain"], line["value"].is_null());
            if line["value"].as_f64().is_some_and(|it| it != f64::from(truth)) {
                return Err(format!("it held {truth} at {}, and {copy} says {line}", at(second)));
            }
        }
        Ok(())
    }

    /// The report must cover `times`.
    fn report(
        &mut self,
        copy: &str,
        options: &[(&str, String)],
        times: &Range<i64>,
    ) -> Result<(), String> {
        let Some([page, _]) = self.ask(copy, "report", options)? else { return Ok(()) };
        let end =
            if page.contains("this folder covers only") { self.end_of(copy) } else { i64::MAX };
        let times = &(times.start..times.end.min(end));
        let wrong =
            |what: &str| Err(format!("the report {options:?} of {copy} on {times:?} {what}"));
        let is_guarded = page.contains(GUARDED) || page.contains("Guarded as far as");
        self.count(["guarded", "unguarded"], is_guarded);
        self.count(
            ["warned", "unwarned"],
            page.matches("<b class=\"warn\">").count() > page.matches("had not ended").count(),
        );
        if is_guarded && !self.was_guarded(times) {
            return wrong("calls a lapse guarded");
        }
        let table = page
            .split_once("<table id=\"changes\">")
            .map_or("", |it| it.1.split("</table>").next().unwrap());
        for deed in &self.plant.deeds {
            let is_its = |row: &&str| {
                row.ends_with(&format!(">{}</td>", deed.index)) && !row.contains("if unit")
            };
            let old = table
                .split("</tr>")
                .find(is_its)
                .map(|row| row.split(" → ").next().unwrap().rsplit('>').next().unwrap());
            if old.is_some_and(|it| it != "?" && it != deed.old.to_string()) {
                return wrong(&format!("has a false old value for record {}", deed.index));
            } else if old.is_none() && deed.old != deed.new && times.contains(&deed.second) {
                return wrong(&format!("lacks the change of record {}", deed.index));
            }
        }
        Ok(())
    }

    /// A plain search from `times` on must list each confirmed write, and not pass for whole if a
    /// device may have had others.
    fn log(&mut self, copy: &str, times: &Range<i64>) -> Result<(), String> {
        let end = self.end_of(copy);
        let deeds =
            self.plant.deeds.iter().filter(|it| times.start < it.second && it.second <= end);
        let deeds = Vec::from_iter(deeds.copied());
        let Some(first) = deeds.first() else { return Ok(()) };
        let options = [("start", first.index.to_string()), ("format", "jsonl".into())];
        let Some([text, notes]) = self.ask(copy, "log", &options)? else { return Ok(()) };
        if let Some(deed) =
            deeds.iter().find(|it| !text.contains(&format!("\"index\":{},", it.index)))
        {
            return Err(format!("the log of {copy} lacks record {}", deed.index));
        }
        let is_whole = !WARNINGS[..6].iter().any(|it| notes.contains(it));
        if is_whole && !self.was_guarded(&(first.second..end)) {
            return Err(format!(
                "the log of {copy} from record {} on tells of no lapse",
                first.index
            ));
        }
        self.count(["whole", "partial"], is_whole);
        Ok(())
    }

    /// The same for a search of `times`, whose notes may lie anywhere.
    fn search(&mut self, copy: &str, times: &Range<i64>) -> Result<(), String> {
        if self.plant.misdated.iter().any(|it| it.start < times.end && times.start < it.end) {
            return Ok(());
        }
        let [from, to] = [times.start, times.end].map(|it| at(it).to_string());
        let options = [("from", from), ("to", to), ("format", "jsonl".into())];
        let Some([text, notes]) = self.ask(copy, "log", &options)? else { return Ok(()) };
        let is_cut = copy == LAGGING && notes.contains(WARNINGS[6]);
        let end = if is_cut { times.end.min(self.lags_from) } else { times.end };
        let mut deeds =
            self.plant.deeds.iter().filter(|it| (times.start..=end).contains(&it.second));
        if let Some(deed) = deeds.find(|it| !text.contains(&format!("\"index\":{},", it.index))) {
            return Err(format!("a search of {times:?} in {copy} lacks record {}", deed.index));
        }
        let is_whole = !is_cut && !WARNINGS[..6].iter().any(|it| notes.contains(it));
        if is_whole && !self.was_guarded(times) {
            return Err(format!("a search of {times:?} in {copy} tells of no lapse"));
        }
        self.count(["whole", "partial"], is_whole);
        Ok(())
    }

    /// A search takes the records' times at their word, so it is given the indexes of `times`.
    fn changes(&mut self, copy: &str, times: &Range<i64>) -> Result<(), String> {
        let Some(start) = self.plant.deeds.iter().position(|it| it.second > times.start) else {
            return Ok(());
        };
        let first = self.plant.deeds[start].index.to_string();
        let options = [("start", first), ("changes", "true".into()), ("format", "jsonl".into())];
        let Some([text, _]) = self.ask(copy, "log", &options)? else { return Ok(()) };
        let end = self.plant.deeds.partition_point(|it| it.second <= self.end_of(copy));
        let lines = Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
        for place in start..end {
            let deed = &self.plant.deeds[place];
            let line = lines.iter().find(|it| it["index"] == deed.index);
            let old = line.map_or(Some(deed.new.into()), |it| it["old_values"][0].as_u64());
            if old.is_some_and(|it| it != u64::from(deed.old)) {
                let (index, truth) = (deed.index, deed.old);
                return Err(format!("record {index} replaced {truth}, and {copy} says {old:?}"));
            }
            self.count(["shown", "hidden"], line.is_some());
        }
        Ok(())
    }
}

#[test]
fn every_certain_value_is_true_and_every_change_and_lapse_is_told() {
    let seeds = std::env::var("QGATE_STATE_SEEDS").map_or(6, |it| it.parse().unwrap());
    let (mut all, mut failures) = (BTreeMap::<_, u32>::new(), Vec::new());
    for some in Vec::from_iter(0..seeds).chunks(6) {
        let start = |&seed: &u64| (seed, thread::spawn(move || audit(seed, Mix::Eventful)));
        for (seed, run) in Vec::from_iter(some.iter().map(start)) {
            let counts =
                run.join().unwrap().map_err(|why| failures.push(format!("seed {seed}: {why}")));
            counts
                .into_iter()
                .flatten()
                .for_each(|(kind, count)| *all.entry(kind).or_default() += count);
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    println!("{all:?}");
    assert!(["certain", "guarded", "hidden"].iter().all(|it| u64::from(all[it]) > 20 * seeds));
}

#[test]
fn a_plain_history_is_certain_and_guarded_and_raises_no_alarm() {
    let counts = audit(1, Mix::Plain).unwrap();
    assert!(
        counts.keys().eq(&["certain", "guarded", "hidden", "shown", "unwarned", "whole"]),
        "{counts:?}"
    );
}

#[test]
fn a_chain_that_lacks_one_kind_of_record_is_found_out() {
    let find =
        |kind| thread::spawn(move || (0..6).find_map(|seed| audit(seed, Mix::Lying(kind)).err()));
    for (kind, search) in Vec::from_iter((0..UNLOGGED_CHANGES).map(find)).into_iter().enumerate() {
        let why = search.join().unwrap();
        println!("{kind}: {why:?}");
        assert!(why.as_ref().is_some_and(|it| !it.contains("failed")), "{kind}: {why:?}");
    }
}

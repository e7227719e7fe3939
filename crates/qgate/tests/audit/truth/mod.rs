//! Holds the auditor's answers, from every kind of copy, against the truth about a model plant.

mod plant;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use plant::{Mix, Plant, UNLOGGED_CHANGES, register};
use qgate_audit::log::Utc;
use serde_json::Value;

use crate::records::{SECOND, after};
use crate::site::Site;

/// A running node, and then the places that a command can be given.
const COPIES: [&str; 4] = ["node", "a", "archive", "export"];

struct Audit {
    plant: Plant,
    site: Site,
    rng: fastrand::Rng,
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
    for copy in &COPIES[1..] {
        site.qgate(&format!("verify plant {copy}")).expect(0, "all signed by two nodes");
    }
    let (exported_from, end) = (cut.second + 60, plant.now - 10);
    let mut audit =
        Audit { plant, site, rng: fastrand::Rng::with_seed(seed), counts: BTreeMap::new() };
    for copy in COPIES {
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
        }
        for (lot, times) in audit.plant.lots().into_iter().filter(|_| copy != "export") {
            audit.report(copy, &[("lot", lot.to_string())], &times)?;
        }
    }
    Ok(audit.counts)
}

impl Audit {
    /// The answer, and the notes beside it.
    fn ask(
        &self,
        copy: &str,
        command: &str,
        options: &[(&str, String)],
    ) -> Result<[String; 2], String> {
        let failed = |why| format!("{command} {options:?} on {copy} failed: {why}");
        if copy == "node" {
            let fields =
                String::from_iter(options.iter().map(|(name, it)| format!("&{name}={it}")));
            let partial = if command == "log" { "&partial=true" } else { "" };
            let answer = self
                .site
                .serve(command, &format!("cell=paint{fields}{partial}"))
                .map_err(failed)?;
            let (notes, lines) =
                answer.split_inclusive('\n').partition(|it| it.starts_with("{\"note\""));
            return Ok([lines, notes]);
        }
        let words = String::from_iter(options.iter().map(|(name, it)| format!(" --{name} {it}")));
        let plant = if command == "log" { "--plant plant" } else { "plant" };
        let said = self
            .site
            .qgate(&format!("{command} {plant} {copy} --cell paint{}", words.replace(" true", "")));
        if said.code == 0 { Ok([said.out, said.err]) } else { Err(failed(said.err)) }
    }

    fn count(&mut self, kinds: [&'static str; 2], is_first: bool) {
        *self.counts.entry(kinds[usize::from(!is_first)]).or_default() += 1;
    }

    fn was_guarded(&self, times: &Range<i64>) -> bool {
        self.plant.lapses.iter().all(|it| it.end <= times.start || times.end <= it.start)
    }

    fn state(&mut self, copy: &str, second: i64) -> Result<(), String> {
        let [text, _] =
            self.ask(copy, "state", &[("at", at(second).to_string()), ("format", "jsonl".into())])?;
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
        let [page, _] = self.ask(copy, "report", options)?;
        let wrong =
            |what: &str| Err(format!("the report {options:?} of {copy} on {times:?} {what}"));
        let is_guarded = !page.contains("Not guarded throughout.");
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
        let deeds = Vec::from_iter(self.plant.deeds.iter().filter(|it| it.second > times.start));
        let Some(first) = deeds.first() else { return Ok(()) };
        let options = [("start", first.index.to_string()), ("format", "jsonl".into())];
        let [text, notes] = self.ask(copy, "log", &options)?;
        if let Some(deed) =
            deeds.iter().find(|it| !text.contains(&format!("\"index\":{},", it.index)))
        {
            return Err(format!("the log of {copy} lacks record {}", deed.index));
        }
        let warnings = ["was released", "accepted a loss", "were passed", "was not guarded"];
        let is_whole = !warnings.iter().any(|it| notes.contains(it));
        if is_whole && !self.was_guarded(&(first.second..self.plant.now)) {
            return Err(format!(
                "the log of {copy} from record {} on tells of no lapse",
                first.index
            ));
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
        let [text, _] = self.ask(
            copy,
            "log",
            &[("start", first), ("changes", "true".into()), ("format", "jsonl".into())],
        )?;
        let lines = Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
        for place in start..self.plant.deeds.len() {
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
    let seeds = std::env::var("QGATE_STATE_SEEDS").map_or(4, |it| it.parse().unwrap());
    let mut all = BTreeMap::<_, u32>::new();
    for seed in 0..seeds {
        let counts = audit(seed, Mix::Eventful).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        counts.into_iter().for_each(|(kind, count)| *all.entry(kind).or_default() += count);
    }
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
    for kind in 0..UNLOGGED_CHANGES {
        let why = (0..6).find_map(|seed| audit(seed, Mix::Lying(kind)).err());
        assert!(why.as_ref().is_some_and(|it| !it.contains("failed")), "{kind}: {why:?}");
    }
}

//! The overview for a terminal: one screen for hundreds of cells, trouble first.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use anstyle::{AnsiColor, Style};

use super::{AddressOverview, CellOverview, Health, NodeState, Overview, Problem};
use crate::{FenceMode, headroom};

const PROBLEMS_SHOWN: usize = 12;
const NAMES_SHOWN: usize = 6;
const MARKS_PER_LINE: usize = 50;
const WIDTH: usize = 100;
const INDENT: &str = "          ";
const BOLD: Style = Style::new().bold();
const DIM: Style = Style::new().dimmed();

impl Overview {
    /// Writes the overview with colours. With `all`, no list is cut short, and every cell and node
    /// gets a line.
    pub fn write_text(&self, out: &mut dyn Write, all: bool) -> io::Result<()> {
        self.write_headline(out)?;
        let shown = if all { usize::MAX } else { PROBLEMS_SHOWN };
        for problem in self.problems.iter().take(shown) {
            write_problem(out, problem, if all { usize::MAX } else { NAMES_SHOWN })?;
        }
        if let hidden @ 1.. = self.problems.len().saturating_sub(shown) {
            writeln!(out, "\n... and {}; see --all", counted(hidden as u64, "more problem"))?;
        }
        self.write_halls(out)?;
        if all {
            self.write_cells(out)?;
            self.write_nodes(out)?;
        }
        self.write_blocked(out, shown)?;
        self.write_addresses(out, all)
    }

    fn write_blocked(&self, out: &mut dyn Write, shown: usize) -> io::Result<()> {
        if !self.blocked.is_empty() {
            writeln!(
                out,
                "\n{BOLD}Blocked attempts{BOLD:#} {DIM}(docs/other-protocols.md){DIM:#}"
            )?;
        }
        for row in self.blocked.iter().take(shown) {
            writeln!(out, "{:>8}  {row}", grouped(row.blocked.count))?;
        }
        match self.blocked.len().saturating_sub(shown) {
            0 => Ok(()),
            hidden => writeln!(out, "{INDENT}... and {hidden} more; see --all"),
        }
    }

    fn write_addresses(&self, out: &mut dyn Write, all: bool) -> io::Result<()> {
        let addresses =
            self.cells.iter().flat_map(|cell| cell.addresses.iter().map(move |it| (cell, it)));
        let mut holders = BTreeMap::<&str, u64>::new();
        addresses.clone().for_each(|(_, it)| {
            *holders.entry(it.holder.as_deref().unwrap_or("nobody")).or_default() += 1
        });
        if all && !holders.is_empty() {
            let width = column(holders.keys().copied()).max("holder".len());
            writeln!(out, "\n{BOLD}{:15}  {:width$}  for{BOLD:#}", "address", "holder")?;
            for (cell, AddressOverview { address, controller, holder }) in addresses {
                let holder = holder.as_deref().unwrap_or("nobody");
                match controller {
                    Some(name) => {
                        writeln!(out, "{address:15}  {holder:width$}  {}/{name}", cell.name)
                    }
                    None => writeln!(out, "{address:15}  {holder:width$}  {} (source)", cell.name),
                }?;
            }
        } else if !holders.is_empty() {
            let counts =
                Vec::from_iter(holders.iter().map(|(node, count)| format!("{node} {count}")));
            writeln!(
                out,
                "\n{}",
                textwrap::fill(&format!("Addresses held: {}", counts.join(", ")), WIDTH)
            )?;
        }

        let has_source =
            |cell: &&CellOverview| cell.addresses.iter().any(|it| it.controller.is_none());
        if let without @ 1.. = self.cells.len() - self.cells.iter().filter(has_source).count() {
            let note = format!(
                "No source_address in {}. There the order of writes holds only through stalls shorter \
                 than transit_max_ms, and a lost leader shuts its busy controllers for that \
                 long. See docs/addresses.md.",
                counted(without as u64, "cell")
            );
            writeln!(out, "\n{DIM}{}{DIM:#}", textwrap::fill(&note, WIDTH))?;
        }
        Ok(())
    }

    fn write_headline(&self, out: &mut dyn Write) -> io::Result<()> {
        let writable = self.cells.iter().filter(|cell| cell.writable).count();
        let up = self.nodes.iter().filter(|node| node.state == NodeState::Up).count();
        let health = self.problems.first().map_or(Health::Ok, |problem| problem.severity);
        let fences: BTreeSet<_> =
            self.nodes.iter().filter_map(|n| n.fence).map(FenceMode::name).collect();
        let fences = fences.into_iter().collect::<Vec<_>>().join(" or ");
        let clause = |count: usize, state: &str| match count {
            0 => String::new(),
            count => format!(", {} {state}", counted(count as u64, "controller")),
        };
        let down = self.cells.iter().flat_map(|cell| {
            cell.controllers_down.iter().filter(|name| !cell.controllers_unmoved.contains(name))
        });
        let unmoved = self.cells.iter().flat_map(|cell| &cell.controllers_unmoved);
        let down = clause(down.count(), "down") + &clause(unmoved.count(), "not cabled yet");
        let style = style(health).bold();
        writeln!(
            out,
            "{style}{writable} of {} writable{down}{style:#}, {up} of {} up, {} writes/s, fence {}",
            counted(self.cells.len() as u64, "cell"),
            counted(self.nodes.len() as u64, "node"),
            grouped(self.cells.iter().map(|cell| cell.writes_per_second).sum::<f64>() as u64),
            if fences.is_empty() { "unknown" } else { &fences },
        )
    }

    fn write_halls(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut halls: Vec<(&str, Vec<&CellOverview>)> = Vec::new();
        for cell in &self.cells {
            let name = cell.hall.as_deref().unwrap_or("-");
            match halls.iter_mut().find(|(hall, _)| *hall == name) {
                Some((_, cells)) => cells.push(cell),
                None => halls.push((name, vec![cell])),
            }
        }
        let width = column(halls.iter().map(|&(name, _)| name));
        writeln!(
            out,
            "\n{BOLD}{:width$}  writable  writes/s  worst p99  dropped/min  cells{BOLD:#} \
             {DIM}(. ok, ! warning, X critical){DIM:#}",
            "hall"
        )?;
        for (name, cells) in halls {
            let writable = cells.iter().filter(|cell| cell.writable).count();
            let mut figures = format!(
                "{name:width$}  {:>8}  {:>8}  {:>9}  {:>11}",
                format!("{writable}/{}", cells.len()),
                grouped(cells.iter().map(|cell| cell.writes_per_second).sum::<f64>() as u64),
                millis(cells.iter().filter_map(|cell| cell.wait_p99_us).max()),
                grouped(cells.iter().map(|cell| cell.dropped_last_minute).sum()),
            );
            for line in cells.chunks(MARKS_PER_LINE) {
                let marks: String = line.iter().map(|cell| mark(cell.health)).collect();
                writeln!(out, "{figures}  {marks}")?;
                figures = " ".repeat(figures.len());
            }
        }
        Ok(())
    }

    fn write_cells(&self, out: &mut dyn Write) -> io::Result<()> {
        let width = column(self.cells.iter().map(|cell| &*cell.name));
        let heads = "writable      commit  writes/s   wait p99  dropped/min  leader";
        writeln!(out, "\n{BOLD}  {:width$}  {heads}{BOLD:#}", "cell")?;
        for cell in &self.cells {
            writeln!(
                out,
                "{} {:width$}  {:8}  {:>10}  {:>8.0}  {:>9}  {:>11}  {}",
                mark(cell.health),
                cell.name,
                match cell.writable {
                    true => "yes",
                    false if cell.answered_by.len() < 2 => "unknown",
                    false => "NO",
                },
                cell.commit_index,
                cell.writes_per_second,
                millis(cell.wait_p99_us),
                cell.dropped_last_minute,
                cell.leader.as_deref().unwrap_or("-"),
            )?;
        }
        Ok(())
    }

    fn write_nodes(&self, out: &mut dyn Write) -> io::Result<()> {
        let width = column(self.nodes.iter().map(|node| &*node.name));
        let heads = "state          leads  headroom  peer lost  flush p99  disk free  days left  fence     version";
        writeln!(out, "\n{BOLD}{:width$}  {heads}{BOLD:#}", "node")?;
        for node in &self.nodes {
            let disk = node.disk.as_ref();
            writeln!(
                out,
                "{:width$}  {:11}  {:>7}  {:>8}  {:>9}  {:>9}  {:>9}  {:>9}  {:8}  {}",
                node.name,
                format!("{:?}", node.state).to_lowercase(),
                format!("{}/{}", node.leads, node.cells),
                percent(node.headroom),
                percent(headroom::least(&node.headroom_without)),
                millis(node.flush_p99_us),
                disk.map_or("-".into(), |disk| format!("{} GiB", disk.free_bytes >> 30)),
                disk.and_then(|disk| disk.days_left).map_or("-".into(), |d| grouped(d as u64)),
                node.fence.map_or("-", FenceMode::name),
                printable(node.version.as_deref().unwrap_or("-")),
            )?;
        }
        Ok(())
    }
}

fn write_problem(out: &mut dyn Write, problem: &Problem, names_shown: usize) -> io::Result<()> {
    let style = style(problem.severity).bold();
    let label = format!("{:?}", problem.severity).to_uppercase();
    writeln!(out, "\n{style}{label:8}{style:#}  {BOLD}{}{BOLD:#}", printable(&problem.title))?;
    let mut paragraph = |text: String| {
        let options =
            textwrap::Options::new(WIDTH).initial_indent(INDENT).subsequent_indent(INDENT);
        let options = options.word_splitter(textwrap::WordSplitter::NoHyphenation);
        writeln!(out, "{}", textwrap::fill(&printable(&text), options))
    };
    let cells = problem.controllers.is_empty().then_some(("cell", &problem.cells));
    let lists = [("node", &problem.nodes), ("controller", &problem.controllers)];
    for (noun, names) in lists.into_iter().chain(cells).filter(|(_, names)| !names.is_empty()) {
        let shown: Vec<_> = names.iter().take(names_shown).map(String::as_str).collect();
        let more = if names.len() > shown.len() { " ..." } else { "" };
        paragraph(format!("{}: {}{more}", counted(names.len() as u64, noun), shown.join(" ")))?;
    }
    paragraph(format!("-> {}", problem.advice))
}

/// Part of a message may come from a device or another node, and must not drive the terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn column<'a>(names: impl Iterator<Item = &'a str>) -> usize {
    names.map(str::len).fold("node".len(), usize::max)
}

fn style(health: Health) -> Style {
    match health {
        Health::Critical => AnsiColor::Red.on_default(),
        Health::Warning => AnsiColor::Yellow.on_default(),
        Health::Ok => AnsiColor::Green.on_default(),
    }
}

fn mark(health: Health) -> String {
    let style = style(health);
    let mark = match health {
        Health::Critical => 'X',
        Health::Warning => '!',
        Health::Ok => '.',
    };
    format!("{style}{mark}{style:#}")
}

fn percent(share: Option<f64>) -> String {
    share.map_or("-".into(), |share| format!("{}%", (100.0 * share).floor()))
}

fn millis(micros: Option<u64>) -> String {
    micros.map_or("-".into(), |micros| format!("{:.1} ms", micros as f64 / 1000.0))
}

pub(super) fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(count), if count == 1 { "" } else { "s" })
}

fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

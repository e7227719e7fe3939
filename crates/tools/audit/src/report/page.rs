//! Writes a report as one HTML page, which needs no other file and runs no script.

use std::sync::LazyLock;

use base64::Engine;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use maud::{DOCTYPE, Html, html};
use qgate_chain::WallTime;
use sha2::{Digest, Sha256};

use super::Period;
use super::changes::LISTED_EACH;
use super::line::{ChangeRow, EventRow, Rows, WriteRow};
use super::plot::plot;
use super::survey::Survey;
use super::track::Track;
use super::values::ValueRow;
use crate::guard::Lapse;
use crate::log::{Note, printable};
use crate::search::Gap;
use crate::state::Line;

const STYLE: &str = include_str!("page.css");
const PLOTS_MAX: usize = 48;

/// What a content security policy must list among its styles, for a report to be shown under it.
pub fn style_source() -> &'static str {
    static SOURCE: LazyLock<String> = LazyLock::new(|| {
        format!(
            "'sha256-{}'",
            base64::engine::general_purpose::STANDARD.encode(Sha256::digest(STYLE))
        )
    });
    &SOURCE
}

pub(super) struct Page<'a> {
    pub(super) cell: &'a str,
    /// Where the records were read.
    pub(super) copy: &'a str,
    /// The nodes that are out of the cell's quorum.
    pub(super) absent: &'a str,
    pub(super) lot: Option<&'a str>,
    pub(super) period: &'a Period,
    pub(super) survey: &'a Survey<'a>,
    pub(super) zone: TimeZone,
    pub(super) now: Timestamp,
}

impl Page<'_> {
    pub(super) fn to_html(&self) -> String {
        let (survey, times) = (self.survey, &self.period.times);
        let title = printable(&match self.lot {
            Some(lot) => format!("Lot {lot} in {}", self.cell),
            None => format!("Report on {}", self.cell),
        });
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta http-equiv="Content-Security-Policy" content={ "default-src 'none'; style-src " (style_source()) };
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (title) }
                    style { (Html::from_already_escaped_const(STYLE)) }
                }
                body {
                    h1 { (title) }
                    p #period {
                        "From " b { (self.full(times.start)) } " to " b { (self.full(times.end)) } ". "
                        @if let Some(words) = self.period.beginning { b.warn { (words) } " " }
                        @if self.period.is_end_hidden { b.warn { "The lot's end can't be shown, since the controller that held its id has left the plant file, or has a new name and address." } }
                        @else if self.period.is_open { b.warn { "The lot had not ended by then." } }
                    }
                    (self.findings())
                    @for &gap in &survey.gaps { p.note { (Note::new(self.cell, gap)) "." } }
                    @if self.period.has_late_note { p.note { "A note on a lot is dated before one that was logged earlier, and was taken for a late first try. If a node's clock was wrong instead, the lot's records may end elsewhere." } }
                    @if !self.absent.is_empty() { p.note { "The cell's quorum now lacks " (printable(self.absent)) ". Refused writes, notes and a release that only such a node knows of are logged when it returns." } }
                    (self.openings())
                    (self.values())
                    (self.plots())
                    (self.changes())
                    (self.writes("doubtful", "Doubtful writes", &survey.doubtful))
                    (self.writes("undone", "Writes that were not carried out", &survey.undone))
                    (self.events())
                    footer {
                        "These are the values that were commanded, and not measurements. Times are in "
                        (self.zone.iana_name().unwrap_or("UTC")) ", by the nodes' clocks. qgate "
                        (env!("CARGO_PKG_VERSION")) " made this page at " (self.full(WallTime(self.now.as_microsecond())))
                        " from the copy in " (printable(self.copy)) ". The page itself is not signed."
                    }
                }
            }
        };
        page.into_string() + "\n"
    }

    fn findings(&self) -> Html {
        let survey = self.survey;
        let changed =
            survey.changes.tracks.iter().filter(|it| {
                it.changes > it.possible && it.point.tag.is_none_or(|tag| !tag.is_lot)
            });
        let (values, changes) =
            changed.fold((0, 0), |sums, it| (sums.0 + 1, sums.1 + it.changes - it.possible));
        let tracks = |counts: fn(&&Track<'_>) -> bool| {
            survey.changes.tracks.iter().filter(counts).count() as u64
        };
        let (shared, unsure) =
            (tracks(|it| it.is_shared), tracks(|it| it.possible > 0 && !it.is_shared));
        let new_lots =
            tracks(|it| it.changes > it.possible && it.point.tag.is_some_and(|tag| tag.is_lot));
        let undone = survey.undone.count + survey.counted;
        let opened = survey.values.first.iter().filter_map(|it| it.opening.as_ref());
        let missed = opened.filter(|it| it.missed.is_some()).count() as u64;
        let (is_proved, verdict, proof) = self.verdict();
        html! {
            dl #findings {
                dt { "Guard" }
                dd { (self.guard()) }
                dt { "Changes" }
                dd {
                    @if changes == 0 && shared + unsure > 0 { b { "No change is certain." } }
                    @else if changes == 0 && new_lots > 0 { b { "No confirmed write changed a value, apart from the lot's id." } }
                    @else if changes == 0 { b { "No confirmed write changed a value." } }
                    @else { b { (count(changes, "change")) " to " (count(values, "value")) "." } }
                    @if unsure > 0 { " " b.warn { "Confirmed writes may have changed " (count(unsure, "value")) " that had been uncertain." } }
                    @if shared > 0 { " " b.warn { "Writes under another unit id or controller name may have changed " (count(shared, "value")) "." } }
                    @if survey.observed > 0 { " " b.warn { "Polls showed " (count(survey.observed, "change")) " that did not come through the gate." } }
                    @if survey.unclear > 0 { " " b.warn { "At " (count(survey.unclear, "time")) ", a controller held another value than was written." } }
                }
                dt { "Writes" }
                dd {
                    (grouped(survey.writes + survey.counted)) " in all. "
                    @if undone + survey.doubtful.count == 0 { b.good[missed == 0] { "None was dropped or is doubtful." } }
                    @else { b.warn { "Not carried out: " (grouped(undone)) ". Doubtful: " (grouped(survey.doubtful.count)) "." } }
                    @if missed > 0 { " " b.warn { "At the start, the latest write to " (count(missed, "value")) " had not been carried out." } }
                    @if survey.of_other_times > 0 { " That leaves out " (count(survey.of_other_times, "drop")) " logged among these records, but dated outside this period." }
                }
                dt { "Records" }
                dd { b.good[is_proved].warn[!is_proved] { (verdict) } " " (proof) }
            }
        }
    }

    fn guard(&self) -> Html {
        let Survey { openings, known_openings, is_older, gaps, .. } = self.survey;
        let unvouched = openings.count - known_openings;
        html! {
            @if *known_openings > 0 {
                b.warn { "Not guarded throughout." } " A controller could be changed without a record at " (count(*known_openings, "time")) "."
            } @else if unvouched > 0 || *is_older {
                b.warn { "Can't be shown." }
            } @else if gaps.contains(&Gap::Exported) {
                b { "Guarded as far as this export shows." } " It has no sign of a break, a release, a loss of records or a passed connection that could set a value."
            } @else {
                b.good { "The gate ran throughout, and saw no bypass." } " The log shows no release, loss of records or passed connection that could set a value."
            }
            @if unvouched > 0 { " The log can't vouch for " (count(unvouched, "time")) " in this period." }
            @if *is_older { " Versions before 0.7.0 did not record whether two nodes ran throughout." }
        }
    }

    fn verdict(&self) -> (bool, &'static str, String) {
        let records = &self.period.records;
        let [shorter, longer] = &self.survey.heads[..] else {
            return (false, "NOT PROVED.", "This copy lacks the signatures of two nodes.".into());
        };
        let checked = match records.is_empty() {
            true => "The period has no record".into(),
            false => format!(
                "Each link from record {} to {} was recomputed",
                records.start,
                records.end - 1
            ),
        };
        let nodes = printable(&format!("{} and {}", shorter.node, longer.node));
        match shorter.len >= records.end {
            true => {
                (true, "Intact.", format!("{checked}, and {nodes} have signed the chain that far."))
            }
            false => {
                let signed =
                    format!("{nodes} have so far signed only those before {}", shorter.len);
                (false, "Not all signed yet.", format!("{checked}, but {signed}."))
            }
        }
    }

    fn openings(&self) -> Html {
        let openings = &self.survey.openings;
        let rows = html! {
            @for Lapse { times, cause, .. } in &openings.first {
                tr { td.time { (self.time(times.start)) } td.time { (self.time(times.end)) } td { (printable(cause)) } }
            }
        };
        section(
            "openings",
            "Times that were not guarded, or can't be shown to be",
            &["From", "To", "Cause"],
            rows,
            left_out(openings),
        )
    }

    fn values(&self) -> Html {
        let survey = self.survey;
        let rows = html! {
            @for ValueRow { opening, closing: line, track } in &survey.values.first {
                @let (opening, closing, track) = (opening.as_ref(), Some(line), track.map(|it| &survey.changes.tracks[it]));
                // It may have had another name while it changed.
                @let is_unexplained = track.is_none_or(|it| it.changes == 0) && opening.is_none_or(|it| it.text != line.text);
                @let has_doubt = survey.has_break || is_unexplained || track.is_some_and(|it| it.has_doubt) || [opening, closing].iter().flatten().any(|it| it.uncertain.is_some());
                tr {
                    td { (printable(&line.tag.clone().unwrap_or_else(|| line.place()))) small { (printable(&line.controller)) ", unit " (line.unit) } }
                    td { (self.value(opening)) }
                    td { (self.value(closing)) }
                    td {
                        @if let Some(Track { extremes: Some([low, high]), point, .. }) = track.filter(|it| it.changes > 0) {
                            (printable(&low.1.to_string())) " to " (printable(&point.words(&high.1)))
                        }
                    }
                    @let (all, possible) = track.map_or((0, 0), |it| (it.changes, it.possible));
                    td.number {
                        (grouped(all - possible))
                        @if possible > 0 { small.warn { "or " (grouped(all)) " or more" } }
                        @else if has_doubt { small.warn { "or more" } }
                    }
                }
            }
        };
        let rest =
            Some(survey.values.count - survey.values.first.len() as u64).filter(|&it| it > 0);
        let rest = rest.map(|it| {
            format!("{} more without tags are left out. qgate state lists them.", grouped(it))
        });
        section(
            "values",
            "Values",
            &["Tag", "At the start", "At the end", "Range", "Changes"],
            rows,
            rest,
        )
    }

    fn value(&self, line: Option<&Line>) -> Html {
        let Some(line) = line else { return html! { small { "none in the log" } } };
        let since = line.since.as_ref().and_then(|it| it.parse::<Timestamp>().ok());
        html! {
            @if let Some(remark) = line.remark() {
                b.warn { "uncertain" } small { (printable(&remark)) }
            } @else {
                b { (printable(line.text.as_deref().unwrap_or_default())) }
                @if let Some((since, by)) = since.zip(line.by.as_ref()) {
                    small { "since " (self.time(WallTime(since.as_microsecond()))) ", " (printable(by)) }
                }
            }
            @if let Some(warning) = line.warning() { small.warn { (printable(&warning)) } }
        }
    }

    fn plots(&self) -> Html {
        let survey = self.survey;
        let has_tags = survey.values.first.iter().any(|it| it.closing.tag.is_some());
        let is_drawn = |it: &&Track<'_>| {
            it.extremes.is_some()
                && it.point.tag.map_or(!has_tags && it.changes > 0, |tag| !tag.is_lot)
        };
        let mut tracks = Vec::from_iter(survey.changes.tracks.iter().filter(is_drawn));
        tracks.sort_by_key(|it| (it.changes == 0, &it.controller, it.point.id()));
        let ends = [self.period.times.start, self.period.times.end].map(|it| self.time(it));
        html! {
            @if !tracks.is_empty() {
                h2 { "Plots" }
                #plots {
                    @for track in tracks.iter().take(PLOTS_MAX) {
                        (plot(&printable(&format!("{} ({})", track.point.name(), track.controller)), track, self.period, &survey.openings.first, &ends))
                    }
                }
                p.rest {
                    "Each line shows the last confirmed value. "
                    @if survey.openings.count > 0 { "Shading marks the times that were not guarded, or can't be shown to be. " }
                    @if tracks.len() > PLOTS_MAX { (tracks.len() - PLOTS_MAX) " more values have no plot." }
                }
            }
        }
    }

    fn changes(&self) -> Html {
        let survey = self.survey;
        let mut changes = Vec::from_iter(survey.changes.rows.iter().flat_map(|it| &it.first));
        changes.sort_by_key(|change| change.index);
        let rows = html! {
            @for ChangeRow { index, time, track, old, new, by } in &changes {
                @let Track { point, controller, .. } = &survey.changes.tracks[*track];
                tr {
                    td.time { (self.time(*time)) }
                    td { (printable(&point.name())) small.beside { (printable(controller)) } }
                    td { (printable(old.as_deref().unwrap_or("?"))) " → " b { (printable(new)) } }
                    td { (printable(by)) }
                    td.number { (index) }
                }
            }
        };
        let all =
            survey.changes.rows.iter().map(|it| it.count).sum::<u64>() + survey.changes.unlisted;
        let rest = all - changes.len() as u64;
        let rest = (rest > 0).then(|| {
            let limit = format!("the first {LISTED_EACH} of each value at most");
            format!(
                "{} more are left out, since the list has {limit}. qgate log --changes lists them.",
                grouped(rest)
            )
        });
        section("changes", "Changes", &["Time", "Tag", "Change", "By", "Record"], rows, rest)
    }

    fn writes(&self, id: &str, title: &str, writes: &Rows<WriteRow>) -> Html {
        let rows = html! {
            @for WriteRow { index, time, controller, command, outcome, by } in &writes.first {
                tr {
                    td.time { (self.time(*time)) }
                    td { (printable(command)) small.beside { (printable(controller)) } }
                    td { (outcome) }
                    td { (printable(by)) }
                    td.number { (index) }
                }
            }
        };
        section(id, title, &["Time", "Command", "Outcome", "By", "Record"], rows, left_out(writes))
    }

    fn events(&self) -> Html {
        let mut events = Vec::from_iter(&self.survey.events.first);
        events.sort_by_key(|event| event.index);
        let rows = html! {
            @for EventRow { index, time, kind, details } in events {
                tr { td.time { (self.time(*time)) } td { (kind) } td { (printable(details)) } td.number { (index) } }
            }
        };
        section(
            "events",
            "Notes and events",
            &["Time", "Kind", "Details", "Record"],
            rows,
            left_out(&self.survey.events),
        )
    }

    fn zoned(&self, time: WallTime) -> jiff::Zoned {
        Timestamp::from_microsecond(time.0).unwrap_or_default().to_zoned(self.zone.clone())
    }

    fn full(&self, time: WallTime) -> String {
        self.zoned(time).strftime("%F %T %Z").to_string()
    }

    /// It has the date and the zone only where those may be others than the period's.
    fn time(&self, time: WallTime) -> String {
        let [start, end, own] =
            [self.period.times.start, self.period.times.end, time].map(|it| self.zoned(it));
        let format = match [start, end] {
            ends if ends.iter().any(|it| it.offset() != own.offset()) => "%F %T %Z",
            ends if ends.iter().any(|it| it.date() != own.date()) => "%F %T",
            _ => "%T",
        };
        own.strftime(format).to_string()
    }
}

/// A table under its title, or nothing if it has no rows.
fn section(id: &str, title: &str, headings: &[&str], rows: Html, rest: Option<String>) -> Html {
    html! {
        @if !rows.clone().into_string().is_empty() {
            h2 { (title) }
            table id=(id) {
                thead { tr { @for heading in headings { th.number[matches!(*heading, "Record" | "Changes")] { (heading) } } } }
                tbody { (rows) }
            }
            @if let Some(rest) = rest { p.rest { (rest) } }
        }
    }
}

fn left_out<T>(rows: &Rows<T>) -> Option<String> {
    let rest = rows.count - rows.first.len() as u64;
    (rest > 0).then(|| format!("{} more are left out. qgate log lists them.", grouped(rest)))
}

fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

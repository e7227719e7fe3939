//! The line that shows a write and what became of it.

use std::net::SocketAddr;
use std::{fmt, io};

use qgate_chain::{Outcome, Transport, Write};
use qgate_modbus::{Span, Table};
use serde::Serialize;
use serde_with::{As, DisplayFromStr};

use super::command::{Command, TagValue};
use super::labels::Day;
use super::text::{Utc, csv_row, printable, spreadsheet_list, spreadsheet_text};
use crate::search::Entry;
use crate::signers::Hex;

#[derive(Serialize)]
pub(crate) struct WriteLine<'a> {
    cell: &'a str,
    index: u64,
    time: Utc,
    station: SocketAddr,
    controller: &'a str,
    unit: u8,
    transaction: u16,
    function: u8,
    pdu: Box<str>,
    /// What function 23 reads.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "As::<Option<DisplayFromStr>>::serialize")]
    reads: Option<Span>,
    outcome: &'static str,
    retry_of: Option<u64>,
    hash: Hex<32>,
    table: Option<&'static str>,
    address: Option<u16>,
    values: Vec<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    and_mask: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    or_mask: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    old_values: Option<&'a [Option<u32>]>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tags: Vec<TagValue<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    station_name: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    transport: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    role: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    early_ms: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    denied: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    undated: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'static str>,
    /// The limit that it broke, in words.
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<Box<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    waited_us: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    answer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    exception: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejected: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    odd_answer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    late_us: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overtaken: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    maybe_late_us: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signed: Option<bool>,
    #[serde(skip)]
    effect: Option<qgate_modbus::Write<'a>>,
}

impl<'a> WriteLine<'a> {
    pub(super) const COLUMNS: &'static str = "cell,index,time,station,controller,unit,transaction,\
        function,table,address,values,outcome,reason,exception,waited_us,retry_of,pdu,answer,hash,\
        station_name,old_values,tags,early_ms,late_us,overtaken,denied,maybe_late_us,limit,\
        transport,certificate,role,undated";

    pub(super) fn new(entry: &'a Entry, write: &Write<'a>, day: &'a Day) -> Self {
        let (resolution, old_values) = (&entry.resolution, entry.old_values.as_deref());
        let (reason, waited_us) = match resolution.outcome {
            Some(Outcome::Forwarded { waited_us, .. }) => (None, Some(waited_us)),
            Some(Outcome::Dropped(reason)) => (Some(reason.name()), None),
            Some(Outcome::InDoubt) | None => (None, None),
        };
        let effect = qgate_modbus::Write::decode(write.pdu);
        let tags = effect.map(|effect| {
            let tags = day.tags.within(&entry.cell, write.controller, write.unit, effect.span);
            Command { effect, old_values }.tag_values(tags)
        });
        let mut values =
            Vec::with_capacity(effect.map_or(0, |effect| effect.span.count() as usize));
        values.extend(effect.iter().flat_map(|effect| effect.values()));
        let (and_mask, or_mask) = effect.and_then(|effect| effect.masks()).unzip();
        let certificate = write.session.and_then(|it| it.certificate);
        let transport = write.session.map(|it| it.transport).filter(|&it| it != Transport::Tcp);
        Self {
            cell: &entry.cell,
            index: entry.index,
            time: Utc(write.time),
            station: write.station,
            controller: write.controller,
            unit: write.unit,
            transaction: write.transaction,
            reads: Span::read_after_write(write.pdu),
            function: write.pdu[0],
            pdu: hex::encode(write.pdu).into(),
            outcome: resolution.outcome.as_ref().map_or("pending", Outcome::name),
            retry_of: entry.retry_of,
            hash: entry.hash,
            table: effect.map(|effect| effect.span.table.name()),
            address: effect.map(|effect| effect.span.start),
            values,
            and_mask,
            or_mask,
            old_values,
            tags: tags.unwrap_or_default(),
            station_name: Some(write.station_name).filter(|name| !name.is_empty()),
            transport: certificate.map(|_| "tls").or(transport.map(Transport::name)),
            certificate: certificate.map(|it| it.name),
            role: certificate.map(|it| it.role),
            early_ms: Some(write.version.early_ms()).filter(|&early| early > 0),
            denied: write.version.is_denied().then_some(true),
            undated: write.session.is_some_and(|it| it.undated).then_some(true),
            reason,
            limit: day.breach(entry, write).map(Into::into),
            waited_us,
            answer: resolution.answer(write.pdu).map(hex::encode),
            exception: resolution.exception(write.pdu).map(|exception| exception.0),
            rejected: resolution.is_rejected(write.pdu).then_some(true),
            odd_answer: resolution.odd_answer(write.pdu).map(answer_in_words),
            late_us: resolution.late.map(|late| late.late_us),
            overtaken: Some(resolution.may_be_overtaken())
                .filter(|&it| it || resolution.late.is_some()),
            maybe_late_us: resolution.maybe_late_us,
            signed: entry.signed,
            effect,
        }
    }

    pub(super) fn heading(out: &mut dyn io::Write) -> io::Result<()> {
        row(
            out,
            [&"TIME (UTC)", &"INDEX", &"STATION", &"CONTROLLER", &"UNIT", &"OUTCOME", &"COMMAND"],
        )
    }

    /// A row of the table, which shows only the addresses that were `asked` about.
    pub(super) fn table(&self, asked: Option<Span>, out: &mut Vec<u8>) -> io::Result<()> {
        let detail = match (self.reason, self.exception) {
            (Some(reason), _) => format!(": {reason}"),
            (_, Some(code)) => format!(": exception {code}"),
            _ if self.odd_answer.is_some() => ": odd answer".into(),
            _ if self.waited_us.is_some() && self.answer.is_none() => ": no answer".into(),
            _ => String::new(),
        };
        let mark = self.late_us.map(|_| ", LATE").or(self.maybe_late_us.map(|_| ", late?"));
        let outcome = [self.outcome, &detail, mark.unwrap_or_default()];
        let mut command = match self.effect {
            Some(effect) => {
                let command = Command { effect, old_values: self.old_values };
                let asked = asked.filter(|it| self.reads.is_none_or(|read| !it.overlaps(&read)));
                // Only its read or its answer can have kept a repeat among the changes.
                let shows_repeats = self.reads.is_some() || command.is_repeat(asked);
                let read = self.reads.map(|read| format!(", then reads {read}"));
                command.words(&self.tags, asked, shows_repeats) + &read.unwrap_or_default()
            }
            None => format!("function {}, PDU {}", self.function, self.pdu),
        };
        match self.limit.as_deref().map(printable) {
            Some(limit) if limit.starts_with(&format!("{command},")) => command = limit,
            Some(limit) => command += &format!(" ({limit})"),
            None => {}
        }
        self.remarks().for_each(|remark| command += &format!(" ({remark})"));
        let station = match self.station_name {
            Some(name) => format!("{} {}", printable(name), self.station.ip().to_canonical()),
            None => self.station.to_string(),
        };
        let (time, controller) = (self.time.to_string(), printable(self.controller));
        row(
            out,
            [&time, &self.index, &station, &controller, &self.unit, &outcome.concat(), &command],
        )
    }

    pub(super) fn csv(&self, out: &mut Vec<u8>) -> io::Result<()> {
        // Without the prefix, a spreadsheet would take 0600010003 or 10e5 for a number.
        let hex = |digits: &str| format!("0x{digits}");
        let (cell, controller) = (spreadsheet_text(self.cell), spreadsheet_text(self.controller));
        let who = (cell, self.index, self.time, self.station, controller);
        let what = (self.unit, self.transaction, self.function, self.table, self.address);
        let values = spreadsheet_list(self.values.iter().copied().map(Some));
        let end = (self.outcome, self.reason, self.exception, self.waited_us, self.retry_of);
        let bytes = (hex(&self.pdu), self.answer.as_deref().map(hex));
        let hash = hex::encode_prefixed(self.hash.0);
        let old_values = self.old_values.map(|values| spreadsheet_list(values.iter().copied()));
        let tags = Vec::from_iter(self.tags.iter().map(TagValue::to_string)).join(", ");
        let named = (self.station_name.map(spreadsheet_text), old_values, spreadsheet_text(&tags));
        let late = (self.late_us, self.overtaken);
        csv_row(
            out,
            &(
                who,
                what,
                values,
                end,
                bytes,
                hash,
                named,
                self.early_ms,
                late,
                (self.denied, self.maybe_late_us, self.limit.as_deref().map(spreadsheet_text)),
                (
                    self.transport,
                    self.certificate.map(spreadsheet_text),
                    self.role.map(spreadsheet_text),
                    self.undated,
                ),
            ),
        )
    }

    fn remarks(&self) -> impl Iterator<Item = String> {
        let is_overtaken = self.overtaken == Some(true);
        let order = (is_overtaken && self.late_us.is_none())
            .then(|| "may run after a later write".to_owned());
        let late = self.late_us.map(|late_us| {
            let order = if is_overtaken { ", perhaps after a later write" } else { "" };
            format!("acknowledged {:.1} ms past its deadline{order}", f64::from(late_us) / 1000.0)
        });
        let late = late.or(self.maybe_late_us.map(|within_us| {
            format!(
                "may have arrived up to {:.1} ms past its deadline",
                f64::from(within_us) / 1000.0
            )
        }));
        let retry = self.retry_of.map(|first| format!("retry of {first}"));
        let early = self.early_ms.map(|early| format!("arrived up to {early} ms earlier"));
        let denied = self.denied.map(|_| "against the rules".to_owned());
        let certificate = self.certificate.map(|name| format!("certificate {}", printable(name)));
        let undated = self.undated.map(|_| "undated".to_owned());
        [certificate, self.odd_answer.clone(), denied, retry, late, order, early, undated]
            .into_iter()
            .flatten()
    }
}

fn answer_in_words(answer: &[u8]) -> String {
    let words = match (answer, qgate_modbus::Write::decode(answer)) {
        ([5 | 6, ..], Some(effect)) => Command { effect, old_values: None }.words(&[], None, true),
        (&[function @ (15 | 16), a, b, c, d], _) => {
            let table = if function == 15 { Table::Coils } else { Table::HoldingRegisters };
            let [start, count] = [[a, b], [c, d]].map(u16::from_be_bytes);
            format!("{count} from {} {start} on", table.name())
        }
        _ => return format!("the controller answered {}", hex::encode(answer)),
    };
    format!("the controller confirmed {words}")
}

fn row(out: &mut dyn io::Write, columns: [&dyn fmt::Display; 7]) -> io::Result<()> {
    let [time, index, station, controller, unit, outcome, command] = columns;
    write!(out, "{time:27}  {index:>10}  {station:21}  {controller:12}  {unit:>4}  ")?;
    writeln!(out, "{outcome:24}  {command}")
}

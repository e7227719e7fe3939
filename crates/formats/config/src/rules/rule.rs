//! How one rule is spelled.

use std::fmt;
use std::str::FromStr;

use qgate_modbus::{Span, Table, function};
use qgate_tags::{Bounds, Limit};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use super::Attempt;
use super::effect::read_span;
use crate::values::parse_span;
use crate::{Cell, Controller};

/// Permission to write or to read, spelled `CELL/CONTROLLER [unit N] [SUBJECT] [value BOUNDS]`.
#[derive(Clone, Debug, PartialEq, Eq, DeserializeFromStr, SerializeDisplay)]
pub struct Rule {
    pub(crate) target: Target,
    /// Without one, it is for every unit.
    pub(crate) unit: Option<u8>,
    pub(crate) subject: Subject,
    /// Only addresses and tags have them.
    pub(crate) bounds: Option<Bounds>,
}

/// The controllers that a rule speaks of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Target {
    pub(crate) cells: Cells,
    /// Without a name, it is all of them.
    pub(crate) controller: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Cells {
    All,
    Hall(String),
    One(String),
}

/// What a rule allows at its controllers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Subject {
    Everything,
    Function(Function),
    Addresses(Span),
    Tag(String),
}

/// A function code, or one sub-function of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Function {
    pub(crate) code: u8,
    sub: Option<u16>,
}

impl Rule {
    pub(crate) fn allows_all_of(&self, cell: &Cell, controller: &Controller) -> bool {
        (self.unit, &self.subject) == (None, &Subject::Everything)
            && self.target.covers_cell(cell)
            && self.target.covers_controller(controller)
    }

    /// What follows the controller in the narrowest rule for a read, as in ` unit 1 holding 0-9`.
    pub(super) fn words_for_read(Attempt { unit, pdu, .. }: Attempt<'_>) -> String {
        match read_span(pdu) {
            Some(span) => format!(" unit {unit} {span}"),
            None => format!(" unit {unit} {}", Function::of(pdu)),
        }
    }
}

impl Target {
    pub(crate) fn covers_cell(&self, cell: &Cell) -> bool {
        match &self.cells {
            Cells::All => true,
            Cells::Hall(hall) => cell.hall.as_ref() == Some(hall),
            Cells::One(name) => cell.name == *name,
        }
    }

    pub(crate) fn covers_controller(&self, controller: &Controller) -> bool {
        self.controller.as_ref().is_none_or(|name| controller.name == *name)
    }

    /// Every target that covers a controller.
    pub(crate) fn all_of(cell: &str, hall: Option<&str>, controller: &str) -> Vec<Self> {
        let hall = hall.map(|hall| Cells::Hall(hall.into()));
        let cells = [Cells::One(cell.into()), Cells::All].into_iter().chain(hall);
        let both = |cells: Cells| {
            [Some(controller.into()), None]
                .map(|controller| Self { cells: cells.clone(), controller })
        };
        cells.flat_map(both).collect()
    }
}

impl Function {
    /// The narrowest one that a request has.
    pub(crate) fn of(pdu: &[u8]) -> Self {
        let sub = match *pdu {
            [function::DIAGNOSTICS, high, low, ..] => Some(u16::from_be_bytes([high, low])),
            [function::ENCAPSULATED, kind, ..] => Some(kind.into()),
            _ => None,
        };
        Self { code: pdu[0], sub }
    }

    /// Whether only a device's maker knows which values it changes.
    pub(crate) fn is_opaque(self) -> bool {
        match (self.code, self.sub) {
            (function::DIAGNOSTICS, Some(sub)) => !matches!(sub, 0..=4 | 10..=18 | 20),
            (function::ENCAPSULATED, Some(sub)) => {
                sub != u16::from(function::DEVICE_IDENTIFICATION)
            }
            (code, _) => code == function::WRITE_FILE_RECORD || function::is_vendor(code),
        }
    }

    pub(crate) fn includes(self, other: Self) -> bool {
        self.code == other.code && (self.sub.is_none() || self.sub == other.sub)
    }
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let unreadable = || {
            format!(
                "{text:?} is not a rule; write it like \"paint/oven holding 40-59\", \
                 \"paint/oven tag 'setpoint' 150..220\", \"paint/gateway unit 3\", \
                 \"paint/oven function 8\" or \"hall h1/*\""
            )
        };
        let words = Vec::from_iter(text.split_whitespace());
        let (is_hall, path, rest) = match &words[..] {
            ["hall", path, rest @ ..] => (true, path, rest),
            [path, rest @ ..] => (false, path, rest),
            [] => return Err(unreadable()),
        };
        let (cells, controller) = path.split_once('/').ok_or_else(unreadable)?;
        let cells = match cells {
            hall if is_hall => Cells::Hall(hall.into()),
            "*" => Cells::All,
            cell => Cells::One(cell.into()),
        };
        let target = Target { cells, controller: (controller != "*").then(|| controller.into()) };
        let (unit, rest) = match rest {
            ["unit", unit, rest @ ..] => (Some(unit.parse().map_err(|_| unreadable())?), rest),
            rest => (None, rest),
        };
        let parsed = match rest {
            [] => Ok((Subject::Everything, None)),
            ["function", code @ ..] => {
                code.join(" ").parse().map(|it| (Subject::Function(it), None))
            }
            ["tag", rest @ ..] => tag(&rest.join(" ")),
            ["value", ..] => Err("a value needs an address or a tag before it".into()),
            rest => parse_addresses(rest).map(|(span, it)| (Subject::Addresses(span), it)),
        };
        let (subject, bounds) = parsed
            .map_err(|why| format!("in the rule \"{}\", {why}", qgate_text::printable(text)))?;
        Ok(Self { target, unit, subject, bounds })
    }
}

/// Reads `'oven setpoint' 150..220`. The name ends at the last quotation mark, so it may hold some.
fn tag(text: &str) -> Result<(Subject, Option<Bounds>), String> {
    let quoted =
        ['\'', '"'].into_iter().find_map(|mark| text.strip_prefix(mark)?.rsplit_once(mark));
    let (name, rest) = quoted.ok_or("the tag's name needs quotes; write tag 'oven setpoint'")?;
    let bounds = rest.trim_start().strip_prefix("value").unwrap_or(rest).trim();
    Ok((Subject::Tag(name.trim().into()), (!rest.is_empty()).then(|| bounds.parse()).transpose()?))
}

/// Reads `holding 40-59 value 1500..2200`.
pub(crate) fn parse_addresses(words: &[&str]) -> Result<(Span, Option<Bounds>), String> {
    let mut parts = words.splitn(2, |word| *word == "value").map(|words| words.join(" "));
    let place = parts.next().unwrap_or_default();
    let span = parse_span(&place).map_err(|why| match place.contains("..") {
        true => format!("{why}. For a limit, write \"holding 40 value 1500..2200\""),
        false => why,
    })?;
    let bounds = parts.next().map(|text| text.parse::<Bounds>()).transpose()?;
    if let Some(bounds) = &bounds {
        if matches!(span.table, Table::DiscreteInputs | Table::InputRegisters) {
            return Err(format!("nothing writes to {span}; remove the value"));
        }
        Limit::on_addresses(span, bounds.clone())?;
    }
    Ok((span, bounds))
}

impl FromStr for Function {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (code, sub) = text.split_once('/').map_or((text, None), |(a, b)| (a, Some(b)));
            let code = code.parse().ok().filter(|it| (1..function::EXCEPTION_BIT).contains(it))?;
            let sub = match (code, sub) {
                (_, None) => None,
                (function::DIAGNOSTICS, Some(sub)) => Some(sub.parse().ok()?),
                (function::ENCAPSULATED, Some(sub)) => Some(sub.parse::<u8>().ok()?.into()),
                _ => return None,
            };
            Some(Self { code, sub })
        };
        parse().ok_or_else(|| {
            format!(
                "{text:?} is not a function; write one code from 1 to 127, or a sub-function of \
                 8 or 43 like 8/0, with nothing after it"
            )
        })
    }
}

impl fmt::Display for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "function {}", self.code)?;
        self.sub.iter().try_for_each(|sub| write!(f, "/{sub}"))
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let controller = self.controller.as_deref().unwrap_or("*");
        match &self.cells {
            Cells::All => write!(f, "*/{controller}"),
            Cells::Hall(hall) => write!(f, "hall {hall}/{controller}"),
            Cells::One(cell) => write!(f, "{cell}/{controller}"),
        }
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.target.fmt(f)?;
        self.unit.iter().try_for_each(|unit| write!(f, " unit {unit}"))?;
        match &self.subject {
            Subject::Everything => Ok(()),
            Subject::Function(function) => write!(f, " {function}"),
            Subject::Addresses(span) if self.bounds.is_some() => write!(f, " {span} value"),
            Subject::Addresses(span) => write!(f, " {span}"),
            Subject::Tag(name) => write!(f, " tag '{name}'"),
        }?;
        self.bounds.iter().try_for_each(|bounds| write!(f, " {bounds}"))
    }
}

//! The requests that a device without ids has put off with exception 5.
//!
//! Their answers come out of turn, so no probe shows that none will. The plant file must say what
//! follows the exception. Until it does, nothing is sent whose reply could look like such an answer.
//! The exception names only a function, so that goes for the whole function, and the chain keeps it
//! for later leaders.

use qgate_chain::{PutOff, PutOffNews};
use qgate_config::{AfterException5, Controller, Protocol};
use qgate_modbus::function::EXCEPTION_BIT;
use qgate_modbus::{Exception, rtu};
use qgate_types::{Instant, Pdu};

use crate::RequestId;
use crate::acknowledged::is_acknowledgement;

#[derive(Default)]
pub(crate) struct SlowCommands {
    /// Those that this line has heard put off since it last took the device over.
    heard: Vec<Heard>,
    /// Those that the chain has.
    noted: Vec<PutOff>,
    /// The chain has been told that those need no more caution.
    has_declared: bool,
    /// What it has yet to be told, each with its unit and function.
    pub(crate) news: Vec<(PutOffNews, u8, u8)>,
}

struct Heard {
    unit: u8,
    function: u8,
    /// The request and who gets its answer, unless the exception may have been another's.
    request: Option<(Pdu, Option<RequestId>)>,
    /// Until when the whole line waits for that answer, if one is declared to follow.
    awaited_until: Option<Instant>,
    /// An answer has come that nobody gets. The line waits on, in case there are more.
    is_answered: bool,
}

impl SlowCommands {
    /// Takes what the chain has of this device.
    pub(crate) fn follow(&mut self, settings: &Controller, noted: Vec<PutOff>) {
        self.has_declared &= !noted.is_empty();
        if settings.after_exception_5.is_none() && !settings.has_ids() {
            self.noted = noted;
            return;
        }
        self.heard.retain(|it| it.awaited_until.is_some());
        self.noted.clear();
        if !noted.is_empty() && !std::mem::replace(&mut self.has_declared, true) {
            self.news.extend(noted.iter().map(|it| (PutOffNews::Declared, it.unit, it.function)));
        }
    }

    /// Notes that another node may get the answers from now on, and will tell the chain.
    pub(crate) fn hand_over(&mut self) {
        (self.heard, self.noted, self.has_declared) = Default::default();
    }

    /// Notes exception 5 for this `function`.
    pub(crate) fn note_exception(
        &mut self,
        settings: &Controller,
        now: Instant,
        (unit, function): (u8, u8),
        request: Option<(Pdu, Option<RequestId>)>,
    ) {
        let awaited_until = match settings.after_exception_5 {
            Some(AfterException5::Nothing) => return,
            Some(AfterException5::Answer) => Some(now + settings.timeout),
            None => None,
        };
        // A unit may repeat the exception while it works.
        if let Some(place) = self.place_of(settings, unit, function) {
            self.heard[place].awaited_until = awaited_until;
        } else if request.is_some() || !self.refuses(settings, unit, function) {
            let news = if request.is_some() { PutOffNews::Began } else { PutOffNews::Lasts };
            self.news.extend(awaited_until.is_none().then_some((news, unit, function)));
            self.heard.push(Heard { unit, function, request, awaited_until, is_answered: false });
        }
    }

    /// Takes a `reply` of `unit` that no request in flight has had. Returns the request that it
    /// follows up and who is to get it, if that is known.
    pub(crate) fn note_stray_reply(
        &mut self,
        settings: &Controller,
        now: Instant,
        unit: u8,
        reply: &[u8],
    ) -> Option<(Pdu, Option<RequestId>)> {
        let function = reply[0] & !EXCEPTION_BIT;
        let place = self.place_of(settings, unit, function);
        let request = place.and_then(|it| self.heard[it].request.clone());
        match (Exception::of_reply(reply), place) {
            (Some(Exception::BUSY), _) => return None,
            (Some(Exception::ACKNOWLEDGE), _) => {
                self.note_exception(settings, now, (unit, function), None)
            }
            (_, Some(place)) if request.is_some() => {
                let Heard { unit, awaited_until, .. } = self.heard.remove(place);
                if awaited_until.is_none() {
                    self.note_answered(unit, function);
                }
            }
            (_, Some(_)) => {}
            (_, None) => {
                let is_it = |it: &&PutOff| {
                    it.function == function
                        && !it.is_lasting
                        && may_mistake(settings, it.unit, unit)
                };
                let unit = self.noted.iter().find(is_it)?.unit;
                self.note_answered(unit, function);
            }
        }
        request
    }

    /// Says whether `reply` is the one answer that is declared to follow a withheld exception 5.
    pub(crate) fn take_declared(&mut self, settings: &Controller, unit: u8, reply: &[u8]) -> bool {
        let Some(place) = self.place_of(settings, unit, reply[0] & !EXCEPTION_BIT) else {
            return false;
        };
        let it = &mut self.heard[place];
        it.awaited_until.is_some()
            && it.request.is_none()
            && !is_acknowledgement(reply)
            && !std::mem::replace(&mut it.is_answered, true)
    }

    fn note_answered(&mut self, unit: u8, function: u8) {
        self.noted.retain(|it| it.is_lasting || (it.unit, it.function) != (unit, function));
        self.news.push((PutOffNews::Answered, unit, function));
    }

    fn place_of(&self, settings: &Controller, unit: u8, function: u8) -> Option<usize> {
        let is_it = |it: &Heard| it.function == function && may_mistake(settings, it.unit, unit);
        self.heard.iter().position(is_it)
    }

    /// The units and functions that must wait for an answer or a declaration.
    pub(crate) fn refused(&self) -> impl Iterator<Item = (u8, u8)> {
        let heard = self.heard.iter().filter(|it| it.awaited_until.is_none());
        let noted = self.noted.iter().map(|it| (it.unit, it.function));
        heard.map(|it| (it.unit, it.function)).chain(noted)
    }

    pub(crate) fn refuses(&self, settings: &Controller, unit: u8, function: u8) -> bool {
        self.refused().any(|it| it.1 == function && may_mistake(settings, it.0, unit))
    }

    pub(crate) fn awaits_any(&self) -> bool {
        !self.heard.is_empty() || !self.noted.is_empty()
    }

    /// Nothing may be sent before this.
    pub(crate) fn awaited_until(&self) -> Instant {
        self.heard.iter().filter_map(|it| it.awaited_until).max().unwrap_or_default()
    }

    /// Takes a request whose declared answer has failed to come, with its unit.
    pub(crate) fn pop_overdue(&mut self, now: Instant) -> Option<(u8, Option<Pdu>)> {
        let is_overdue = |it: &mut Heard| it.awaited_until.is_some_and(|at| now >= at);
        let it = self.heard.extract_if(.., is_overdue).find(|it| !it.is_answered)?;
        Some((it.unit, it.request.map(|it| it.0)))
    }
}

/// Whether the replies of these units may bear the same id. Only RTU is strict about that.
fn may_mistake(settings: &Controller, one: u8, other: u8) -> bool {
    one == other || settings.protocol != Protocol::RtuOverTcp || one.max(other) > *rtu::UNITS.end()
}

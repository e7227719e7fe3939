//! Treats the tries of one request on one connection as one request, which gets one reply.
//!
//! A station that times out may send the very same frame again. It can't tell the replies apart,
//! so a refusal must hold for every try. If the id is the request's own, any try's answer will do.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;
use qgate_modbus::Frame;

/// What a station is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Told {
    /// The controller's answer.
    Answer,
    /// That its request never reached the controller.
    Refusal,
}

#[derive(Default)]
pub(crate) struct Tries {
    newest: Series,
    /// The last before it that had several tries.
    former: Series,
}

/// A request, and its tries that came before any reply had left.
#[derive(Default)]
struct Series {
    /// Their places among the connection's requests.
    places: Range<u64>,
    digest: u64,
    /// The station isn't known to use this id for other commands too.
    has_own_id: bool,
    /// How many tries may have reached the controller.
    unrefused: u32,
    told: Option<Told>,
    /// How many further tries lay unread as the answer left.
    unread: usize,
}

impl Tries {
    /// Takes a request. If it `is_after_timeout`, its station has stopped waiting for the one before.
    /// Says whether it's a further try of that.
    pub(crate) fn handle_request(
        &mut self,
        frame: Frame<'_>,
        has_own_id: bool,
        is_after_timeout: bool,
    ) -> bool {
        let (last, digest) = (&mut self.newest, digest(frame));
        if last.digest == digest && (last.unread > 0 || is_after_timeout && last.told.is_none()) {
            last.places.end += 1;
            last.unrefused = last.unrefused.saturating_add(1);
            last.unread = last.unread.saturating_sub(1);
            return true;
        }
        let places = last.places.end..last.places.end + 1;
        let new = Series { places, digest, has_own_id, unrefused: 1, told: None, unread: 0 };
        let last = std::mem::replace(last, new);
        if last.places.end - last.places.start > 1 {
            self.former = last;
        }
        false
    }

    /// Takes the reply to a request that so many `later` ones have followed, and says whether to send
    /// it. `is_awaited` says, by the same measure, whether the station still waits for a request.
    pub(crate) fn admit(
        &mut self,
        later: u16,
        told: Told,
        is_awaited: impl FnOnce(u16) -> bool,
    ) -> bool {
        let Some((series, later_tries)) = self.find(later) else { return is_awaited(later) };
        if told == Told::Refusal {
            series.unrefused = series.unrefused.saturating_sub(1);
        }
        let later_tries = if series.has_own_id { later_tries } else { 0 };
        let is_sent = series.told.is_none()
            && (told == Told::Answer || series.unrefused == 0)
            && is_awaited(later - later_tries);
        if is_sent {
            series.told = Some(told);
        }
        is_sent
    }

    /// Whether such a request is one of several tries, of which another may yet be answered.
    pub(crate) fn is_retried(&mut self, later: u16) -> bool {
        self.find(later).is_some_and(|(series, _)| series.places.end - series.places.start > 1)
    }

    /// Whether some try of such a request has been answered.
    pub(crate) fn has_answered(&mut self, later: u16) -> bool {
        self.find(later).is_some_and(|(series, _)| series.told == Some(Told::Answer))
    }

    /// The series of such a request, and how many of the later ones are in it too.
    fn find(&mut self, later: u16) -> Option<(&mut Series, u16)> {
        let place = self.newest.places.end.wrapping_sub(u64::from(later) + 1);
        let mut both = [&mut self.newest, &mut self.former].into_iter();
        let series = both.find(|it| it.places.contains(&place))?;
        let later_tries = series.places.end - 1 - place;
        Some((series, later_tries as u16))
    }

    /// Whether the answer that is about to leave will do for all that lies `unread`.
    pub(crate) fn answers(&mut self, mut unread: &[u8]) -> bool {
        let (series, mut tries) = (&mut self.newest, 0);
        while let Ok(Some(frame)) = Frame::parse(unread)
            && digest(frame) == series.digest
        {
            (unread, tries) = (&unread[frame.wire_len()..], tries + 1);
        }
        let will_do = unread.is_empty() && series.has_own_id && series.told == Some(Told::Answer);
        if will_do {
            series.unread = tries;
        }
        will_do
    }

    /// Notes that the reply to the newest request hasn't left after all.
    pub(crate) fn take_back(&mut self) {
        self.newest.told = None;
    }
}

pub(crate) fn digest(Frame { transaction, unit, pdu }: Frame<'_>) -> u64 {
    FixedState::default().hash_one((transaction, unit, pdu))
}

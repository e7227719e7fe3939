//! Splits a station's bytes into frames, and works out when each arrived.

mod framing;
mod padding;
mod passage;

use std::io;
use std::ops::Range;
use std::time::Duration;

use qgate_modbus::{FRAME_LEN_MAX, Frame, Layouts};
use qgate_types::{Carrier, Instant, Now, Timing, millis_up};

pub(crate) use self::framing::Framing;
use self::framing::count_rtu_frames;
pub use self::framing::{BadFraming, ReadError};
use self::padding::{PADDING_MAX, Padding};
use self::passage::CarriedInput;
pub(crate) use self::passage::{SavedInput, lacks_bytes};
use crate::backlog::Window;
use crate::legacy::Legacy;
use crate::notes::Unnoted;
use crate::{Received, Settings, Socket};

/// What one connection may hand in before the next has its turn. More could take a lone station
/// past the room in its controller's queue.
const READ_BYTES_MAX: usize = 2048;
/// A socket that holds less, a quarter of Linux's first window, keeps nothing back in its station.
const COUNTED_BYTES_MAX: usize = 16 << 10;
/// How long the rest of a frame may take to follow its start.
const PARTIAL_FRAME_TIME_MAX: Duration = Duration::from_secs(2);
/// A look at a socket that took longer than this was interrupted, and may be out of date.
const GLANCE_MAX: Duration = Duration::from_millis(1);
/// Well over what Linux delays an acknowledgement by on a local network.
const ACK_DELAY_MAX: Duration = Duration::from_millis(100);
/// The congestion window of a station on Linux, unless it has lost packets, has room for this many.
pub(crate) const WINDOW_SEGMENTS_MIN: u32 = 4;
/// A record states how uncertain its time is from this much on, and always after a move.
const UNCERTAINTY_MIN: Duration = Duration::from_millis(50);

/// The buffer that all sessions read into.
pub struct Scratch(Box<[u8]>);

pub(crate) struct Input {
    state: InputState,
    /// The station has sent a FIN or a reset, perhaps behind bytes that are still to be read.
    pub(crate) hung_up: bool,
    /// Absent until the first bytes have shown it.
    pub(crate) framing: Option<Framing>,
    /// Every byte that is still to be read arrived after this.
    empty_at: Now,
    /// All but so many of them arrived after this later time.
    counted: Option<(usize, Now)>,
    /// How many have been read since that time.
    read_since_empty: usize,
    /// The socket's window may have been closed until then.
    closed_until: Instant,
    /// What may have come by the end of such a range may have waited in its station since its start, for
    /// so long at most.
    withheld: Vec<(Range<Instant>, Duration)>,
    /// The start of a frame, and when it was read.
    partial: Vec<u8>,
    partial_since: Instant,
    /// A bit for each of the last three reads, which is set if that ended inside a frame.
    cuts: u8,
    /// Set while `partial` may hold a whole frame, which mustn't be dated by a later read.
    kept: Option<Box<Piece>>,
    padding: Padding,
    /// Set around a move between nodes.
    passage: Option<Box<CarriedInput>>,
    /// Set while the peers get notes.
    pub(crate) unnoted: Option<Box<Unnoted>>,
    /// An heir may get the requests that came before this.
    pub(crate) noted_until: Instant,
    /// Set for a moment after it has come from a lost holder.
    pub(crate) legacy: Option<Box<Legacy>>,
}

/// What a read has brought, as far as it hasn't been split into frames.
pub(crate) struct Unsplit<'a> {
    rest: &'a [u8],
    /// Absent while only further bytes can show where a frame ends.
    framing: Option<Framing>,
    piece: Piece,
}

/// A whole frame, with the times of [`Arrived`](crate::Arrived).
pub(crate) struct Dated<'a> {
    pub(crate) frame: Frame<'a>,
    pub(crate) framing: Framing,
    pub(crate) at: Now,
    pub(crate) came_at: Instant,
    pub(crate) early_ms: u32,
    /// Its station's wait for the reply counts from this.
    pub(crate) waits_from: Instant,
    /// It's a write that a former holder has had logged.
    pub(crate) is_logged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum InputState {
    Empty,
    Readable,
    /// Nothing more will be handed on, but the rest can still be split.
    Ended,
    /// The stream is over, or can't be split any further.
    Spent,
}

/// One read: the socket was empty at `empty_at`, and the stream then had `len` bytes.
#[derive(Clone, Copy)]
struct Piece {
    len: usize,
    empty_at: Now,
    received: Received,
    /// It was read on another node, so its times are only bounds.
    has_moved: bool,
}

impl Default for Scratch {
    fn default() -> Self {
        Self(vec![0; PADDING_MAX + FRAME_LEN_MAX + READ_BYTES_MAX].into())
    }
}

impl Input {
    /// For a socket that can have received nothing before `empty_at`.
    pub(crate) fn new(empty_at: Now) -> Self {
        Self {
            state: InputState::Readable,
            hung_up: false,
            framing: None,
            empty_at,
            counted: None,
            read_since_empty: 0,
            closed_until: Instant::default(),
            withheld: Vec::new(),
            partial: Vec::new(),
            partial_since: Instant::NEVER,
            cuts: 0,
            kept: None,
            padding: Padding::default(),
            passage: None,
            unnoted: None,
            noted_until: Instant::default(),
            legacy: None,
        }
    }

    /// Notes that something has come since `quiet_at`.
    pub(crate) fn handle_readable(&mut self, quiet_at: Now) {
        if self.state == InputState::Empty && self.empty_at.instant <= quiet_at.instant {
            self.empty_at = quiet_at;
        }
        self.look_again();
    }

    /// Has the socket read, though nothing may have come.
    pub(crate) fn look_again(&mut self) {
        if self.state == InputState::Empty {
            self.state = InputState::Readable;
        }
    }

    pub(crate) fn end(&mut self) {
        if self.state != InputState::Spent {
            self.state = InputState::Ended;
        }
    }

    /// Ends it, since a read has failed.
    pub(crate) fn handle_error(&mut self, error: &ReadError) {
        self.end();
        if !matches!(error, ReadError::Io(_)) {
            self.state = InputState::Spent;
            (self.partial, self.kept, self.passage) = (Vec::new(), None, None);
        }
    }

    /// Has the socket read even after its end, and says whether that can give a frame.
    pub(crate) fn reopen(&mut self) -> bool {
        if self.state != InputState::Spent {
            self.state = InputState::Readable;
        }
        self.is_readable()
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.state == InputState::Readable
    }

    /// Every byte that is still to be read arrived after this.
    pub(crate) fn empty_at(&self) -> Instant {
        self.empty_at.instant
    }

    pub(crate) fn has_ended(&self) -> bool {
        matches!(self.state, InputState::Ended | InputState::Spent)
    }

    /// Whether its station has had room to send.
    pub(crate) fn window(&self) -> Window {
        let unread_since = self.is_readable().then_some(self.empty_at.instant);
        Window { unread_since, closed_until: self.closed_until, cuts_frames: self.cuts != 0 }
    }

    /// Whether bytes have left the socket that have not been handed on.
    pub(crate) fn has_unsplit(&self) -> bool {
        !self.partial.is_empty() || self.held_since().is_some()
    }

    /// Says whether all that has come was handed on. If so, no later request can begin before now.
    pub(crate) fn cut_if_drained(&mut self) -> bool {
        let is_drained = self.state == InputState::Empty && !self.has_unsplit();
        if is_drained {
            self.padding.clear();
        }
        is_drained
    }

    /// Notes that a reply leaves, which may set free the stray bytes behind an RTU request.
    pub(crate) fn handle_reply(&mut self, now: Instant) {
        if self.framing == Some(Framing::Rtu) {
            self.padding.handle_reply(now);
        }
    }

    /// Ends the input if a frame has stayed unfinished for too long.
    pub(crate) fn check_partial_frame(&mut self, now: Instant) -> Result<(), ReadError> {
        if self.state == InputState::Empty && now.since(self.partial_since) > PARTIAL_FRAME_TIME_MAX
        {
            let error = self.explain_partial_frame();
            self.end();
            return Err(error);
        }
        Ok(())
    }

    /// Reads once. If bytes have come, take [each frame](Self::next_frame) and [keep the rest](Self::keep_rest).
    pub(crate) fn read<'a>(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        scratch: &'a mut Scratch,
        settings: &Settings,
    ) -> Result<Option<Unsplit<'a>>, ReadError> {
        let padding = self.padding.bytes(now.instant);
        let before = padding.len() + self.partial.len();
        let (kept, room) = scratch.0.split_at_mut(before);
        if before > 0 {
            kept[..padding.len()].copy_from_slice(padding);
            kept[padding.len()..].copy_from_slice(&self.partial);
        }
        let room = &mut room[..READ_BYTES_MAX];
        let piece = match self.passage.as_mut().and_then(|it| it.pop(room)) {
            None => self.receive(now, socket, room)?,
            held => held,
        };
        let Some(piece @ Piece { received, .. }) = piece else { return Ok(None) };
        if received.len == 0 {
            (self.hung_up, self.state) = (true, InputState::Spent);
            let is_whole = self.partial.is_empty();
            return if is_whole { Ok(None) } else { Err(self.explain_partial_frame()) };
        }
        let (mut stream, mut has_rival) = (&scratch.0[..before + received.len], false);
        // Modbus TCP, once it has shown itself, has no padding and only one reading.
        if self.framing != Some(Framing::Mbap) {
            stream = self.padding.strip(settings.layouts(), stream);
            if self.framing.is_none() {
                self.framing = Framing::choose(settings.layouts(), stream, settings.takes_rtu)?;
            }
            // Only further bytes can tell two readings apart, however long they take.
            has_rival = self.padding.has_rival(settings.layouts(), stream);
        }
        let (framing, piece) =
            (self.framing.filter(|_| !has_rival), Piece { len: stream.len(), ..piece });
        Ok(Some(Unsplit { rest: stream, framing, piece }))
    }

    /// Reads from the socket, unless that is empty.
    fn receive(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        buffer: &mut [u8],
    ) -> io::Result<Option<Piece>> {
        let empty_at = self.empty_at;
        let len = self.passage.as_ref().map_or(buffer.len(), |it| it.next_read(buffer.len()));
        let buffer = &mut buffer[..len];
        let mut piece = match socket.receive(buffer, empty_at, now) {
            Ok(received) => Some(Piece { len: received.len, empty_at, received, has_moved: false }),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            Err(error) => return Err(error),
        };
        if let (Some(unnoted), Some(piece)) = (&mut self.unnoted, piece) {
            unnoted.handle_read(empty_at.instant, &buffer[..piece.len]);
        }
        // A short read empties a stream socket, which saves the call that would say so.
        let is_empty = piece.is_none_or(|it| (1..buffer.len()).contains(&it.len) && !self.hung_up);
        if is_empty {
            (self.state, self.empty_at, self.counted) = (InputState::Empty, now, None);
            self.read_since_empty = 0;
        } else if let Some(piece) = piece {
            self.count_rest(now, socket, piece.len);
        }
        if let Some(passage) = &mut self.passage {
            passage.backdate(piece.as_mut(), is_empty, socket);
        }
        Ok(piece)
    }

    /// Advances `empty_at` for a socket that is refilled before it empties, and has just given `len`
    /// bytes. Whatever lies behind the bytes that a peek has counted came after that peek.
    #[cold]
    fn count_rest(&mut self, now: Now, socket: &mut impl Socket, len: usize) {
        self.read_since_empty += len;
        if self.read_since_empty >= COUNTED_BYTES_MAX && self.counted.is_none() {
            self.closed_until = now.instant;
        }
        if let Some((left, at)) = &mut self.counted {
            *left = left.saturating_sub(len);
            if *left > 0 {
                return;
            }
            (self.empty_at, self.counted, self.read_since_empty) = (*at, None, 0);
        }
        // With another carrier, or around a move, a peek may not see all that has come.
        if *socket.carrier() == Carrier::Tcp && self.passage.is_none() {
            let left = socket.peek(&mut [0; COUNTED_BYTES_MAX]);
            // A peek that fails also gives none.
            self.counted = (1..COUNTED_BYTES_MAX).contains(&left).then_some((left, now));
        }
    }

    /// What has come of further requests, as of a moment ago. It may not be all of it.
    pub(crate) fn unread(&self, socket: &mut impl Socket) -> Vec<u8> {
        let mut bytes = [0; READ_BYTES_MAX];
        loop {
            let asked_at = socket.instant();
            let len = socket.peek(&mut bytes);
            if self.has_unsplit() || len > 0 && !self.is_padding(asked_at, socket, len) {
                return [&self.unsplit(), &bytes[..len]].concat();
            }
            // A pause most often begins as a system call returns, and reading the clock makes none.
            if socket.instant().since(asked_at) < GLANCE_MAX {
                return Vec::new();
            }
        }
    }

    /// Whether the few bytes that lie `unread` are only what an adapter has added to an RTU request.
    fn is_padding(&self, now: Instant, socket: &mut impl Socket, unread: usize) -> bool {
        self.framing == Some(Framing::Rtu)
            && self.padding.admits(unread, now - socket.state().since_received)
    }

    fn explain_partial_frame(&self) -> ReadError {
        let is_rtu =
            self.framing.is_none() && count_rtu_frames(Layouts::STANDARD, &self.partial) > 0;
        if is_rtu { BadFraming::UnexpectedRtu.into() } else { ReadError::Unfinished }
    }

    /// Takes the next whole frame off what a read has brought.
    pub(crate) fn next_frame<'a>(
        &mut self,
        read: &mut Unsplit<'a>,
        settings: &Settings,
    ) -> Result<Option<Dated<'a>>, BadFraming> {
        let Some(framing) = read.framing.filter(|_| !read.rest.is_empty()) else { return Ok(None) };
        let Some((frame, length)) = framing.parse(settings.layouts(), read.rest)? else {
            return Ok(None);
        };
        let start = read.piece.len - read.rest.len();
        read.rest = &read.rest[length..];
        let kept = self.kept.as_deref().filter(|_| start + length <= self.partial.len());
        let (mut at, came_at, early_ms) = kept.unwrap_or(&read.piece).date(start..start + length);
        at.instant = self.waits_from(at.instant);
        if framing == Framing::Rtu {
            self.padding.handle_request(came_at);
            self.padding.unit = frame.unit;
        }
        self.partial_since = Instant::NEVER;
        Ok(Some(Dated {
            frame,
            framing,
            at,
            came_at,
            early_ms,
            waits_from: came_at,
            is_logged: false,
        }))
    }

    /// Follows a read of enough requests to fill a congestion window. Linux acknowledges small segments only
    /// as they are read, so their station may have held its next ones back since the `last_byte`. Those follow
    /// within a `round_trip`, and must not look new unless they have lost no more than the wire's margin.
    pub(crate) fn mind_window(
        &mut self,
        (now, last_byte): (Instant, Instant),
        socket: &mut impl Socket,
        round_trip: Duration,
        settings: &Settings,
    ) {
        if self.state == InputState::Empty
            && now.since(last_byte) > Timing::new(settings.deadline).wire_margin()
            && !socket.carrier().is_udp()
        {
            // They would have waited for their round trip at a prompt node too.
            let opened_at = socket.instant() + GLANCE_MAX;
            self.withhold(last_byte..opened_at + round_trip, opened_at.since(last_byte));
        }
    }

    /// Notes that what comes by the end of this `time` may have waited in its station since its start,
    /// though for no longer than `wait_max`.
    pub(crate) fn withhold(&mut self, time: Range<Instant>, wait_max: Duration) {
        self.withheld.retain(|it| self.empty_at.instant < it.0.end);
        self.withheld.push((time, wait_max));
    }

    /// Since when bytes may have been waiting that came no earlier than `at`.
    #[inline]
    pub(crate) fn waits_from(&self, at: Instant) -> Instant {
        let waits = self.withheld.iter().filter(|(time, _)| at < time.end);
        waits.map(|(time, wait_max)| time.start.max(at - *wait_max)).fold(at, Instant::min)
    }

    /// Keeps what makes no whole frame, and says when the read's last byte came.
    pub(crate) fn keep_rest(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        Unsplit { mut rest, piece, .. }: Unsplit<'_>,
        settings: &Settings,
    ) -> Instant {
        let Received { last_byte, time: Now { instant: came_at, .. }, .. } = piece.received;
        self.cuts = (self.cuts << 1 | u8::from(!rest.is_empty())) & 0b111;
        if self.framing == Some(Framing::Mbap) && rest.is_empty() {
            self.partial.clear();
            self.kept = None;
            return last_byte;
        } else if !rest.is_empty() {
            // Nagle's algorithm may be holding the rest back until this part is acknowledged.
            socket.acknowledge();
        }
        if self.framing == Some(Framing::Rtu) && self.padding.admits(rest.len(), came_at) {
            self.padding.keep(now, came_at, std::mem::take(&mut rest));
        }
        // Until the framing is known, a whole Modbus TCP frame may be the start of an RTU one.
        if self.framing.is_some() || !matches!(Frame::parse(&self.partial), Ok(Some(_))) {
            // A request keeps its own time while the one behind it comes in pieces.
            let is_whole = |it: &Piece| {
                rest.len() == piece.len
                    && count_rtu_frames(settings.layouts(), &rest[..it.len]) == 1
            };
            let first = self.kept.take().filter(|it| is_whole(it));
            self.kept = (!rest.is_empty() && self.framing != Some(Framing::Mbap))
                .then(|| first.unwrap_or_else(|| Box::new(Piece { len: rest.len(), ..piece })));
        }
        rest.clone_into(&mut self.partial);
        if !rest.is_empty() {
            self.partial_since = self.partial_since.min(now);
        }
        last_byte
    }
}

impl Dated<'_> {
    /// Has it count as having come at that `date`, if that is earlier.
    pub(crate) fn backdate(&mut self, date: Instant) {
        if date < self.at.instant {
            self.waits_from = date;
            // The polls behind a logged write wait until it can no longer leave, so that must not seem early.
            if !self.is_logged {
                self.early_ms = self.early_ms.max(millis_up(self.came_at.since(date)));
                self.at.instant = date;
            }
        }
    }
}

impl Piece {
    /// The times of [`Dated`], for the frame that has these `bytes` of the stream.
    fn date(&self, bytes: Range<usize>) -> (Now, Instant, u32) {
        let Self { len, empty_at, received: Received { last_byte, time, .. }, has_moved } = *self;
        // The frames before it lay unacknowledged, which may have held it up in the station.
        let held = if bytes.start == 0 { Duration::ZERO } else { ACK_DELAY_MAX };
        let (instant, early) = match bytes.end == len && last_byte > empty_at.instant {
            true => (
                empty_at.instant.max(last_byte - held),
                if has_moved { time.instant.since(last_byte) } else { Duration::ZERO },
            ),
            false => (empty_at.instant, time.wall.since(empty_at.wall)),
        };
        let early_ms =
            if early < UNCERTAINTY_MIN && !has_moved { 0 } else { early.as_millis() + 1 };
        let at = Now { instant, wall: time.wall };
        (at, time.instant.max(instant), early_ms.try_into().unwrap_or(u32::MAX))
    }
}

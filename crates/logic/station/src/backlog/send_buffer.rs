//! Since when a station's next byte may have waited in its own TCP, unsent.
//!
//! A probe shows only what has left the station. Nagle's rule, a congestion window or the node's own
//! window can keep more behind it. Two things show that none was left:
//!
//! - **A quiet round.** The node had acknowledged all and had room for more, and the station answered
//!   without sending any.
//! - **A short segment.** TCP fills each segment from what is waiting, so a short one took the last of it.
//!
//! A station that has shown neither for a while has a backlog, however promptly it answers.

use qgate_types::Instant;

use super::Stream;

/// What the node's own reading says of its window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    /// Bytes have lain unread since then, and may have closed it.
    pub unread_since: Option<Instant>,
    /// It may have been closed until then.
    pub closed_until: Instant,
    /// One of the last few reads has ended inside a frame.
    pub cuts_frames: bool,
}

impl Window {
    /// How many bytes fill a segment. The size that was `agreed` for the node's segments may not hold for the
    /// station's, and the size that was `seen` may be that of a program's equal batches. But those cut no frames.
    pub(crate) fn full_segment(self, agreed: u32, seen: u32) -> u32 {
        if self.cuts_frames { seen.max(agreed * 3 / 4) } else { agreed }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct SendBuffer {
    /// The station's next byte first left it no earlier than this,
    left_at: Instant,
    /// and the same held for its last short segment.
    short_at: Instant,
    /// The last look that found new bytes, and whether those were too few to fill a segment.
    busy_at: Instant,
    is_sparse: bool,
    /// No probe has acknowledged them yet.
    owes_acknowledgement: bool,
}

impl SendBuffer {
    /// Takes a look, and the one `before` it.
    pub(super) fn handle_look(&mut self, now: Instant, before: Option<Stream>, stream: Stream) {
        if before.is_some_and(|it| it.expected == stream.expected) {
            return;
        }
        let bytes = stream.received.wrapping_sub(before.map_or(0, |it| it.received));
        self.is_sparse = bytes < stream.segment_size.max(1);
        if self.is_sparse || !bytes.is_multiple_of(stream.segment_size) {
            self.short_at = self.left_at;
        }
        (self.busy_at, self.owes_acknowledgement) = (now, stream.received > 0 || before.is_some());
    }

    /// Takes a segment that left the station after `sent_at`, with no byte missing before it. The station
    /// has acknowledged the reply to what was read at `replied_at`. Says when it had nothing unsent.
    pub(super) fn handle_segment(
        &mut self,
        (sent_at, replied_at): (Instant, Instant),
        window: Window,
    ) -> Option<Instant> {
        self.left_at = self.left_at.max(sent_at);
        let empty_at = match self.busy_at <= sent_at {
            true => sent_at,
            // That reply acknowledged all before it, and so drew whatever had waited.
            false if self.is_sparse => self.short_at.max(replied_at),
            false => self.short_at,
        };
        let empty_at = empty_at.min(window.unread_since.unwrap_or(Instant::NEVER));
        // A window's edge makes short segments too.
        (window.closed_until < empty_at).then_some(empty_at)
    }

    /// When the station was last shown to have nothing under way.
    pub(super) fn left_at(&self) -> Instant {
        self.left_at
    }

    /// Whether the look at that time has found new bytes.
    pub(super) fn has_news(&self, now: Instant) -> bool {
        self.busy_at == now
    }

    pub(super) fn is_sparse(&self) -> bool {
        self.is_sparse
    }

    /// Says once for each run of bytes that no probe has acknowledged them.
    pub(super) fn take_acknowledgement(&mut self) -> bool {
        std::mem::take(&mut self.owes_acknowledgement)
    }
}

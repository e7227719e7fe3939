//! The line's times. Three facts about TCP and Modbus give the rest.

use std::time::Duration;

/// Linux delays an acknowledgement by 40 ms and a tick. Most devices are at least as prompt.
pub(crate) const ACK_DELAY_USUAL: Duration = Duration::from_millis(50);
/// No TCP may delay one for longer (RFC 9293, section 3.8.6.3).
pub(crate) const ACK_DELAY_MAX: Duration = Duration::from_millis(500);
/// The time that the serial line specification gives units to obey a broadcast.
pub(crate) const TURNAROUND: Duration = Duration::from_millis(100);

/// No event tells of an acknowledgement, so while one matters we ask this often.
pub(crate) const ACK_POLL: Duration = part(ACK_DELAY_USUAL, 25);
/// The first wait for a near controller's handshake. TCP would repeat a lost SYN only after a second.
pub(crate) const HANDSHAKE_WAIT: Duration = part(ACK_DELAY_USUAL, 2);
pub(crate) const HANDSHAKE_WAIT_MAX: Duration = HANDSHAKE_WAIT.saturating_mul(64);
/// A gateway that gives up on a unit faster than this holds nobody up.
pub(crate) const COSTLY_WAIT: Duration = HANDSHAKE_WAIT;
/// The most that a controller which has never answered is taken to be away.
pub(crate) const ROUND_TRIP_GUESS_MAX: Duration = ACK_DELAY_USUAL.saturating_mul(2);
/// The least pause between two attempts to connect.
pub(crate) const REDIAL_GAP_MIN: Duration = part(ACK_POLL, 2);
/// A port may stay taken for this long after its socket has been closed.
pub(crate) const PORT_RELEASE: Duration = ACK_POLL.saturating_mul(4);
/// How long a device that serves one request on each connection gets to close that itself.
pub(crate) const CLOSE_WAIT: Duration = part(ACK_DELAY_USUAL, 2);
/// A device that closes a connection this soon after opening it, or after answering on it, does so
/// because of that.
pub(crate) const REACTION_MAX: Duration = part(ACK_DELAY_MAX, 2);
/// How long connecting must fail before the controller counts as out of reach. An old leader
/// gives up a device's only connection sooner.
pub(crate) const UNREACHABLE_AFTER: Duration = ACK_DELAY_USUAL.saturating_mul(2);
/// How long the line keeps to a conclusion about its device before it tests it again.
pub(crate) const RETEST_AFTER: Duration = ACK_DELAY_MAX.saturating_mul(2);

/// A device's Modbus task can hang while its TCP stack lives, and a new connection often cures it.
/// So a connection is replaced once this many requests have timed out since the last that was answered.
pub(crate) const SILENCES_MAX: u32 = 3;
/// How long the rest of a vendor's RTU reply may take, once its start has passed for the whole.
pub(crate) const FRAME_GAP: Duration = ACK_POLL.saturating_mul(10);

/// Well within the time that the fence can look ahead.
pub(crate) const READ_LIFE_MAX: Duration = Duration::from_secs(10);

/// `span` less one of that many `parts`. Each answer needs this, and a [`Duration`] divides slowly.
#[inline]
pub(crate) fn faded(span: Duration, parts: u32) -> Duration {
    match (span.as_secs(), span.subsec_nanos()) {
        (0, nanos) => Duration::new(0, nanos - nanos / parts),
        _ => span - span / parts,
    }
}

/// One of `parts` equal parts of `span`.
pub(crate) const fn part(span: Duration, parts: u32) -> Duration {
    span.checked_div(parts).expect("there is at least one part")
}

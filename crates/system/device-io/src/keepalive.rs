//! Keeps the kernel from ending the idle connection of a device that ignores empty keepalives.
//!
//! The kernel's keepalives find a pulled cable, and a device that has restarted, before a write does.
//! uIP answers only a keepalive that repeats a byte, which the kernel can't send.

use std::time::Duration;

use socket2::TcpKeepalive;

/// The kernel sends its first keepalive after this long, and then two in each such time.
pub(crate) const IDLE_CHECK: Duration = Duration::from_secs(2);
/// By then the first has left, whatever its timer's slack, and has had its answer.
const ANSWERED_AFTER: Duration = Duration::from_millis(2750);
/// Leaves two tries before the kernel gives up.
const RETRY_GAP: Duration = Duration::from_millis(500);
pub(crate) const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(IDLE_CHECK).with_interval(Duration::from_secs(1));

/// What is known of one connection's keepalives.
#[derive(Default)]
pub(crate) struct Keepalives {
    /// The device has been asked in another way, so an answer shows nothing about them.
    has_asked: bool,
}

impl Keepalives {
    /// Has `ask` repeat an ignored one with a byte. Says when to look again, unless they get answers.
    pub(crate) fn tend(
        &mut self,
        info: &libc::tcp_info,
        ask: impl FnOnce() -> bool,
    ) -> Option<Duration> {
        let ago = |ms: u32| Duration::from_millis(ms.into());
        let heard = ago(info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv));
        let used = ago(info.tcpi_last_data_sent.min(info.tcpi_last_data_recv));
        if info.tcpi_probes > 0 && heard >= ANSWERED_AFTER {
            self.has_asked = true;
            return ask().then_some(RETRY_GAP);
        }
        let is_answered = !self.has_asked && used >= heard + IDLE_CHECK;
        (!is_answered).then(|| ANSWERED_AFTER.saturating_sub(heard).max(RETRY_GAP))
    }
}

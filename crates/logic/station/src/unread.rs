//! The requests that a session will never take. Its owner must still count the writes among them.

use qgate_chain::WallTime;
use qgate_modbus::Frame;
use qgate_types::Now;

use crate::{Arrived, ReadError, Scratch, Session, Socket, Taken, Way};

/// Enough for a socket's usual buffer, and an end if the station goes on sending.
const DRAINING_READS_MAX: usize = 256;
/// Far more than any socket holds, and an end if the kernel wouldn't shut one.
const LAST_READS_MAX: usize = 1 << 17;

/// A whole request that gets no reply.
#[derive(Clone, Copy, Debug)]
pub struct Unread<'a> {
    /// Its number on its connection.
    pub number: u32,
    /// Its unit id.
    pub unit: u8,
    /// Its PDU, which isn't empty.
    pub pdu: &'a [u8],
    /// It had come by then.
    pub time: WallTime,
}

impl<'a> From<&Arrived<'a>> for Unread<'a> {
    fn from(&Arrived { header, pdu, at, .. }: &Arrived<'a>) -> Self {
        Self { number: header.number, unit: header.unit, pdu, time: at.wall }
    }
}

impl Session {
    /// Has [`Self::drain_rest`] begin with the last `lost` bytes that it has handed over.
    pub fn take_back(&mut self, now: Now, lost: usize) {
        self.input.take_back(now, self.settings.layouts(), lost);
    }

    /// Refuses the requests that lie unread, and shows them to `look`.
    pub fn drain<S: Socket>(
        &mut self,
        now: Now,
        (socket, scratch): (&mut S, &mut Scratch),
        mut look: impl FnMut(Unread<'_>),
    ) {
        self.input.look_again();
        for _ in 0..DRAINING_READS_MAX {
            if !self.input.is_readable() {
                break;
            }
            // An error ends the input.
            _ = self.read(now, (socket, scratch), &Way::default(), |arrived| {
                look(arrived.into());
                Taken::Refused(None)
            });
        }
    }

    /// Shows `look` all that is left in a socket that the node has shut down, even if the input has
    /// ended. The session learns nothing from that, and so doesn't take the end for its station's.
    pub fn drain_rest<S: Socket>(
        &mut self,
        now: Now,
        (socket, scratch): (&mut S, &mut Scratch),
        mut look: impl FnMut(Unread<'_>),
    ) {
        let hung_up = self.input.hung_up;
        for _ in 0..LAST_READS_MAX {
            if !self.input.reopen()
                || !matches!(self.skip_read(now, socket, scratch, &mut look), Ok(true))
            {
                break;
            }
        }
        self.input.hung_up = hung_up;
        self.input.end();
    }

    /// Reads once, and says whether anything had come.
    fn skip_read(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        scratch: &mut Scratch,
        look: &mut impl FnMut(Unread<'_>),
    ) -> Result<bool, ReadError> {
        let Some(mut read) = self.input.read(now, socket, scratch, &self.settings)? else {
            return Ok(false);
        };
        while let Some(mut dated) = self.input.next_frame(&mut read, &self.settings)? {
            // A lost holder may have had it logged.
            if self.input.legacy.is_none() || self.revise(&mut dated) {
                let (Frame { unit, pdu, .. }, number) = (dated.frame, self.ring.skip());
                if !dated.is_logged {
                    look(Unread { number, unit, pdu, time: dated.at.wall });
                }
            }
        }
        self.input.keep_rest(now.instant, socket, read, &self.settings);
        Ok(true)
    }
}

//! The one address that all connections go to, if the controller is listed by a host name.

use std::net::IpAddr;

use qgate_types::Instant;

use super::sockets::Lookup;
use super::step::Step;
use super::timing::{ACK_DELAY_USUAL, REACTION_MAX};
use crate::border::LineEvent;

/// What the cell's chain says of such a controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Destination {
    /// Nothing that still holds. Polls go by this node's own look-up, and writes wait.
    #[default]
    Unnamed,
    /// All requests go here.
    At(IpAddr),
    /// Polls go here, and writes wait for the next address.
    Leaving(IpAddr),
}

#[derive(Default)]
pub(super) struct Aim {
    /// What the sockets have been told, and what they must be once none is open.
    present: Option<IpAddr>,
    wanted: Option<IpAddr>,
    /// This node's own choice.
    chosen: Option<IpAddr>,
    pub(super) holds_writes: bool,
    /// That is [`Instant::NEVER`] unless the controller has a name.
    pub(super) look_up_at: Instant,
}

impl Aim {
    /// Exchanges news with the cell, and says whether the line must act on any.
    #[inline]
    pub(super) fn follow(&mut self, step: &mut Step<'_>) -> bool {
        if step.now >= self.look_up_at {
            self.look_up(step);
        }
        if self.look_up_at == Instant::NEVER {
            return false;
        }
        let before = (self.wanted, self.holds_writes);
        (self.wanted, self.holds_writes) = match step.cell.details.destination {
            // The chain's address may be of any age.
            _ if self.chosen.is_none() => (None, true),
            Destination::Unnamed => (self.chosen, true),
            Destination::At(address) => (Some(address), false),
            Destination::Leaving(address) => (Some(address), true),
        };
        before != (self.wanted, self.holds_writes)
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.present != self.wanted
    }

    /// Tells the sockets, which have just been configured.
    pub(super) fn apply(&mut self, step: &mut Step<'_>) {
        self.present = self.wanted.inspect(|&address| step.sockets.set_destination(address));
    }

    #[cold]
    fn look_up(&mut self, step: &mut Step<'_>) {
        self.look_up_at = match step.sockets.look_up() {
            Lookup::Needless => Instant::NEVER,
            Lookup::Pending => step.now + ACK_DELAY_USUAL,
            Lookup::Done(resolution) => {
                self.chosen = Some(resolution.chosen);
                step.tell_of_line(LineEvent::Resolved(resolution));
                step.now + REACTION_MAX
            }
        };
    }
}

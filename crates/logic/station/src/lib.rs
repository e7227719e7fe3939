//! One station's connection, with all its open requests. The crate has no I/O, clock or randomness of
//! its own, so the node and the simulator run the same code. Whatever needs the kernel is lent a [`Socket`].
//!
//! # Driving a session
//!
//! 1. Call [`Session::handle_readable`] when the socket has news, and [`Session::read`] for as long
//!    as [`Session::wants_read`]. Each whole frame gets an entry in the session's ring.
//! 2. Pass on what [`Session::release`] gives, and end each request with [`Session::end_poll`] or
//!    [`Session::end_write`]. Its reply then lies in its entry.
//! 3. Call [`Session::send_soon`] unless that reply may wait for others, and [`Session::write`] if
//!    [`Session::must_send`].
//! 4. Call [`Session::sweep`] a few times a second, and [`Session::close`] once [`Session::is_finished`].
//!
//! After each call that is lent the socket, drain [`Session::next_verdict`].
//!
//! # Inside
//!
//! | module | job |
//! | --- | --- |
//! | `entry`, `ring` | The states of a request, and the one list that holds them all |
//! | `input`, `arrivals` | Splits the bytes into frames, dates each and enters it |
//! | `unread` | The requests that it will never take |
//! | `ids`, `pairing` | Which frames are tries of one request, and which replies may leave |
//! | `order` | Which request may go on to its controller, and its end |
//! | `late`, `replies` | Takes a reply to the socket, unless it's too late |
//! | `deliveries`, `run_once` | Says once for each write whether the station has had its answer |
//! | `backlog`, `freshness`, `presence` | Proves a write young, and watches for a cut |
//! | `snapshot`, `moving` | The session's encoding, and its move to another node |
//! | `notes`, `noted`, `legacy` | What the peers are told of it, what they keep, and how an heir goes on |

#![forbid(unsafe_code)]

mod arrivals;
pub mod backlog;
mod deliveries;
mod entry;
mod freshness;
mod ids;
mod input;
mod late;
mod legacy;
mod moving;
mod noted;
mod notes;
mod order;
mod pairing;
mod presence;
mod replies;
mod ring;
mod run_once;
mod session;
mod snapshot;
mod socket;
mod unread;

pub use arrivals::{Arrived, Taken};
pub use deliveries::{TICK_MAX, UDP_IDLE_MAX, Verdict};
pub use entry::{Access, Admitted, Header, Way, WriteTerms};
pub use freshness::{Dating, Freshness, HANDSHAKE_TIME_MAX};
pub use ids::IdCount;
pub use input::{BadFraming, ReadError, Scratch};
pub use late::LateAt;
pub use legacy::LoggedWrite;
pub use noted::NotedConnection;
pub use notes::{FirstNote, Note, Reading};
pub use order::{EndedPoll, Outlook, Release, ReleasedPoll, ReleasedWrite};
pub use run_once::HELD_FOR;
pub use session::{OUTSTANDING_MAX, Session, Settings, Station};
pub use socket::{Position, Received, Socket, TcpState};
pub use unread::Unread;

//! What became of a write. Records are never edited, so outcomes are later records.

use serde::{Deserialize, Serialize};

use crate::bytes::{DecodeError, Reader, put_counted};
use crate::fields::LONG_PDU_BYTES_MAX;

/// What became of a logged write.
///
/// `B` holds the bytes of an answer: borrowed from a body, or owned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome<B = Box<[u8]>> {
    /// The controller answered the write, or its TCP stack acknowledged it. Final.
    Forwarded {
        /// Microseconds from the write's arrival until it was sent, rounded up.
        waited_us: u32,
        /// What the controller said.
        answer: Answer<B>,
    },
    /// No byte of the write left any node. Final.
    Dropped(DropReason),
    /// Nothing can tell whether the write arrived. A later outcome may amend this.
    InDoubt,
}

/// What a controller said to a forwarded write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer<B = Box<[u8]>> {
    /// The first five bytes of the request, which is how functions 5, 6, 15 and 16 confirm.
    Echo,
    /// Any other PDU, exceptions included.
    Pdu(B),
    /// No answer came, or the node that got it crashed before logging it.
    Unknown,
}

/// Why a write was dropped. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DropReason {
    /// Most of its time passed on the way to the leader, while there was none, on the way to two
    /// disks, or in a pause of the leader. Or its station has no ids, and its answer would have come
    /// too late to pass on.
    Late = 0,
    /// Its time ran out before two disks held it.
    NoQuorum = 1,
    /// Its time ran out while an earlier write might still have been on its way to the controller.
    Held = 2,
    /// Its time ran out behind other requests to the controller.
    ControllerBusy = 3,
    /// The leader had no working connection to the controller.
    ControllerDown = 4,
    /// A queue was full.
    Overload = 5,
    /// Its leader crashed or lost the lead before sending it, or an operator ran `qgate release`.
    LeaderLost = 6,
    /// The station rules forbid it.
    Denied = 7,
    /// It came through a floating address that had moved to another node.
    AddressMoved = 8,
    /// It may repeat an earlier write, and no answer was sure to be its own. The write in its
    /// `retry_of` shows whether the command ran.
    Duplicate = 9,
    /// Its time ran out behind a request that the controller had neither answered nor acknowledged.
    /// The link or the device had stalled.
    ControllerSilent = 10,
    /// Its value breaks a limit, or can't be checked against one.
    OutOfRange = 11,
    /// An unanswered request had long had its transaction id, so it ended its connection.
    IdInUse = 12,
    /// It repeated an earlier write, and its station got the first answer. The command ran once.
    Replayed = 13,
    /// Its node judged it under another revision than the chain's, or the leader lacked the
    /// chain's.
    Revised = 14,
    /// Its device has no ids, and the plant file lacks `echoes` or `after_exception_5`, without which
    /// its answer could be mistaken.
    Undeclared = 15,
    /// The station in command had fallen silent, so its device got no request until its `watchdog_ms`
    /// had passed.
    Watchdog = 16,
    /// It is the start of an interlock, and one of that interlock's setpoints may be missing.
    Interlock = 17,
}

const IN_DOUBT: u8 = 0;
const DROPPED: u8 = 1;
const FORWARDED_ECHO: u8 = 2;
const FORWARDED_PDU: u8 = 3;
const FORWARDED_UNKNOWN: u8 = 4;
const FORWARDED_LONG_PDU: u8 = 5;

/// The shortest answer whose length doesn't fit in one byte.
const LONG_ANSWER_BYTES_MIN: usize = 256;

impl<B: AsRef<[u8]>> Outcome<B> {
    /// Whether no later outcome can replace this one.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::InDoubt)
    }

    /// The word that `qgate log` prints.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Forwarded { .. } => "forwarded",
            Self::Dropped(_) => "dropped",
            Self::InDoubt => "in_doubt",
        }
    }

    /// The lowest record format that has this outcome.
    pub fn version(&self) -> u16 {
        match self {
            Self::Dropped(reason) => reason.version(),
            _ if self.long_answer().is_some() => 2,
            _ => 1,
        }
    }

    /// The same outcome, borrowing its answer.
    pub fn borrowed(&self) -> Outcome<&[u8]> {
        self.map(AsRef::as_ref)
    }

    /// The same outcome, owning its answer.
    pub fn owned(&self) -> Outcome {
        self.map(|pdu| pdu.as_ref().into())
    }

    /// Adds this outcome of the write at `index` to a list, for [`crate::Outcomes::parse`].
    pub fn encode(&self, index: u64, list: &mut Vec<u8>) {
        list.extend(index.to_be_bytes());
        match self {
            Self::InDoubt => list.push(IN_DOUBT),
            Self::Forwarded { waited_us, .. } if let Some(pdu) = self.long_answer() => {
                let len = u16::try_from(pdu.len()).expect("no PDU is that long");
                list.push(FORWARDED_LONG_PDU);
                list.extend(waited_us.to_be_bytes());
                list.extend(len.to_be_bytes());
                list.extend_from_slice(pdu);
            }
            Self::Dropped(reason) => list.extend([DROPPED, *reason as u8]),
            Self::Forwarded { waited_us, answer } => {
                list.push(match answer {
                    Answer::Echo => FORWARDED_ECHO,
                    Answer::Pdu(_) => FORWARDED_PDU,
                    Answer::Unknown => FORWARDED_UNKNOWN,
                });
                list.extend(waited_us.to_be_bytes());
                if let Answer::Pdu(pdu) = answer {
                    put_counted(list, pdu.as_ref());
                }
            }
        }
    }

    fn long_answer(&self) -> Option<&[u8]> {
        let Self::Forwarded { answer: Answer::Pdu(pdu), .. } = self else { return None };
        Some(pdu.as_ref()).filter(|pdu| pdu.len() >= LONG_ANSWER_BYTES_MIN)
    }

    fn map<'a, C>(&'a self, convert: impl FnOnce(&'a B) -> C) -> Outcome<C> {
        match self {
            Self::Forwarded { waited_us, answer } => Outcome::Forwarded {
                waited_us: *waited_us,
                answer: match answer {
                    Answer::Echo => Answer::Echo,
                    Answer::Pdu(pdu) => Answer::Pdu(convert(pdu)),
                    Answer::Unknown => Answer::Unknown,
                },
            },
            Self::Dropped(reason) => Outcome::Dropped(*reason),
            Self::InDoubt => Outcome::InDoubt,
        }
    }
}

impl<'a> Answer<&'a [u8]> {
    /// How many bytes of the request an [`Answer::Echo`] repeats.
    pub const ECHO_BYTES: usize = 5;

    /// The shortest form of `response` to `request`.
    pub fn of(request: &[u8], response: &'a [u8]) -> Self {
        if request.get(..Self::ECHO_BYTES) == Some(response) {
            Self::Echo
        } else {
            Self::Pdu(response)
        }
    }

    /// The PDU that the controller sent in answer to `request`.
    pub fn pdu(self, request: &'a [u8]) -> Option<&'a [u8]> {
        match self {
            Self::Echo => request.get(..Self::ECHO_BYTES),
            Self::Pdu(pdu) => Some(pdu),
            Self::Unknown => None,
        }
    }
}

impl DropReason {
    /// Every reason, in the order of its number.
    pub const ALL: [Self; 18] = [
        Self::Late,
        Self::NoQuorum,
        Self::Held,
        Self::ControllerBusy,
        Self::ControllerDown,
        Self::Overload,
        Self::LeaderLost,
        Self::Denied,
        Self::AddressMoved,
        Self::Duplicate,
        Self::ControllerSilent,
        Self::OutOfRange,
        Self::IdInUse,
        Self::Replayed,
        Self::Revised,
        Self::Undeclared,
        Self::Watchdog,
        Self::Interlock,
    ];

    /// The word in logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Late => "late",
            Self::NoQuorum => "no_quorum",
            Self::Held => "held",
            Self::ControllerBusy => "controller_busy",
            Self::ControllerDown => "controller_down",
            Self::Overload => "overload",
            Self::LeaderLost => "leader_lost",
            Self::Denied => "denied",
            Self::AddressMoved => "address_moved",
            Self::Duplicate => "duplicate",
            Self::ControllerSilent => "controller_silent",
            Self::OutOfRange => "out_of_range",
            Self::IdInUse => "id_in_use",
            Self::Replayed => "replayed",
            Self::Revised => "revised",
            Self::Undeclared => "undeclared",
            Self::Watchdog => "watchdog",
            Self::Interlock => "interlock",
        }
    }

    /// The lowest record format that has this reason.
    pub fn version(self) -> u16 {
        match self {
            Self::Denied | Self::AddressMoved | Self::Duplicate => 2,
            Self::ControllerSilent => 4,
            Self::OutOfRange | Self::IdInUse | Self::Replayed | Self::Revised => 5,
            Self::Undeclared | Self::Watchdog | Self::Interlock => 7,
            _ => 1,
        }
    }
}

impl<'a> Outcome<&'a [u8]> {
    #[inline]
    pub(crate) fn decode(code: u8, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match code {
            IN_DOUBT => Self::InDoubt,
            DROPPED => Self::Dropped(reader.one_of(&DropReason::ALL, "drop reason")?),
            FORWARDED_ECHO | FORWARDED_PDU | FORWARDED_UNKNOWN | FORWARDED_LONG_PDU => {
                Self::Forwarded {
                    waited_us: reader.u32()?,
                    answer: match code {
                        FORWARDED_ECHO => Answer::Echo,
                        FORWARDED_PDU => Answer::Pdu(reader.counted()?),
                        FORWARDED_LONG_PDU => {
                            Answer::Pdu(reader.long(LONG_ANSWER_BYTES_MIN..=LONG_PDU_BYTES_MAX)?)
                        }
                        _ => Answer::Unknown,
                    },
                }
            }
            _ => return Err(DecodeError::Invalid("outcome")),
        })
    }
}

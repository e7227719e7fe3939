//! Exception replies.

use std::fmt;

use crate::function::EXCEPTION_BIT;

/// The code in an exception reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Exception(pub u8);

impl Exception {
    /// The device refused the request, and its reply ends before the code.
    pub const UNSTATED: Self = Self(0x00);
    /// The device doesn't support the function.
    pub const ILLEGAL_FUNCTION: Self = Self(0x01);
    /// The device has no such address.
    pub const ILLEGAL_ADDRESS: Self = Self(0x02);
    /// The request's structure or quantity is wrong.
    pub const ILLEGAL_VALUE: Self = Self(0x03);
    /// The device failed while carrying out the request.
    pub const DEVICE_FAILURE: Self = Self(0x04);
    /// The device accepted the request and is still working on it.
    pub const ACKNOWLEDGE: Self = Self(0x05);
    /// The request was not carried out, and may be sent again later.
    pub const BUSY: Self = Self(0x06);
    /// A gateway did not pass the request on.
    pub const GATEWAY_NO_PATH: Self = Self(0x0A);
    /// A gateway passed the request on and got no answer, so it may have been carried out.
    pub const GATEWAY_NO_ANSWER: Self = Self(0x0B);

    /// The exception that a reply's PDU reports, if it is one.
    pub fn of_reply(pdu: &[u8]) -> Option<Self> {
        let (function, rest) = pdu.split_first()?;
        (function & EXCEPTION_BIT != 0).then(|| rest.first().copied().map_or(Self::UNSTATED, Self))
    }

    /// Whether it says that the request wasn't carried out. After any other, it may have been in
    /// whole or in part.
    pub fn is_rejection(self) -> bool {
        matches!(
            self,
            Self::ILLEGAL_FUNCTION
                | Self::ILLEGAL_ADDRESS
                | Self::ILLEGAL_VALUE
                | Self::BUSY
                | Self::GATEWAY_NO_PATH
        )
    }

    /// The PDU that answers a request for `function` with this exception.
    pub fn reply_to(self, function: u8) -> [u8; 2] {
        [function | EXCEPTION_BIT, self.0]
    }
}

impl fmt::Display for Exception {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meaning = match *self {
            Self::UNSTATED => "no reason given",
            Self::ILLEGAL_FUNCTION => "illegal function",
            Self::ILLEGAL_ADDRESS => "illegal address",
            Self::ILLEGAL_VALUE => "illegal value",
            Self::DEVICE_FAILURE => "device failure",
            Self::ACKNOWLEDGE => "accepted, still working",
            Self::BUSY => "busy",
            Self::GATEWAY_NO_PATH => "gateway has no path",
            Self::GATEWAY_NO_ANSWER => "gateway got no answer",
            Self(code) => return write!(f, "exception {code}"),
        };
        write!(f, "exception {} ({meaning})", self.0)
    }
}

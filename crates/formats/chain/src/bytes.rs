//! The big-endian fields that bodies are made of.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

/// Why some bytes are not a record's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The body ends inside a field.
    #[error("the record ends early")]
    Short,
    /// Bytes follow the last field.
    #[error("the record has surplus bytes")]
    Surplus,
    /// The named field holds a value that the format doesn't allow.
    #[error("the record has an invalid {0}")]
    Invalid(&'static str),
    /// It raises its chain to a level that this program doesn't speak.
    #[error("the chain goes on at level {0}, which needs a newer version of qgate")]
    Newer(u16),
}

/// Takes fields off the front of a body.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl<'a> Reader<'a> {
    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (head, rest) = self.0.split_first_chunk().ok_or(DecodeError::Short)?;
        self.0 = rest;
        Ok(*head)
    }

    pub(crate) fn u8(&mut self) -> Result<u8, DecodeError> {
        self.array().map(u8::from_be_bytes)
    }

    pub(crate) fn bool(&mut self) -> Result<bool, DecodeError> {
        match self.u8()? {
            0 => Ok(false),
            1 => Ok(true),
            _ => Err(DecodeError::Invalid("flag")),
        }
    }

    pub(crate) fn u16(&mut self) -> Result<u16, DecodeError> {
        self.array().map(u16::from_be_bytes)
    }

    pub(crate) fn u32(&mut self) -> Result<u32, DecodeError> {
        self.array().map(u32::from_be_bytes)
    }

    pub(crate) fn u64(&mut self) -> Result<u64, DecodeError> {
        self.array().map(u64::from_be_bytes)
    }

    /// Bytes behind a one-byte length.
    pub(crate) fn counted(&mut self) -> Result<&'a [u8], DecodeError> {
        let len = usize::from(self.u8()?);
        self.0.split_off(..len).ok_or(DecodeError::Short)
    }

    /// Bytes behind a two-byte length, which must lie in `allowed`.
    pub(crate) fn long(&mut self, allowed: RangeInclusive<usize>) -> Result<&'a [u8], DecodeError> {
        let len = usize::from(self.u16()?);
        if !allowed.contains(&len) {
            return Err(DecodeError::Invalid("PDU length"));
        }
        self.0.split_off(..len).ok_or(DecodeError::Short)
    }

    #[inline(always)]
    pub(crate) fn name(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.counted()?).map_err(|_| DecodeError::Invalid("name"))
    }

    /// UTF-8 to the end of the body.
    pub(crate) fn text(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.rest()).map_err(|_| DecodeError::Invalid("text"))
    }

    /// The one of `all` whose place the next byte gives.
    pub(crate) fn one_of<T: Copy>(
        &mut self,
        all: &[T],
        field: &'static str,
    ) -> Result<T, DecodeError> {
        all.get(usize::from(self.u8()?)).copied().ok_or(DecodeError::Invalid(field))
    }

    #[inline(always)]
    pub(crate) fn host(&mut self) -> Result<IpAddr, DecodeError> {
        match self.u8()? {
            4 => self.array::<4>().map(IpAddr::from),
            6 => self.array::<16>().map(IpAddr::from),
            _ => Err(DecodeError::Invalid("address family")),
        }
    }

    #[inline(always)]
    pub(crate) fn address(&mut self) -> Result<SocketAddr, DecodeError> {
        Ok(SocketAddr::new(self.host()?, self.u16()?))
    }

    pub(crate) fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }
}

pub(crate) fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(u8::try_from(bytes.len()).expect("names and PDUs are shorter than 256 bytes"));
    out.extend_from_slice(bytes);
}

pub(crate) fn put_host(out: &mut Vec<u8>, host: IpAddr) {
    match host {
        IpAddr::V4(host) => {
            out.push(4);
            out.extend(host.octets());
        }
        IpAddr::V6(host) => {
            out.push(6);
            out.extend(host.octets());
        }
    }
}

pub(crate) fn put_address(out: &mut Vec<u8>, address: SocketAddr) {
    put_host(out, address.ip());
    out.extend(address.port().to_be_bytes());
}

//! The segments that a node sends beside its kernel's, so that a connection can outlive a node.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use qgate_address::{Header, Position};
use qgate_cell::SocketState;

/// Three make any TCP repeat a segment, and the first may only have brought it news.
const DUPLICATE_ACKNOWLEDGEMENTS: usize = 4;
/// What the timestamps take of a segment.
const OPTION_BYTES: usize = 12;

/// What it takes to speak on one connection without asking the kernel where that stands.
///
/// Each segment carries the socket's timestamp, so that a station can tell a former holder's from
/// its heir's. Sending needs `CAP_NET_RAW`.
#[derive(Clone, Copy)]
pub(crate) struct Voice {
    /// Its number is that of the next byte which the socket will be given.
    header: Header,
    has_timestamps: bool,
    has_sack: bool,
}

impl Voice {
    /// For the socket at `own` that has just been described as `state`, or made from it.
    pub(crate) fn new(own: SocketAddr, state: &SocketState) -> Self {
        let ([read, sent], [.., offered, _]) = (state.sequences, state.windows);
        let scale = state.scales.map_or(0, |[_, ours]| ours);
        let header = Header {
            from: own,
            to: state.station,
            sequence: sent.wrapping_add(state.unacknowledged.len() as u32),
            acknowledgement: read,
            window: (offered >> scale).try_into().unwrap_or(u16::MAX),
        };
        Self { header, has_timestamps: state.timestamp.is_some(), has_sack: state.has_sack }
    }

    /// Notes that the socket has been given so many more bytes to send.
    pub(crate) fn advance(&mut self, len: usize) {
        self.header.sequence = self.header.sequence.wrapping_add(len as u32);
    }

    /// What the socket's own next segment would carry, if the connection has timestamps.
    pub(crate) fn timestamp(&self, socket: impl AsFd) -> io::Result<Option<u32>> {
        self.has_timestamps.then(|| Position::timestamp_of(socket)).transpose()
    }

    /// Acknowledges the bytes before `end`.
    pub(crate) fn acknowledge(&self, socket: impl AsFd, end: u32) -> io::Result<()> {
        Header { acknowledgement: end, ..self.header }.send(self.timestamp(socket)?, None, &[])
    }

    /// Sends the unacknowledged bytes of `state`. A station answers them even if it has them all.
    pub(crate) fn repeat(&self, socket: impl AsFd, state: &SocketState) -> io::Result<()> {
        let timestamp = self.timestamp(socket)?;
        let [acknowledgement, mut sequence] = state.sequences;
        let len_max = (state.segment_max as usize).saturating_sub(OPTION_BYTES).max(1);
        for piece in state.unacknowledged.chunks(len_max) {
            Header { sequence, acknowledgement, ..self.header }.send(timestamp, None, piece)?;
            sequence = sequence.wrapping_add(piece.len() as u32);
        }
        Ok(())
    }

    /// Has the station repeat the bytes of this range without waiting for its timer, if it can be
    /// coaxed. They look lost once later ones seem to have come.
    pub(crate) fn ask_for(&self, socket: impl AsFd, [from, to]: [u32; 2]) -> io::Result<()> {
        let sack = self.has_sack.then_some([from.wrapping_add(1), to]);
        let timestamp = self.timestamp(socket)?;
        let header = Header { acknowledgement: from, ..self.header };
        let count = if self.has_sack { 1 } else { DUPLICATE_ACKNOWLEDGEMENTS };
        (0..count).try_for_each(|_| header.send(timestamp, sack, &[]))
    }
}

//! The messages on a link, inside TLS: four bytes of length, one of kind, then the body.

use qgate_cell::PACKET_BYTES_MAX;
use qgate_config::Fingerprint;

const HEADER_LEN: usize = 5;
const PACKET: u8 = 0;
const PLANT: u8 = 1;
const REDIAL: u8 = 2;

/// One message from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerMessage<'a> {
    /// A packet for the engine.
    Packet(&'a [u8]),
    /// The plant file that the peer runs on. It opens each link, and follows each reload.
    Plant(Fingerprint),
    /// The peer has a new key, and wants a connection that uses it.
    Redial,
}

/// Why a stream is not made of messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer sent a message of kind {kind} that can't be {len} bytes long")]
pub(crate) struct WireError {
    kind: u8,
    len: usize,
}

/// Takes the first message off `stream`, unless more bytes are needed.
pub(crate) fn take<'a>(stream: &mut &'a [u8]) -> Result<Option<PeerMessage<'a>>, WireError> {
    let Some((&[len @ .., kind], rest)) = stream.split_first_chunk::<HEADER_LEN>() else {
        return Ok(None);
    };
    let len = u32::from_be_bytes(len) as usize;
    let error = WireError { kind, len };
    if len > PACKET_BYTES_MAX {
        return Err(error);
    }
    let Some((body, rest)) = rest.split_at_checked(len) else { return Ok(None) };
    *stream = rest;
    Ok(Some(match kind {
        PACKET => PeerMessage::Packet(body),
        PLANT => PeerMessage::Plant(Fingerprint(body.try_into().or(Err(error))?)),
        REDIAL => PeerMessage::Redial,
        _ => return Err(error),
    }))
}

/// Appends the packet that `write` appends, if it says that it had one. One that is too long costs
/// only the connection, since the peer refuses it.
pub(crate) fn put_packet(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> bool) -> bool {
    put(out, PACKET, write)
}

pub(crate) fn put_plant(out: &mut Vec<u8>, plant: Fingerprint) {
    put(out, PLANT, |out| {
        out.extend(plant.0);
        true
    });
}

pub(crate) fn put_redial(out: &mut Vec<u8>) {
    put(out, REDIAL, |_| true);
}

fn put(out: &mut Vec<u8>, kind: u8, write: impl FnOnce(&mut Vec<u8>) -> bool) -> bool {
    let start = out.len();
    out.extend([0, 0, 0, 0, kind]);
    if !write(out) {
        out.truncate(start);
        return false;
    }
    let len = out.len() - start - HEADER_LEN;
    out[start..start + 4].copy_from_slice(&(len as u32).to_be_bytes());
    true
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_impossible_length_is_refused() {
        assert!(take(&mut &[0xff, 0, 0, 0, PACKET][..]).is_err());
        assert!(take(&mut &[0, 0, 0, 1, PLANT, 7][..]).is_err());
    }

    #[test]
    fn an_overlong_packet_is_refused_and_stops_no_sender() {
        let mut sent = Vec::new();
        put_packet(&mut sent, |out| {
            out.resize(2 * PACKET_BYTES_MAX, 0);
            true
        });
        assert!(take(&mut &sent[..]).is_err());
    }

    proptest! {
        #[test]
        fn packets_survive_any_split(
            packets in vec(vec(any::<u8>(), 0..300), 0..8),
            piece_len in 1..400usize,
        ) {
            let mut sent = Vec::new();
            for packet in &packets {
                put_packet(&mut sent, |_| false);
                put_packet(&mut sent, |out| { out.extend(packet); true });
            }
            let (mut buffer, mut received) = (Vec::new(), Vec::new());
            for piece in sent.chunks(piece_len) {
                buffer.extend(piece);
                let mut rest = &buffer[..];
                while let Some(PeerMessage::Packet(packet)) = take(&mut rest).unwrap() {
                    received.push(packet.to_vec());
                }
                buffer = rest.to_vec();
            }
            prop_assert_eq!((received, buffer.len()), (packets, 0));
        }

        #[test]
        fn any_bytes_are_consumed_awaited_or_refused(
            bytes in vec(prop_oneof![4 => Just(0), 1 => 0..40u8, 1 => any::<u8>()], 0..200),
        ) {
            let mut rest = &bytes[..];
            let mut left = rest.len();
            while let Ok(Some(_)) = take(&mut rest) {
                prop_assert!(rest.len() + HEADER_LEN <= left);
                left = rest.len();
            }
        }
    }
}

//! Properties of the framing and classification, and the cases that real servers get wrong.

use proptest::collection::vec;
use proptest::prelude::*;
use qgate_modbus::{
    Access, Dialect, Exception, Frame, FramingError, Layouts, Malformed, Span, Table, Write,
    classify, may_confirm_itself, rtu,
};

/// Short PDUs with small bytes are far more often well-formed than uniform ones.
fn any_pdu() -> impl Strategy<Value = Vec<u8>> {
    let plausible = (0..45u8, vec(prop_oneof![Just(0), 0..5u8], 0..14));
    prop_oneof![
        vec(any::<u8>(), 1..=253),
        plausible.prop_map(|(function, body)| [vec![function], body].concat()),
    ]
}

fn write_registers(start: u16, values: &[u16]) -> Vec<u8> {
    let count = values.len() as u8;
    let mut pdu = [&[16][..], &start.to_be_bytes(), &[0, count, 2 * count]].concat();
    pdu.extend(values.iter().flat_map(|value| value.to_be_bytes()));
    pdu
}

proptest! {
    #[test]
    fn frames_survive_any_split(
        sent in vec((any::<u16>(), any::<u8>(), any_pdu()), 1..6),
        segment_len in 1..300usize,
    ) {
        let mut wire = Vec::new();
        for &(transaction, unit, ref pdu) in &sent {
            Frame { transaction, unit, pdu }.encode(&mut wire);
        }
        let (mut stream, mut received) = (Vec::new(), Vec::new());
        for segment in wire.chunks(segment_len) {
            stream.extend_from_slice(segment);
            while let Some(frame) = Frame::parse(&stream)? {
                received.push((frame.transaction, frame.unit, frame.pdu.to_vec()));
                stream.drain(..frame.wire_len());
            }
        }
        prop_assert_eq!(received, sent);
        prop_assert!(stream.is_empty());
    }

    #[test]
    fn whatever_parses_encodes_to_the_same_bytes(stream in vec(prop_oneof![Just(0), 0..9u8], 0..20)) {
        let mut out = Vec::new();
        if let Ok(Some(frame)) = Frame::parse(&stream) {
            frame.encode(&mut out);
        }
        prop_assert!(stream.starts_with(&out));
        for parse in [|it| rtu::Frame::recognise_request(Layouts::STANDARD, it), rtu::Frame::parse_reply] {
            out.clear();
            if let Ok(Some(frame)) = parse(&stream) {
                frame.encode(&mut out);
            }
            prop_assert!(stream.starts_with(&out));
        }
    }

    #[test]
    fn a_read_has_no_effect_and_no_room_for_more(pdu in any_pdu(), surplus in vec(any::<u8>(), 1..20), enron: bool) {
        let write = Write::decode(&pdu);
        let classify = |pdu: &[u8]| if enron { Dialect::Enron } else { Dialect::Standard }.classify(pdu);
        if classify(&pdu) == Ok(Access::Read) {
            prop_assert_eq!(write, None);
            prop_assert!(classify(&[pdu.clone(), surplus].concat()).is_err());
            prop_assert!(classify(&pdu[..pdu.len() - 1]).is_err());
        }
        if let Some(write) = write.filter(|write| write.masks().is_none()) {
            prop_assert_eq!(write.values().count() as u32, write.span.count());
        }
    }

    #[test]
    fn register_values_decode(start in 0..65_000u16, values in vec(any::<u16>(), 1..=123)) {
        let pdu = write_registers(start, &values);
        let write = Write::decode(&pdu).unwrap();
        prop_assert_eq!(write.span, Span::new(Table::HoldingRegisters, start, values.len() as u16));
        prop_assert!(write.values().eq(values.into_iter().map(u32::from)));
    }

    #[test]
    fn rtu_accepts_only_the_whole_undamaged_frame(
        values in vec(any::<u16>(), 1..=123),
        flipped_bit in any::<prop::sample::Index>(),
    ) {
        let frame = rtu::Frame { unit: 9, pdu: &write_registers(0, &values) };
        let mut wire = Vec::new();
        frame.encode(&mut wire);
        prop_assert_eq!(rtu::Frame::parse_request(Layouts::STANDARD, &wire), Ok(Some(frame)));
        for cut in 0..wire.len() {
            prop_assert_eq!(rtu::Frame::parse_request(Layouts::STANDARD, &wire[..cut]), Ok(None));
        }
        let bit = flipped_bit.index(8 * values.len());
        wire[7 + bit / 8] ^= 1 << (bit % 8);
        prop_assert_eq!(rtu::Frame::parse_request(Layouts::STANDARD, &wire), Err(rtu::Error::Crc));
    }
}

#[test]
fn only_the_allow_list_is_read() {
    let bodies: [&[u8]; 4] = [&[], &[0, 0], &[14, 1, 0], &[0, 0, 0, 1]];
    let reads = |&function: &u8| {
        bodies.iter().any(|body| classify(&[&[function], *body].concat()) == Ok(Access::Read))
    };
    assert_eq!((0..=255).filter(reads).collect::<Vec<_>>(), [1, 2, 3, 4, 7, 11, 12, 17, 43]);
    assert_eq!(classify(&[90, 0, 1]), Ok(Access::Write));
    assert_eq!(classify(&[43, 13, 0, 0]), Ok(Access::Write));
}

#[test]
fn requests_that_fool_real_servers_are_refused() {
    let hidden_write = [3, 0, 0, 0, 1, 0, 2, 0, 0, 0, 6, 1, 6, 0, 1, 0, 3];
    assert_eq!(classify(&hidden_write), Err(Malformed::Length { function: 3, length: 17 }));
    let half_the_data = [16, 0, 0, 0, 2, 2, 0, 1];
    assert_eq!(classify(&half_the_data), Err(Malformed::ByteCount { function: 16, byte_count: 2 }));
    let too_many = [3, 0, 0, 0, 126];
    assert_eq!(classify(&too_many), Err(Malformed::Quantity { function: 3, quantity: 126 }));
    assert_eq!(classify(&[0x83, 2]), Err(Malformed::NotARequest(0x83)));
    assert_eq!(Frame::parse(&[0, 1, 0, 1]), Err(FramingError::Protocol(1)));
    assert_eq!(Frame::parse(&[0, 1, 0, 0, 0, 0]), Err(FramingError::Length(0)));
    assert_eq!(Frame::parse(&[0, 1, 0, 0, 0, 255, 1, 3]), Err(FramingError::Length(255)));
    assert_eq!(Frame::parse(&[0, 1, 0, 0, 0x07, 0xd2]), Err(FramingError::Length(2002)));
}

#[test]
fn each_kind_of_write_decodes() {
    let cases: [(&[u8], &str, &[u32]); 6] = [
        (&[5, 0, 172, 0xFF, 0], "coil 172", &[1]),
        (&[15, 0, 19, 0, 10, 2, 0xCD, 0x01], "coil 19-28", &[1, 0, 1, 1, 0, 0, 1, 1, 1, 0]),
        (&[16, 0, 1, 0, 1, 4, 1, 2, 3, 4], "holding 1", &[0x0102_0304]),
        (&[16, 0xFF, 0xFF, 0, 2, 4, 0, 1, 0, 2], "holding 65535", &[1]),
        (&[22, 0, 4, 0, 0xF2, 0, 0x25], "holding 4", &[]),
        (&[23, 0, 3, 0, 6, 0, 14, 0, 2, 4, 0, 8, 0, 9], "holding 14-15", &[8, 9]),
    ];
    for (pdu, span, values) in cases {
        let write = Write::decode(pdu).unwrap();
        assert_eq!(write.span.to_string(), span);
        assert_eq!(write.values().collect::<Vec<_>>(), values);
    }
}

#[test]
fn spans_overlap_only_within_a_table() {
    let read = Span::read_by(&[3, 0, 10, 0, 5]).unwrap();
    assert!(read.overlaps(&Span::new(Table::HoldingRegisters, 14, 9)));
    assert!(!read.overlaps(&Span::new(Table::HoldingRegisters, 15, 9)));
    assert!(!read.overlaps(&Span::new(Table::InputRegisters, 10, 5)));
}

#[test]
fn rtu_replies_are_framed_by_function_or_by_crc() {
    let mut wire = Vec::new();
    rtu::Frame { unit: 1, pdu: &[3, 0, 0, 0, 10] }.encode(&mut wire);
    assert_eq!(wire[6..], [0xC5, 0xCD]);

    for pdu in [&[3, 2, 0, 7][..], &Exception::BUSY.reply_to(6), &[24, 0, 2, 0, 0], &[90, 1, 2, 3]]
    {
        let frame = rtu::Frame { unit: 1, pdu };
        wire.clear();
        frame.encode(&mut wire);
        assert_eq!(rtu::Frame::parse_reply(&wire[..wire.len() - 1]), Ok(None));
        assert_eq!(rtu::Frame::parse_reply(&wire), Ok(Some(frame)));
    }
}

#[test]
fn a_public_rtu_reply_is_not_cut_short_where_its_crc_ends_in_zero() {
    let identification = [43, 14, 1, 1, 0xFF, 2, 3, 0, 1, b'q', 1, 2];
    for start in [&[8, 0, 0][..], &[8, 0, 11], &identification] {
        for last_word in 0..=u16::MAX {
            let pdu = [start, &last_word.to_be_bytes()].concat();
            let (frame, mut wire) = (rtu::Frame { unit: 1, pdu: &pdu }, Vec::new());
            frame.encode(&mut wire);
            assert_eq!(rtu::Frame::parse_reply(&wire[..wire.len() - 1]), Ok(None));
            assert_eq!(rtu::Frame::parse_reply(&wire), Ok(Some(frame)));
        }
    }
}

#[test]
fn enron_requests_pass_only_in_their_dialect() {
    let (write, read) = ([6, 0x1b, 0x59, 0x43, 0xc8, 0, 0], [3, 0x02, 0xbd, 0, 126]);
    assert!(classify(&write).unwrap_err().is_enron() && classify(&read).unwrap_err().is_enron());
    assert_eq!(Dialect::Enron.classify(&write), Ok(Access::Write));
    assert_eq!(Dialect::Enron.classify(&read), Ok(Access::Read));
    assert!(Write::decode(&write).unwrap().values().eq([0x43c8_0000]));
}

#[test]
fn a_refusal_without_its_code_is_still_a_refusal() {
    assert_eq!(Exception::of_reply(&[0x86]), Some(Exception::UNSTATED));
    assert_eq!(Exception::of_reply(&[6]), None);
}

#[test]
fn an_echo_is_mistakable_only_where_the_reply_can_repeat_the_request() {
    let mistakable: [&[u8]; 5] =
        [&[5, 0, 1, 255, 0], &[6, 0, 1, 1, 2, 3, 4], &[8, 0, 0, 1, 2], &[1, 3, 0, 0, 24], &[65]];
    let plain: [&[u8]; 5] =
        [&[3, 3, 0, 0, 1], &[1, 0, 0, 0, 24], &[16, 0, 0, 0, 1, 2, 0, 0], &[17], &[43, 14, 1, 0]];
    assert!(mistakable.into_iter().all(may_confirm_itself));
    assert!(!plain.into_iter().any(may_confirm_itself));
}

#[test]
fn only_a_vendor_s_frame_may_be_long_and_it_is_a_write() {
    for function in 0..=255 {
        let (pdu, mut wire) = ([vec![function], vec![0; 999]].concat(), Vec::new());
        let frame = Frame { transaction: 1, unit: 1, pdu: &pdu };
        frame.encode(&mut wire);
        let is_vendor = qgate_modbus::function::is_vendor(function);
        assert_eq!(Frame::parse(&wire).ok(), is_vendor.then_some(Some(frame)));
        assert_eq!(classify(&pdu).ok(), is_vendor.then_some(Access::Write));
    }
}

#[test]
fn a_gated_request_changes_what_it_names_unless_its_effect_is_unknown() {
    let changed = |pdu: &[u8]| Span::changed_by(pdu).map(|span| span.to_string());
    assert_eq!(changed(&[6, 0, 14, 0, 1]).unwrap(), "holding 14");
    assert_eq!(changed(&[4, 0, 14, 0, 2]).unwrap(), "input 14-15");
    assert_eq!(changed(&[90, 0]), None);
}

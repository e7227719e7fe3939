//! Requests and replies cross the gate byte for byte, or not at all.

use qgate_modbus::{Access, Frame, Malformed, classify};
use serde_json::Value;

use crate::recorder::{Message, Recorder, receive, send};
use crate::rig::{PORT, Rig, eventually};
use crate::station::connect;

#[test]
fn each_kind_of_request_passes_unchanged_or_is_refused() {
    let exchanges = [
        ("030000000100020000000601060001dead", "8301"),
        ("0100130013", "0103cd6b05"),
        ("0300400002", "8302"),
        ("0500acff00", "0500acff00"),
        ("1000010002020001", "9003"),
        ("100001000104000a0102", "1000010001"),
        ("1700030001000e00010200ff", "170200fe"),
        ("2b0e0100", "2b0e0101000000"),
        ("5a0002", "5a00fe"),
    ];
    let message = |pdu| (7, 255, hex::decode(pdu).unwrap());
    let refused = replay(&exchanges.map(|(request, reply)| (message(request), message(reply).2)));
    let hidden_write = Malformed::Length { function: 3, length: 17 };
    assert_eq!(refused, [hidden_write, Malformed::ByteCount { function: 16, byte_count: 2 }]);
}

#[test]
fn captured_requests_pass_unchanged_or_are_refused() {
    let message = |hex: &Value| {
        let wire = hex::decode(hex.as_str()?).unwrap();
        let Frame { transaction, unit, pdu } = Frame::parse(&wire).unwrap().unwrap();
        Some((transaction, unit, pdu.to_vec()))
    };
    let exchange = |line: &str| {
        let line: Value = line.parse().unwrap();
        let request = message(&line["request"]).unwrap();
        let (.., reply) = message(&line["response"]).unwrap_or_else(|| request.clone());
        (request, reply)
    };
    let exchanges: Vec<_> = include_str!("captured/frames.jsonl").lines().map(exchange).collect();
    // One capture is a parser's example, and has a request that the specification forbids.
    assert_eq!(replay(&exchanges), [Malformed::ByteCount { function: 20, byte_count: 0 }]);
}

/// Sends each request through the nodes in turn, and returns the reasons for those refused.
fn replay(exchanges: &[(Message, Vec<u8>)]) -> Vec<Malformed> {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();

    let (mut passed, mut writes, mut refused) = (Vec::new(), Vec::new(), Vec::new());
    for (count, (request, reply)) in exchanges.iter().enumerate() {
        let (transaction, unit, pdu) = request.clone();
        device.answer(&pdu, reply);
        let mut station = connect(rig.gate(count % 3, PORT));
        send(&mut station, request).unwrap();
        match classify(&pdu) {
            Ok(access) => {
                assert_eq!(receive(&mut station).unwrap(), (transaction, unit, reply.clone()));
                writes.extend((access == Access::Write).then(|| hex::encode(&pdu)));
                passed.push((unit, pdu));
            }
            Err(reason) => {
                assert!(receive(&mut station).is_err(), "answered although {reason}");
                refused.push(reason);
            }
        }
    }

    let probe = rig.plant.cells[0].controllers[0].probe_pdu();
    let mut received: Vec<_> = device.received().into_iter().map(|(_, u, pdu)| (u, pdu)).collect();
    received.retain(|(_, pdu)| *pdu != probe);
    passed.retain(|(_, pdu)| *pdu != probe);
    assert_eq!(received, passed);
    eventually("the log has the writes and nothing else", || {
        rig.writes(0).iter().map(|write| &write["pdu"]).eq(&writes).then_some(())
    });
    refused
}

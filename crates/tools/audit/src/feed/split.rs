//! Splits a line that a syslog receiver would cut, into lines that each parse.

use serde_json::{Map, Value};

/// What is left of stock rsyslog's 8,096 bytes after a header and the fields that tie parts together.
pub(super) const JSON_BYTES_MAX: usize = 7_400;

/// The fields that every part repeats.
const IDENTITY: [&str; 4] = ["repeat", "cell", "index", "hash"];

/// Moves the longest fields of `line` to lines of their own until it fits. A list is cut between
/// its items, and no other value is long enough to need that.
pub(super) fn split(mut line: Map<String, Value>) -> Vec<Map<String, Value>> {
    let identity = IDENTITY.iter().filter_map(|&name| Some((name.into(), line.get(name)?.clone())));
    let mut stub = Map::from_iter(identity);
    stub.insert("kind".into(), "part".into());

    let mut parts = Vec::new();
    while line.iter().map(|(name, value)| name.len() + 4 + len(value)).sum::<usize>()
        > JSON_BYTES_MAX
    {
        let longest = line.iter().max_by_key(|(_, value)| len(value)).map(|(name, _)| name.clone());
        let (name, value) = longest.and_then(|it| line.remove_entry(&it)).expect("it has fields");
        for piece in pieces(value) {
            let mut part = stub.clone();
            part.extend([("part".into(), (parts.len() + 1).into()), (name.clone(), piece)]);
            parts.push(part);
        }
    }
    line.insert("parts".into(), parts.len().into());
    std::iter::once(line).chain(parts).collect()
}

fn pieces(value: Value) -> Vec<Value> {
    let Value::Array(items) = value else { return vec![value] };
    let (mut pieces, mut room) = (Vec::<Vec<Value>>::new(), 0);
    for item in items {
        let needed = len(&item) + 1;
        if needed > room {
            pieces.push(Vec::new());
            room = JSON_BYTES_MAX;
        }
        room = room.saturating_sub(needed);
        pieces.last_mut().expect("one has been begun").push(item);
    }
    pieces.into_iter().map(Value::Array).collect()
}

fn len(value: &Value) -> usize {
    value.to_string().len()
}

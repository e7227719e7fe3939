//! Splits a line that a syslog receiver would cut, into lines that each parse.

use serde_json::{Map, Value};

/// What is left of stock rsyslog's 8,096 bytes after a header and the fields that tie parts together.
pub(super) const JSON_BYTES_MAX: usize = 7_400;

/// The fields that every part repeats.
const IDENTITY: [&str; 4] = ["repeat", "cell", "index", "hash"];

/// Moves the longest fields of `line` to lines of their own until it fits. A list is cut between
/// its items, and a text between its letters.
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
    match value {
        Value::Array(items) => runs(items, |item| len(item) + 1),
        Value::String(text) => {
            let runs: Vec<Vec<char>> = runs(text.chars(), |it| len(&it.to_string().into()) - 2);
            runs.into_iter().map(|run| String::from_iter(run).into()).collect()
        }
        other => vec![other],
    }
}

/// Groups `items` in their order, with as many in each group as a line holds.
fn runs<T, R: From<Vec<T>>>(
    items: impl IntoIterator<Item = T>,
    bytes_of: impl Fn(&T) -> usize,
) -> Vec<R> {
    let (mut runs, mut room) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let needed = bytes_of(&item);
        if needed > room {
            runs.push(Vec::new());
            room = JSON_BYTES_MAX;
        }
        room = room.saturating_sub(needed);
        runs.last_mut().expect("one has been begun").push(item);
    }
    runs.into_iter().map(R::from).collect()
}

fn len(value: &Value) -> usize {
    value.to_string().len()
}

//! The bypasses that a chain has begun and not ended.
//!
//! One node may have been alone in seeing one. If that node then fails, its peers must end it.

use serde::{Deserialize, Serialize};

use crate::fields::WallTime;
use crate::record::Record;
use crate::topic::Topic;

/// What follows the controller's name in a note on [`Topic::Unguarded`] that begins a bypass.
pub const BYPASSED: &str =
    "on the stations' network, past the gate, or another host had its address";
/// More controllers than a cell has. Beyond this, the oldest is forgotten.
const BYPASSES_MAX: usize = 1024;

/// A bypass whose end the chain lacks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenBypass {
    /// The controller's name.
    pub controller: String,
    /// The earliest time among its notes.
    pub since: WallTime,
    /// The latest.
    pub noted_at: WallTime,
    /// The index of its last note.
    pub index: u64,
}

/// Folds in the record at `index`.
pub(crate) fn apply(open: &mut Vec<OpenBypass>, record: &Record<'_>, index: u64) {
    let Record::Note { topic, time, text, .. } = *record else { return };
    match (topic, text.split_once(": ")) {
        (Topic::Unguarded, Some((controller, BYPASSED))) => {
            let (since, noted_at) = (open.extract_if(.., |it| it.controller == controller).next())
                .map_or((time, time), |it| (it.since.min(time), it.noted_at.max(time)));
            open.drain(..(open.len() + 1).saturating_sub(BYPASSES_MAX));
            open.push(OpenBypass { controller: controller.into(), since, noted_at, index });
        }
        (Topic::Guarded, Some((names, _))) => {
            open.retain(|it| names.split(' ').all(|name| name != it.controller));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fields::Origin;

    #[test]
    fn a_bypass_is_open_from_its_earliest_note_until_its_own_end() {
        let (mut open, origin) = (Vec::new(), Origin { incarnation: 1, sequence: 1 });
        let notes = [
            (Topic::Unguarded, 5, format!("oven: {BYPASSED}")),
            (Topic::Unguarded, 6, format!("fan: {BYPASSED}")),
            (Topic::Unguarded, 7, "kiln: not in the plant file".into()),
            (Topic::Unguarded, 3, format!("oven: {BYPASSED}")),
            (Topic::Guarded, 9, "fan: guarded again".into()),
        ];
        for (index, &(topic, time, ref text)) in (0..).zip(&notes) {
            let note = Record::Note { origin, time: WallTime(time), topic, node: "a", text };
            apply(&mut open, &note, index);
        }
        let (since, noted_at) = (WallTime(3), WallTime(5));
        assert_eq!(open, [OpenBypass { controller: "oven".into(), since, noted_at, index: 3 }]);
    }
}

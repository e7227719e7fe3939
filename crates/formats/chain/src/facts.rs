//! The part of a [`Summary`](crate::Summary) that came with record format 6.

use serde::{Deserialize, Serialize};

use crate::assignments::{ADDRESSES_MAX, Destination};
use crate::record::Record;
use crate::steps::StepsBack;
use crate::topic::Topic;
use crate::writers::Writers;

/// More notes than a cell's three nodes keep for a quorum to return.
const NAMES_MAX: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// In chain order.
    pub(crate) destinations: Vec<Destination>,
    /// The chain began in this format or a later one, and no loss has been accepted since.
    pub(crate) is_whole: bool,
    pub(crate) steps_back: StepsBack,
    pub(crate) writers: Writers,
    /// The newest [named](crate::Origin::named) ids, in chain order.
    pub(crate) names: Vec<u64>,
}

impl Facts {
    /// Folds in the record at `index`.
    pub(crate) fn apply(&mut self, record: &Record<'_>, index: u64) {
        self.is_whole = match record {
            Record::Genesis { .. } => true,
            Record::Note { topic: Topic::LossAccepted, .. } => false,
            _ => self.is_whole,
        };
        self.steps_back.apply(record);
        if let Some(origin) = record.origin().filter(|it| it.is_named()) {
            self.names.push(origin.sequence);
            self.names.drain(..self.names.len().saturating_sub(NAMES_MAX));
        }
        if let Record::Refused { origin, time, .. } = *record {
            self.writers.note(origin, time);
        }
        if let Record::Destination { address, device, .. } = *record {
            self.destinations.retain(|earlier| earlier.device != device);
            self.destinations.push(Destination { device: device.into(), address, since: index });
            self.destinations.drain(..self.destinations.len().saturating_sub(ADDRESSES_MAX));
        }
    }
}

//! Interleaves several streams of items by time, keeping the order within each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use qgate_chain::WallTime;

use super::Items;
use super::item::{Entry, Item};
use crate::error::Error;

pub(super) fn merge(mut streams: Vec<Items>) -> Items {
    if streams.len() == 1 {
        return streams.remove(0);
    }
    let heads = streams.iter().map(|_| None).collect();
    let headless = (0..streams.len()).rev().collect();
    Box::new(Merge { streams, heads, headless, earliest: BinaryHeap::new() })
}

/// Streams go by their number in each list.
struct Merge {
    streams: Vec<Items>,
    /// Each stream's next entry.
    heads: Vec<Option<Entry>>,
    /// The streams that must be read up to their next entry before any entry can be yielded.
    headless: Vec<usize>,
    earliest: BinaryHeap<Reverse<(Option<WallTime>, usize)>>,
}

impl Iterator for Merge {
    type Item = Result<Item, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while let Some(&stream) = self.headless.last() {
            match self.streams[stream].next() {
                Some(Ok(Item::Entry(entry))) => {
                    self.earliest.push(Reverse((entry.record().time(), stream)));
                    self.heads[stream] = Some(entry);
                }
                Some(other) => return Some(other),
                // This frees what the stream has read.
                None => self.streams[stream] = Box::new(std::iter::empty()),
            }
            self.headless.pop();
        }
        let Reverse((_, stream)) = self.earliest.pop()?;
        self.headless.push(stream);
        self.heads[stream].take().map(Item::Entry).map(Ok)
    }
}

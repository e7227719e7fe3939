//! Follows one tag, or one address that has none, through a report's period.

use std::ops::Range;

use qgate_chain::WallTime;
use qgate_tags::Reading;

use crate::state::{Bits, Point};

/// A plot's time is cut into this many steps, each of which shows all its values as one stroke.
pub(super) const STEPS: u16 = 600;

pub(super) struct Track<'a> {
    pub(super) controller: String,
    pub(super) point: Point<'a>,
    /// What each of its addresses last held, as far as that is its own.
    pub(super) words: Vec<Option<Bits>>,
    pub(super) changes: u64,
    /// Those among them that count only if another unit id or controller reaches its device.
    pub(super) possible: u64,
    /// A write under such another id or name has changed its words.
    pub(super) is_shared: bool,
    /// How many changes the list has.
    pub(super) listed: usize,
    /// Something but a confirmed write may have changed it in the period.
    pub(super) has_doubt: bool,
    /// The number before the period.
    pub(super) opening: Option<f64>,
    /// The lowest and the highest number from then on, each as people read it.
    pub(super) extremes: Option<[(f64, Reading); 2]>,
    /// The steps in which it changed, in order.
    pub(super) steps: Vec<Step>,
}

#[derive(Clone, Copy)]
pub(super) struct Step {
    pub(super) at: u16,
    pub(super) low: f64,
    pub(super) high: f64,
    pub(super) last: f64,
}

impl<'a> Track<'a> {
    pub(super) fn new(controller: &str, point: Point<'a>, words: Vec<Option<Bits>>) -> Self {
        let (changes, possible, is_shared, listed, has_doubt) = Default::default();
        let (opening, extremes, steps) = Default::default();
        let controller = controller.to_owned();
        let mut track = Self {
            controller,
            point,
            words,
            changes,
            possible,
            is_shared,
            listed,
            has_doubt,
            opening,
            extremes,
            steps,
        };
        track.opening = track.note_extremes();
        track
    }

    pub(super) fn reading(&self) -> Option<Reading> {
        self.point.read(|address| self.bits_at(address))
    }

    /// Draws its present words, from the step `at` on.
    pub(super) fn plot(&mut self, at: u16) {
        let Some(number) = self.note_extremes() else { return };
        // The nodes' clocks differ a little, and a line never runs backwards.
        match self.steps.last_mut().filter(|step| step.at >= at) {
            Some(step) => {
                *step = Step {
                    low: step.low.min(number),
                    high: step.high.max(number),
                    last: number,
                    ..*step
                }
            }
            None => self.steps.push(Step { at, low: number, high: number, last: number }),
        }
    }

    fn bits_at(&self, address: u16) -> Option<Bits> {
        self.words[usize::from(address - self.point.span.start)]
    }

    fn note_extremes(&mut self) -> Option<f64> {
        let number =
            self.point.number(|address| self.bits_at(address)).filter(|it| it.is_finite())?;
        if self.extremes.as_ref().is_none_or(|[low, high]| number < low.0 || high.0 < number) {
            let new = (number, self.reading()?);
            let [low, high] = self.extremes.get_or_insert_with(|| [new.clone(), new.clone()]);
            *(if number < low.0 { low } else { high }) = new;
        }
        Some(number)
    }
}

/// The step of a plot of `times` in which `time` lies, or the nearest.
pub(super) fn step_of(time: WallTime, times: &Range<WallTime>) -> u16 {
    let share = time.since(times.start).as_secs_f64() / times.end.since(times.start).as_secs_f64();
    ((share * f64::from(STEPS)) as u16).min(STEPS)
}

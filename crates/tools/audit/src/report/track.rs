//! Follows one tag, or one address that has none, through a report's period.

use std::ops::Range;

use qgate_chain::WallTime;
use qgate_tags::Reading;

use crate::state::{Address, Bits, Device, Point};

/// A plot's time is cut into this many steps, each of which shows all its values as one stroke.
pub(super) const STEPS: u16 = 600;

pub(super) struct Track<'a> {
    pub(super) controller: String,
    pub(super) point: Point<'a>,
    pub(super) changes: u64,
    /// Those among them that are only possible.
    pub(super) possible: u64,
    /// Some of those count only if another unit id or controller reaches its device.
    pub(super) is_shared: bool,
    /// How many possible changes the list has, and how many others.
    pub(super) listed: [usize; 2],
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
    /// It begins with what `device` holds.
    pub(super) fn new(device: &Device, point: Point<'a>) -> Self {
        let (changes, possible, is_shared, listed, has_doubt) = Default::default();
        let ((opening, extremes, steps), controller) = (Default::default(), device.name.clone());
        let mut track = Self {
            controller,
            point,
            changes,
            possible,
            is_shared,
            listed,
            has_doubt,
            opening,
            extremes,
            steps,
        };
        let at = |number| Address { unit: point.unit, table: point.span.table, number };
        if !point.is_torn(device) {
            track.opening = track.note_extremes(|number| Some(device.held(at(number))?.bits));
        }
        track
    }

    /// Counts a change. One that isn't its own came under another unit id or controller.
    pub(super) fn count(&mut self, is_certain: bool, is_own: bool) {
        self.changes += 1;
        self.possible += u64::from(!is_certain);
        self.is_shared |= !is_own;
    }

    /// Draws a value from the step `at` on, and says whether that took a new step.
    pub(super) fn plot(&mut self, at: u16, bits_at: impl Fn(u16) -> Option<Bits>) -> bool {
        let (Some(number), steps) = (self.note_extremes(bits_at), self.steps.len()) else {
            return false;
        };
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
        self.steps.len() > steps
    }

    fn note_extremes(&mut self, bits_at: impl Fn(u16) -> Option<Bits>) -> Option<f64> {
        let number = self.point.number(&bits_at).filter(|it| it.is_finite())?;
        if self.extremes.as_ref().is_none_or(|[low, high]| number < low.0 || high.0 < number) {
            let new = (number, self.point.read(bits_at)?);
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

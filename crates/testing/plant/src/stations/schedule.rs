//! When each cell's stations send what. A schedule depends on the scenario alone, not on the
//! threads or machines that run it.

use fastrand::Rng;

use crate::clock::{MILLISECOND, SECOND, from_seconds};
use crate::layout::Cell;
use crate::scenario::Scenario;
use crate::spec::{Load, Surge};
use crate::traffic::REGISTERS_MAX;

/// Each controller's share of the load. Ranks are shuffled, so busy controllers are scattered.
pub(super) struct Shares {
    by_controller: Vec<f64>,
    first_hall: f64,
}

/// One request to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Due {
    /// Counted from the start of the load.
    pub(super) at_ns: u64,
    pub(super) is_write: bool,
    pub(super) station: u8,
    pub(super) controller: u8,
    pub(super) registers: u16,
    /// Chooses a poll's registers. Those of one tick differ, or they would share a request.
    pub(super) start: u16,
}

/// One cell's requests, in order of time.
pub(super) struct Schedule<'a> {
    load: &'a Load,
    random: Rng,
    stations: u8,
    /// The running total of the controllers' shares; the last is the cell's.
    cumulative: Vec<f64>,
    /// What the cell's share is multiplied by while the first hall is hot.
    heat: f64,
    next_write_ns: u64,
    next_poll_ns: u64,
    recipe_frames_sent: u64,
}

impl Shares {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let (cells, load) = (&scenario.layout.cells, &scenario.spec.load);
        let count = cells.len() * usize::from(scenario.spec.shape.controllers);
        let weights = (1..=count).map(|rank| (rank as f64).powf(-load.zipf));
        let total: f64 = weights.clone().sum();
        let mut by_controller: Vec<f64> = weights.map(|weight| weight / total).collect();
        Rng::with_seed(load.seed).shuffle(&mut by_controller);
        let first_hall = cells.iter().filter(|cell| cell.hall == 0).flat_map(|c| &c.controllers);
        Self { first_hall: first_hall.map(|c| by_controller[c.number]).sum(), by_controller }
    }
}

impl<'a> Schedule<'a> {
    pub(super) fn new(scenario: &'a Scenario, shares: &Shares, cell: &Cell) -> Self {
        let load = &scenario.spec.load;
        let cumulative = cell.controllers.iter().scan(0.0, |sum, controller| {
            *sum += shares.by_controller[controller.number];
            Some(*sum)
        });
        let factor = load.hot_hall.map_or(1.0, |hot| hot.factor);
        let total = 1.0 + (factor - 1.0) * shares.first_hall;
        let mut schedule = Self {
            load,
            random: Rng::with_seed(Rng::with_seed(load.seed << 16 ^ cell.index as u64).u64(..)),
            stations: scenario.spec.shape.stations,
            cumulative: cumulative.collect(),
            heat: if cell.hall == 0 { factor / total } else { 1.0 / total },
            next_write_ns: 0,
            next_poll_ns: 0,
            recipe_frames_sent: 0,
        };
        schedule.next_write_ns = schedule.arrival_after(0, true);
        schedule.next_poll_ns = schedule.arrival_after(0, false);
        schedule
    }

    /// When the next request is due.
    pub(super) fn next_ns(&self) -> u64 {
        self.next_write_ns.min(self.next_scan_ns()).min(self.next_recipe_ns())
    }

    pub(super) fn take(&mut self) -> Due {
        let at_ns = self.next_ns();
        if at_ns == self.next_recipe_ns() {
            let controller = (self.recipe() % self.cumulative.len() as u64) as u8;
            self.recipe_frames_sent += 1;
            let registers = REGISTERS_MAX;
            return Due { at_ns, is_write: true, station: 0, controller, registers, start: 0 };
        }
        let is_write = at_ns == self.next_write_ns;
        let drawn_ns = if is_write { at_ns } else { self.next_poll_ns };
        let next_ns = self.arrival_after(drawn_ns, is_write);
        *(if is_write { &mut self.next_write_ns } else { &mut self.next_poll_ns }) = next_ns;
        let point = self.random.f64() * self.share();
        Due {
            at_ns,
            is_write,
            station: self.random.u8(..self.stations),
            controller: self.cumulative.partition_point(|&sum| sum < point) as u8,
            registers: self.load.registers.draw(&mut self.random) as u16,
            start: drawn_ns as u16,
        }
    }

    /// When the next poll is due.
    fn next_scan_ns(&self) -> u64 {
        let tick_ns = self.load.tick_ms.map_or(1, |ms| u64::from(ms) * MILLISECOND);
        self.next_poll_ns / tick_ns * tick_ns
    }

    fn share(&self) -> f64 {
        self.cumulative[self.cumulative.len() - 1]
    }

    fn recipe(&self) -> u64 {
        self.recipe_frames_sent / u64::from(self.load.recipe_frames.max(1))
    }

    fn next_recipe_ns(&self) -> u64 {
        let tick = self.load.recipe_every_ms.filter(|_| self.load.recipe_frames > 0);
        tick.map_or(u64::MAX, |ms| (self.recipe() + 1) * u64::from(ms) * MILLISECOND)
    }

    /// Poisson arrivals have no memory, so a draw that crosses a change of rate starts again there.
    fn arrival_after(&mut self, mut time_ns: u64, is_write: bool) -> u64 {
        while time_ns < from_seconds(self.load.seconds) {
            let (rate, until_ns) = self.rate_at(time_ns, is_write);
            let gap = -(1.0 - self.random.f64()).ln() / rate * SECOND as f64;
            if rate > 0.0 && time_ns.saturating_add(gap as u64) < until_ns {
                return time_ns + gap as u64;
            }
            time_ns = until_ns;
        }
        u64::MAX
    }

    /// Requests a second, and when that next changes.
    fn rate_at(&self, time_ns: u64, is_write: bool) -> (f64, u64) {
        let load = self.load;
        let mut rate = self.share() * f64::from(if is_write { load.writes } else { load.polls });
        let mut until_ns = u64::MAX;
        let mut apply = |start_ns: u64, surge: Surge, again_ns: u64| {
            let end_ns = start_ns + from_seconds(surge.seconds);
            if (start_ns..end_ns).contains(&time_ns) {
                rate *= surge.factor;
            }
            let change = [start_ns, end_ns].into_iter().find(|&change| change > time_ns);
            until_ns = until_ns.min(change.unwrap_or(again_ns));
        };
        if let Some(hot) = load.hot_hall {
            apply(from_seconds(hot.at), Surge { factor: self.heat, ..hot }, u64::MAX);
        }
        if let Some(flood) = if is_write { load.flood } else { load.poll_flood } {
            apply(from_seconds(flood.at), flood, u64::MAX);
        }
        if let Some(burst) = load.burst.filter(|_| is_write) {
            let every_ns = from_seconds(burst.at);
            let start_ns = (time_ns / every_ns).max(1) * every_ns;
            apply(start_ns, burst, start_ns + every_ns);
        }
        (rate, until_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hosts, Spec};

    fn writes(options: &str) -> Vec<(usize, Due)> {
        requests(options, true)
    }

    /// Every write or every poll of the scenario, with its cell.
    fn requests(options: &str, is_write: bool) -> Vec<(usize, Due)> {
        let (dir, spec) = (tempfile::tempdir().unwrap(), Spec::from_options(options).unwrap());
        let scenario = Scenario::generate(dir.path(), spec, Hosts::default()).unwrap();
        let (shares, mut all) = (Shares::new(&scenario), Vec::new());
        for cell in &scenario.layout.cells {
            let mut schedule = Schedule::new(&scenario, &shares, cell);
            while schedule.next_ns() < from_seconds(scenario.spec.load.seconds) {
                all.push((cell.index, schedule.take()));
            }
        }
        all.retain(|(_, due)| due.is_write == is_write);
        all
    }

    #[track_caller]
    fn assert_about(count: usize, expected: f64) {
        let deviation = (count as f64 - expected).abs() / expected.sqrt();
        assert!(deviation < 4.0, "{count} is not about {expected}");
    }

    #[test]
    fn the_seed_decides_the_schedule() {
        assert_eq!(writes("--seed 5"), writes("--seed 5"));
        assert_ne!(writes("--seed 5"), writes("--seed 6"));
    }

    #[test]
    fn a_halls_flood_has_its_rate_and_skew() {
        let all = writes("--preset hall-flood");
        assert_about(all.len(), 166_000.0);
        let mut counts = [0; 168];
        all.iter().for_each(|(cell, due)| counts[4 * cell + usize::from(due.controller)] += 1);
        let harmonic: f64 = (1..=168).map(|rank| f64::from(rank).powf(-0.3)).sum();
        assert_about(*counts.iter().max().unwrap(), 166_000.0 / harmonic);
    }

    #[test]
    fn floods_and_bursts_multiply_the_rate_while_they_last() {
        let all = writes("--writes 10000 --flood 2:1:6 --burst 4:0.5:3");
        let during = |from, to| {
            let times = from_seconds(from)..from_seconds(to);
            all.iter().filter(|(_, due)| times.contains(&due.at_ns)).count()
        };
        assert_about(during(0.0, 2.0), 20_000.0);
        assert_about(during(2.0, 3.0), 60_000.0);
        assert_about(during(4.5, 8.0), 35_000.0);
        assert_about(during(8.0, 8.5), 15_000.0);
    }

    #[test]
    fn polls_keep_their_rate_on_a_tick_and_in_a_flood() {
        let all = requests("--polls 1000 --tick-ms 250 --poll-flood 2:5:3", false);
        assert_about(all.len(), 20_000.0);
        assert!(all.iter().all(|(_, due)| due.at_ns % (250 * MILLISECOND) == 0));
    }

    #[test]
    fn a_hot_hall_takes_its_load_from_the_others() {
        let all = writes("--cells 2 --halls 2 --zipf 0 --writes 4000 --hot-hall 0:10:3");
        assert_about(all.len(), 40_000.0);
        assert_about(all.iter().filter(|(cell, _)| *cell == 0).count(), 30_000.0);
    }

    #[test]
    fn recipes_line_up_on_their_tick() {
        let all = writes("--writes 0 --recipe-every-ms 4000 --recipe-frames 5");
        assert_eq!(all.len(), 3 * 2 * 5);
        assert!(all.iter().all(|(_, due)| due.at_ns % (4 * SECOND) == 0 && due.registers == 123));
    }
}

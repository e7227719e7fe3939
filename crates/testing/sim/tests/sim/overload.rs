//! Nodes that are offered more than their CPU or a controller can take.

use std::ops::Range;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{Outcome, Record};
use qgate_sim::{Fault, History, Load, Moment, Parting, Settings, Time, World, ms, us};
use rayon::prelude::*;

use crate::{A, C, FOR_GOOD, HALL_CELLS, hall, passes, plant, records};

/// These nodes are slow, which keeps the runs short.
const CPU_COST: u32 = 8;
/// The most writes a second that they take with under 1% lost.
const BEST_RATE: f64 = 8_000.0;

/// Lets the load settle, and returns the span for which it then runs.
fn run(world: &mut World, span: Time) -> Range<Time> {
    world.run_for(ms(400));
    let began = world.now();
    world.run_for(span);
    began..world.now()
}

/// How many writes or polls were sent in a span, and how many of those were answered.
fn served(history: &History, span: &Range<Time>, is_write: bool) -> (f64, f64) {
    let sent = history.requests.iter().filter(|it| span.contains(&it.sent));
    let sent = sent.filter(|it| it.is_write == is_write);
    (sent.clone().count() as f64, sent.filter(|it| it.answer().is_some()).count() as f64)
}

#[test]
fn the_best_rate_loses_under_one_percent() {
    let mut world = hall(0, BEST_RATE, 0.0, CPU_COST);
    let span = run(&mut world, ms(500));
    let (sent, answered) = served(&passes(world), &span, true);
    assert!(answered > 0.99 * sent, "{answered} of {sent}");
}

#[test]
fn ten_times_the_best_rate_gets_nine_tenths_of_it_through_and_leaves_no_trace() {
    let mut world = hall(0, 10.0 * BEST_RATE, 0.0, CPU_COST);
    let overload = run(&mut world, ms(1_000));
    world.set_load_gap(us(60_000));
    world.run_for(ms(600));
    let afterwards = run(&mut world, ms(300));
    let history = passes(world);
    let (_, answered) = served(&history, &overload, true);
    assert!(answered > 0.9 * BEST_RATE, "{answered} of {BEST_RATE}");
    let (sent, answered) = served(&history, &afterwards, true);
    assert!(sent > 1_000.0 && answered == sent, "{answered} of {sent}");
}

/// Each command comes on a connection of its own, far faster than the loop turns.
fn last_refusal_after_a_flood_of_connections(seed: u64) -> Duration {
    let usual = Settings::default();
    let load = Load { gap: us(100), polls: 0.0, partings: &[Parting::HalfCloses], ..usual.load };
    let settings = Settings { controllers_per_cell: 1, cpu_cost: 20, load, ..usual };
    let mut world = plant(settings, seed);
    world.set_loaded(true);
    world.run_for(ms(1_000));
    world.set_loaded(false);
    let ended = world.now();
    let history = passes(world);
    let refusals =
        history.requests.iter().filter(|it| it.dated.is_none()).flat_map(|it| &it.replies);
    let last = refusals.map(|&(at, _)| at).max().expect("the nodes were overloaded");
    last.max(ended) - ended
}

#[test]
fn refusals_end_soon_after_a_flood_of_connections() {
    let last = last_refusal_after_a_flood_of_connections(0);
    assert!(last < ms(500), "a write was refused {last:?} later");
}

#[test]
fn refusals_end_within_400_ms_of_a_flood_of_connections() {
    (0..128).into_par_iter().for_each(|seed| {
        let last = last_refusal_after_a_flood_of_connections(seed);
        assert!(last < ms(400), "seed {seed}: a write was refused {last:?} later");
    });
}

/// Offers twice what the nodes can take, mostly in polls. Returns the share of the writes that is lost.
fn loss_beside_too_many_polls(seed: u64) -> f64 {
    let mut world = hall(seed, 0.4 * BEST_RATE, 0.82, CPU_COST);
    let span = run(&mut world, ms(500));
    let history = passes(world);
    let (sent, answered) = served(&history, &span, true);
    let loss = 1.0 - answered / sent;
    let (sent, answered) = served(&history, &span, false);
    assert!((0.3 * sent..0.7 * sent).contains(&answered), "{answered} of {sent} polls");
    loss
}

#[test]
fn polls_give_way_before_writes() {
    (0..24).into_par_iter().map(loss_beside_too_many_polls).for_each(|loss| {
        assert!(loss < 0.01, "{loss} of the writes were lost");
    });
}

/// Bug 4012. The stations send four polls for each write, and never wait for an answer.
#[test]
fn stale_polls_crowd_no_writes_out() {
    [1.0, 1.5, 2.5].into_par_iter().for_each(|load| {
        let mut world = hall(0, load * BEST_RATE, 0.8, CPU_COST);
        world.run_for(ms(1_100));
        let span = run(&mut world, ms(500));
        let history = passes(world);
        let (_, answered) = served(&history, &span, true);
        assert!(2.0 * answered > 0.7 * BEST_RATE, "{answered} in half a second, at {load}");
    });
}

/// Behind a backlog each write leaves at its last moment, just as the fence closes.
#[test]
fn a_controller_that_is_offered_too_much_works_flat_out_and_keeps_its_connection() {
    offer_a_controller_too_much(Settings::default().load.repeats);
}

/// Each of those that is dropped gets silence, since an equal one is under way.
#[test]
fn so_does_one_that_is_offered_one_command_over_and_over() {
    offer_a_controller_too_much(10);
}

fn offer_a_controller_too_much(repeats: u8) {
    let usual = Settings::default();
    let load = Load { gap: us(400), polls: 0.0, repeats, patience: FOR_GOOD, ..usual.load };
    let settings =
        Settings { controllers_per_cell: 1, cpu_cost: 1, service_time: us(600), load, ..usual };
    let mut world = plant(settings, 0);
    let dialled = world.connections_dialled();
    world.set_loaded(true);
    let span = run(&mut world, ms(500));
    assert_eq!(world.connections_dialled(), dialled);
    let history = passes(world);
    let (sent, answered) = served(&history, &span, true);
    assert!(answered > 400.0 && answered < sent / 4.0, "{answered} of {sent}");
    let logged_in_vain =
        history.requests.iter().filter(|it| span.contains(&it.sent)).filter(|it| {
            match it.replies[0].1 {
                Reply::Dropped(reason) => reason.name() != "overload",
                _ => it.dated.is_some() && it.answer().is_none(),
            }
        });
    let logged_in_vain = logged_in_vain.count() as f64;
    assert!(logged_in_vain < answered / 10.0, "{logged_in_vain} beside {answered}");
}

/// The simulator's links refuse a packet that is too long, as a node's do.
#[test]
fn replies_that_pass_an_unanswered_write_are_no_burden_when_a_peer_returns() {
    let usual = Settings::default();
    let settings = Settings { controller_timeout: ms(30_000), service_time: us(20), ..usual };
    let mut world = plant(settings, 0);
    world.inject(Fault::ResetLink(A, C), FOR_GOOD);
    world.inject(Fault::MuteController(0), FOR_GOOD);
    world.run_for(ms(100));
    world.write(A, 0).unwrap();
    for _ in 0..40_000 {
        world.write(A, 1).unwrap();
        world.run_for(us(400));
    }
    world.heal();
    world.run_for(ms(1_000));
    let request = world.write(C, 1).unwrap();
    world.run_for(ms(50));
    assert!(world.history().requests[request].heard);
}

#[test]
fn thousands_of_writes_in_doubt_stay_within_the_bound_on_memory() {
    let usual = Settings::default();
    let load = Load { gap: us(500), polls: 0.0, patience: FOR_GOOD, ..usual.load };
    let (service_time, controller_deadline) = (ms(20), Some(ms(5_000)));
    let mut world = plant(Settings { load, service_time, controller_deadline, ..usual }, 0);
    world.set_loaded(true);
    world.run_for(ms(300));
    world.set_loaded(false);
    world.inject(Fault::PowerCut(A, Moment::Now), ms(300));
    world.run_for(ms(6_000));
    let history = passes(world);
    let lists = records(&history).filter_map(|(_, record)| match record {
        Record::Outcomes(list) => Some(list),
        _ => None,
    });
    let doubts = lists.flatten().filter(|(_, outcome)| *outcome == Outcome::InDoubt).count();
    assert!(doubts > 3_000, "{doubts} writes are in doubt");
}

/// A hall whose stations have at most `window` requests open, and queue the others with writes first.
struct Waiting {
    world: World,
    window: usize,
    /// Each station's open requests, and how many writes and polls it has yet to send.
    stations: Vec<(Vec<usize>, [usize; 2])>,
    rng: fastrand::Rng,
}

impl Waiting {
    fn new(seed: u64, window: usize) -> Self {
        let usual = Settings::default();
        let load = Load { patience: FOR_GOOD, ..usual.load };
        let settings = Settings {
            cells: HALL_CELLS,
            controllers_per_cell: 12,
            cpu_cost: CPU_COST,
            controller_timeout: ms(1_000),
            load,
            ..usual
        };
        let stations = vec![Default::default(); HALL_CELLS * 12 * 3];
        let rng = fastrand::Rng::with_seed(seed);
        let mut hall = Self { world: plant(settings, seed), window, stations, rng };
        // They connect one by one.
        for station in 0..hall.stations.len() {
            hall.world.poll(station % 3, station / 3);
            hall.world.run_for(us(300));
        }
        hall.world.run_for(ms(300));
        hall
    }

    /// Gives each station so many polls at once, and runs for this span with a write each millisecond.
    fn scan(&mut self, polls: usize, span_ms: u64) {
        self.stations.iter_mut().for_each(|(_, [_, due])| *due += polls);
        for _ in 0..span_ms {
            let writer = self.rng.usize(..self.stations.len());
            self.stations[writer].1[0] += 1;
            for (station, (open, due)) in self.stations.iter_mut().enumerate() {
                // A lost request's timeout is left out, to keep the runs short.
                open.retain(|&it| {
                    let it = &self.world.history().requests[it];
                    it.replies.is_empty() || it.answer().is_some() && !it.heard
                });
                while open.len() < self.window
                    && let Some(kind) = due.iter().position(|&it| it > 0)
                {
                    due[kind] -= 1;
                    let send = [World::write, World::poll][kind];
                    open.extend(send(&mut self.world, station % 3, station / 3));
                }
            }
            self.world.run_for(ms(1));
        }
    }

    fn polls_due(&self) -> usize {
        self.stations.iter().map(|(_, [_, polls])| polls).sum()
    }

    /// Checks that hardly a write was lost, that all requests ended within a second, and that no lead has moved. Only a
    /// later write of its own connection may cost a poll its answer, as in bug 501.
    fn check(mut self) {
        self.world.run_for(ms(1_000));
        assert!((0..HALL_CELLS).all(|cell| self.world.leader(cell) == Some(cell % 3)));
        let (history, span) = (self.world.history(), ms(0)..self.world.now());
        let (sent, answered) = served(history, &span, true);
        assert!(answered > 0.995 * sent, "{answered} of {sent} writes");
        let times = history.requests.iter().filter_map(|it| Some(it.replies.first()?.0 - it.sent));
        assert!(times.max() < Some(ms(1_000)));
        let polls = history.requests.iter().filter(|it| !it.is_write);
        let lost = Vec::from_iter(polls.filter(|it| it.answer().is_none()));
        assert!(lost.len() * 1_000 < history.requests.len(), "{} polls were lost", lost.len());
        for poll in lost {
            let open = poll.sent..poll.replies.first().expect("each poll ends").0;
            let mut own = history.requests.iter().filter(|it| it.connection() == poll.connection());
            assert!(
                own.any(|it| it.is_write && open.contains(&it.sent)),
                "no write passed {poll:?}"
            );
        }
    }
}

/// Serving one scan takes longer than a write's deadline.
#[test]
fn scans_on_a_common_tick_are_answered_and_writes_pass_them() {
    [1, 2].into_par_iter().for_each(|window| {
        let mut hall = Waiting::new(0, window);
        (0..3).for_each(|_| hall.scan(2, 400));
        assert_eq!(hall.polls_due(), 0);
        hall.check();
    });
}

#[test]
fn stations_that_poll_too_much_are_slowed_down_and_then_catch_up() {
    [1, 2].into_par_iter().for_each(|window| {
        let mut hall = Waiting::new(0, window);
        (0..6).for_each(|_| hall.scan(3, 100));
        assert!(hall.polls_due() > 5_000, "the nodes kept up");
        hall.scan(0, 1_500);
        assert_eq!(hall.polls_due(), 0);
        hall.check();
    });
}

#[test]
fn stations_that_wait_lose_no_poll_even_with_three_times_the_usual_window() {
    let mut hall = Waiting::new(0, 48);
    hall.stations.iter_mut().step_by(7).for_each(|(_, [_, polls])| *polls = 3 * 48);
    hall.scan(0, 1_500);
    assert_eq!(hall.polls_due(), 0);
    hall.world.run_for(ms(1_000));
    let requests = &hall.world.history().requests;
    for poll in requests.iter().filter(|it| !it.is_write && it.answer().is_none()) {
        assert!(poll.dated.is_some(), "{poll:?} was refused");
        // Only a later write of its own connection may cost a poll its answer, as in bug 501.
        let open = poll.sent..poll.replies.first().expect("each poll ends").0;
        let mut own = requests.iter().filter(|it| it.connection() == poll.connection());
        assert!(own.any(|it| it.is_write && open.contains(&it.sent)), "no write passed {poll:?}");
    }
}

//! Where leads and floating addresses go by choice, and that no station notices.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::Record;
use qgate_sim::history::Request;
use qgate_sim::{Fault, History, Ids, Load, Moment, NODES, Settings, Time, World, ms, us};
use rayon::prelude::*;

use crate::{A, B, C, FOR_GOOD, passes, plant};

/// Three cells, one at home on each node, with both kinds of address and a station on each address.
fn addressed() -> Settings {
    let usual = Settings::default();
    let load = Load { gap: ms(40), ..usual.load };
    Settings { cells: 3, source_addresses: true, floating_addresses: true, load, ..usual }
}

/// A plant under load.
struct Hall {
    world: World,
    settings: Settings,
}

impl Hall {
    fn new(settings: Settings, seed: u64) -> Self {
        let mut world = plant(settings.clone(), seed);
        world.set_loaded(true);
        world.run_for(ms(1_500));
        Self { world, settings }
    }

    fn holders(&self, cell: usize) -> Vec<Option<usize>> {
        let each = self.settings.controllers_per_cell;
        let controllers =
            (cell * each..(cell + 1) * each).filter(|_| self.settings.floating_addresses);
        controllers.map(|it| self.world.floating_holder(it)).collect()
    }

    fn is_at(&self, cell: usize, node: usize) -> bool {
        self.holders(cell).into_iter().chain([self.world.leader(cell)]).all(|it| it == Some(node))
    }

    fn is_spread(&self) -> bool {
        (0..self.settings.cells).all(|cell| self.is_at(cell, cell % 3))
    }

    fn has_work(&self, node: usize) -> bool {
        (0..self.settings.cells).any(|cell| {
            self.world.leader(cell) == Some(node) || self.holders(cell).contains(&Some(node))
        })
    }

    /// Runs until something is so, and says whether it came to that within the limit.
    fn comes_to(&mut self, limit: Time, is_so: impl Fn(&Self) -> bool) -> bool {
        let end = self.world.now() + limit;
        while !is_so(self) && self.world.now() < end {
            self.world.run_for(ms(10));
        }
        is_so(self)
    }

    /// Runs through a fault, until every station has got over it.
    fn suffer(&mut self, fault: Fault) {
        self.world.inject(fault, ms(400));
        self.world.run_for(ms(900));
        self.world.send_stations_home();
        self.world.run_for(ms(1_100));
    }

    /// Runs until the work has spread and a little longer, and returns that span.
    #[track_caller]
    fn spread(&mut self, limit: Time) -> Range<Time> {
        let began = self.world.now();
        assert!(self.comes_to(limit, Self::is_spread), "the work never spread");
        self.world.run_for(ms(1_000));
        began..self.world.now() - ms(600)
    }
}

fn reboot(node: usize) -> Fault {
    Fault::PowerCut(node, Moment::Now)
}

/// Demands that every request of a span was answered, and that no connection was opened anew.
#[track_caller]
fn assert_unnoticed(history: &History, span: &Range<Time>) {
    let sent = history.requests.iter().filter(|it| span.contains(&it.sent));
    let noticed = Vec::from_iter(sent.clone().filter(|it| !it.heard || it.earlier == 0));
    let (count, first) = (noticed.len(), noticed.first());
    assert!(sent.count() > 20 && count == 0, "{count} requests noticed, first {first:?}");
}

/// When each cell's lead, and each of its addresses, moved within a span.
fn moves(history: &History, span: &Range<Time>) -> BTreeMap<(usize, String), Vec<Time>> {
    let mut moves = BTreeMap::<_, Vec<_>>::new();
    for (number, cell) in history.cells.iter().enumerate() {
        for (index, entry) in (0..).zip(cell.chain()) {
            let what = match Record::decode(&entry.body).unwrap() {
                Record::Term { .. } => "lead".to_owned(),
                Record::Address { address, .. } => address.to_string(),
                _ => continue,
            };
            if let Some(at) = cell.committed_at(index).filter(|at| span.contains(at)) {
                moves.entry((number, what)).or_default().push(at);
            }
        }
    }
    moves
}

/// Demands that so many leads and addresses moved within a span, and each only once.
#[track_caller]
fn assert_moved_once(history: &History, span: &Range<Time>, count: usize) {
    let moves = moves(history, span);
    assert!(moves.len() == count && moves.values().all(|it| it.len() == 1), "{moves:?}");
}

#[test]
fn a_node_that_comes_back_gets_its_work_again_unnoticed() {
    let now = Moment::Now;
    let faults = [reboot(A), Fault::Pause(A, now), Fault::Unplug(A), Fault::Shutdown(A)];
    (0..16).into_par_iter().for_each(|seed| {
        let settings = Settings { source_addresses: seed < 8, ..addressed() };
        let mut hall = Hall::new(settings, seed);
        hall.suffer(faults[seed as usize % 4]);
        assert!(!hall.has_work(A));
        let span = hall.spread(ms(7_000));
        let history = passes(hall.world);
        assert_unnoticed(&history, &span);
        assert_moved_once(&history, &span, 3);
    });
}

#[test]
fn a_hall_spreads_in_a_flood_one_cell_at_a_time() {
    let settings = Settings {
        cells: 21,
        controllers_per_cell: 4,
        cpu_cost: 1,
        flush_time: us(400),
        ..addressed()
    };
    let mut hall =
        Hall::new(Settings { load: Load { gap: ms(100), ..settings.load }, ..settings }, 0);
    hall.suffer(reboot(A));
    hall.world.run_for(ms(3_000));
    hall.world.set_load_gap(ms(20));
    let span = hall.spread(ms(5_000));
    let history = &passes(hall.world);
    assert_unnoticed(history, &span);
    assert_moved_once(history, &span, 7 * 5);
    // A cell's lead is one step, and its addresses are another, which begins with the first of them.
    let mut steps = BTreeMap::new();
    for ((cell, what), times) in moves(history, &span) {
        let began = steps.entry((cell, what == "lead")).or_insert(times[0]);
        *began = times[0].min(*began);
    }
    let mut times = Vec::from_iter(steps.into_values());
    times.sort();
    // Each of the three nodes sets its own pace.
    assert!(times.windows(4).all(|it| it[3] - it[0] >= ms(25)), "{times:?}");

    // Nor do a cell's addresses go in one burst.
    let addresses = moves(history, &span).into_iter().filter(|((_, what), _)| what != "lead");
    let mut moved = Vec::from_iter(addresses.map(|((cell, _), times)| (cell, times[0])));
    moved.sort();
    let is_paced = |it: &[(usize, Time)]| it[0].0 != it[1].0 || it[1].1 - it[0].1 >= ms(10);
    assert!(moved.windows(2).all(is_paced), "{moved:?}");
}

#[test]
fn a_rolling_restart_ends_spread_and_breaks_no_connection_to_a_floating_address() {
    // The next stop comes before, during and after the last one's moves back.
    [500, 4_800, 5_000, 5_500, 5_700, 6_500, 8_000].into_par_iter().for_each(|gap| {
        let mut hall = Hall::new(addressed(), gap);
        let began = hall.world.now();
        for node in NODES {
            hall.world.inject(Fault::Shutdown(node), ms(200));
            hall.world.run_for(ms(500));
            hall.world.send_stations_home();
            hall.world.run_for(ms(gap));
        }
        let span = began..hall.spread(ms(8_000)).end;
        let mut history = passes(hall.world);
        history.requests.retain(|it| it.epoch.is_some());
        assert_unnoticed(&history, &span);
    });
}

#[test]
fn a_node_that_reboots_again_and_again_soon_gets_nothing() {
    let mut hall = Hall::new(addressed(), 0);
    hall.world.set_loaded(false);
    let had_work = [(); 6].map(|()| {
        hall.suffer(reboot(A));
        hall.world.run_for(ms(13_000));
        hall.has_work(A)
    });
    assert_eq!(had_work, [true, true, false, false, false, false]);
    hall.spread(ms(150_000));
    passes(hall.world);
}

#[test]
fn a_node_that_was_away_itself_holds_nothing_against_its_peers() {
    let mut hall = Hall::new(addressed(), 0);
    hall.world.set_loaded(false);
    (0..3).for_each(|_| hall.suffer(Fault::Unplug(B)));
    hall.suffer(reboot(A));
    assert_eq!(hall.world.leader(0), Some(B));
    assert!(hall.comes_to(ms(5_000), |it| it.is_at(0, A)));
}

#[test]
fn a_node_gets_nothing_back_while_its_disk_is_slow() {
    let mut hall = Hall::new(addressed(), 0);
    hall.suffer(reboot(A));
    for _ in 0..4 {
        hall.world.inject(Fault::StallDisk(A), ms(300));
        assert!(!hall.comes_to(ms(4_000), |it| it.has_work(A)));
    }
    hall.world.set_loaded(false);
    hall.spread(ms(90_000));
    passes(hall.world);
}

/// The node is full with the polls that another cell's station sends to its own address.
#[test]
fn a_node_gets_nothing_back_while_it_is_full() {
    let mut hall = Hall::new(Settings { cpu_cost: 20, ..addressed() }, 0);
    hall.world.set_loaded(false);
    hall.suffer(reboot(A));
    hall.world.run_for(ms(2_500));
    for _ in 0..3_000 {
        (2..6).cycle().take(16).for_each(|controller| _ = hall.world.poll(A, controller));
        hall.world.run_for(ms(1));
    }
    assert!(hall.world.leader(0) != Some(A) && !hall.holders(0).contains(&Some(A)));
    assert!(hall.comes_to(ms(3_000), |it| it.is_at(0, A)));
}

#[test]
fn no_address_leaves_or_goes_to_a_node_that_may_not_repair_sockets() {
    for unable in [A, B] {
        let mut world = World::new(addressed(), 0);
        world.forbid_repair(unable);
        world.run_for(ms(3_000));
        let mut hall = Hall { world, settings: addressed() };
        hall.suffer(reboot(A));
        assert!(!hall.comes_to(ms(20_000), |it| !it.is_at(0, B)));
    }
}

#[test]
fn a_node_that_the_stations_cannot_reach_gives_its_first_addresses_back_and_gets_no_more() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut hall = Hall::new(Settings { cells: 9, probes_stations: true, ..addressed() }, seed);
        hall.world.set_loaded(false);
        hall.suffer(Fault::Shutdown(A));
        hall.world.inject(Fault::CutStations(A), ms(20_000));
        let began = hall.world.now();
        hall.world.run_for(ms(20_000));
        assert!(!hall.has_work(A));
        let mut moves = moves(&passes(hall.world), &(began..began + ms(20_000)));
        moves.retain(|(_, what), _| what != "lead");
        let is_brief = |it: &Vec<Time>| matches!(it[..], [there, back] if back - there < ms(700));
        assert!((1..=2).contains(&moves.len()) && moves.values().all(is_brief), "{moves:?}");
    });
}

#[test]
fn stations_on_a_nodes_own_address_draw_the_lead_but_no_floating_address() {
    let mut hall = Hall::new(addressed(), 0);
    let began = hall.world.now();
    for _ in 0..5_000 {
        hall.world.poll(C, 0);
        hall.world.run_for(ms(1));
    }
    assert_eq!(hall.world.leader(0), Some(C));
    let span = began..hall.spread(ms(8_000)).end;
    let moves = moves(&passes(hall.world), &span);
    assert!(moves.values().map(Vec::len).eq([2]), "{moves:?}");
}

#[test]
fn a_line_without_ids_keeps_its_leader_and_only_the_addresses_return() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut hall = Hall::new(Settings { lacks_ids: true, ..addressed() }, seed);
        hall.suffer(reboot(A));
        hall.world.run_for(ms(2_000));
        let began = hall.world.now();
        hall.world.run_for(ms(8_000));
        assert!(hall.holders(0) == [Some(A); 2] && hall.world.leader(0) != Some(A));
        assert_unnoticed(&passes(hall.world), &(began..began + ms(7_000)));
    });
}

#[test]
fn a_device_that_takes_one_connection_changes_its_leader_only_with_a_source_address() {
    (0..8).into_par_iter().for_each(|seed| {
        let source_addresses = seed % 2 == 0;
        let settings = Settings { one_connection: true, source_addresses, ..addressed() };
        let mut hall = Hall::new(settings, seed);
        hall.suffer(Fault::Shutdown(A));
        let began = hall.world.now();
        hall.world.run_for(ms(8_000));
        assert_eq!(hall.is_spread(), source_addresses);
        assert_unnoticed(&passes(hall.world), &(began..began + ms(7_000)));
    });
}

/// Whether a write may change a register that the poll reads. A vendor's function may change any.
fn overlaps(poll: &[u8], write: &[u8]) -> bool {
    let read = poll[2]..poll[2] + poll[4];
    match *write {
        [6, _, register, ..] => read.contains(&register),
        [16, _, first, _, count, ..] => (first..first + count).any(|it| read.contains(&it)),
        _ => true,
    }
}

#[test]
fn the_stations_of_a_slow_controller_notice_no_move() {
    let deadline = ms(3_000);
    (0..16).into_par_iter().for_each(|seed| {
        // A station that gave up a passed poll would reset its connection, and lose other requests.
        let load = Load { gap: ms(1_500), patience: FOR_GOOD, ..addressed().load };
        let settings = Settings {
            source_addresses: seed % 2 == 0,
            service_time: ms(if seed % 4 < 2 { 60 } else { 300 }),
            controller_deadline: Some(deadline),
            controller_timeout: ms(5_000),
            load,
            ..addressed()
        };
        let mut hall = Hall::new(settings, seed);
        hall.suffer(Fault::Shutdown(A));
        hall.world.run_for(ms(2_000));
        let span = hall.spread(ms(40_000));
        hall.world.run_for(ms(3_000));
        let history = hall.world.history();
        // At this load a poll can be passed by its station's next write, with no move (bug 501).
        let is_passed = |poll: &Request| {
            let Some(&(ended, _)) = poll.replies.first() else { return false };
            let passes = |write: &Request| {
                write.is_write
                    && write.connection() == poll.connection()
                    && write.earlier > poll.earlier
                    && write.arrived.saturating_add(deadline / 3) <= ended
                    && overlaps(&poll.pdu, &write.pdu)
            };
            !poll.is_write && history.requests.iter().any(passes)
        };
        let mut sent = history.requests.iter().filter(|it| span.contains(&it.sent));
        let is_served = |it: &Request| it.heard && it.replies[0].0 < it.sent + ms(5_000);
        let unheard = sent.find(|it| !is_served(it) && !is_passed(it));
        assert!(unheard.is_none(), "seed {seed}: {unheard:?}");
    });
}

#[test]
fn a_bad_cable_sends_each_lead_and_address_away_once_and_its_cure_brings_them_back() {
    let mut hall = Hall::new(addressed(), 0);
    hall.world.run_for(ms(4_000));
    let began = hall.world.now();
    for second in 1..100 {
        // Without its work, the node loses a packet only every half minute.
        hall.world.report_lost_packets(A, second.min(6) + second / 30);
        hall.world.run_for(ms(1_000));
        assert!(second < 6 || !hall.has_work(A), "it has work after {second} s");
        hall.world.set_loaded(second < 8);
    }
    let lossy = began..hall.world.now();
    while !hall.has_work(A) && hall.world.now() < lossy.end + ms(70_000) {
        hall.world.report_lost_packets(A, 0);
        hall.world.run_for(ms(1_000));
    }
    let cured = lossy.end..hall.spread(ms(2_000)).end;
    let history = passes(hall.world);
    assert_unnoticed(&history, &lossy);
    [lossy, cured].iter().for_each(|span| assert_moved_once(&history, span, 3));
}

/// Each fault strikes a moment after the first move back, and so often in the middle of the next.
#[test]
fn a_fault_during_the_moves_breaks_no_promise_and_the_work_spreads_all_the_same() {
    (0..72).into_par_iter().for_each(|seed| {
        let ids = &[Ids::Continuing, Ids::Constant, Ids::Rtu];
        let load = Load { gap: ms(10), resends: 0.5, pieces: 0.2, ids, ..addressed().load };
        let mut hall = Hall::new(Settings { cells: 1, load, ..addressed() }, seed);
        hall.world.set_loaded(false);
        hall.suffer(Fault::Shutdown(A));
        hall.world.run_for(ms(3_000));
        hall.world.set_loaded(true);
        let holds = |it: &World| it.floating_holder(0) == Some(A);
        assert!(hall.world.run_until(ms(3_000), holds));
        // That move comes in the third review after the first.
        hall.world.run_for(
            hall.settings.timing.review_gap() * 3 - us(6_000) + us(500) * (seed as u32 / 6),
        );
        let (node, now) = (seed as usize % 2, Moment::Now);
        let faults = [Fault::Kill(node, now), Fault::Pause(node, now), Fault::Isolate(node)];
        hall.suffer(faults[seed as usize % 3]);
        hall.world.set_loaded(false);
        let calm = hall.spread(ms(20_000)).end;
        hall.world.run_for(ms(12_000));
        assert!(hall.is_spread());
        assert_moved_once(&passes(hall.world), &(calm..calm + ms(12_000)), 0);
    });
}

/// Its stations offer the controller more than it can serve, and all of it through one follower.
#[test]
// Open bug 1392.
#[should_panic(expected = "was dropped as Held, with no fault")]
fn a_move_of_the_lead_with_no_fault_drops_no_write() {
    // About one such move in four costs a write.
    for seed in 0..48 {
        let mut world = plant(Settings { service_time: ms(10), ..Settings::default() }, seed);
        for _ in 0..1_500 {
            world.write(C, 0);
            world.run_for(ms(5));
        }
        assert_eq!(world.leader(0), Some(C));
        passes(world);
    }
}

use std::time::Duration;

use qgate_consensus::{Cable, Connectivity, ControllerSet, Fitness, Health, Instant};

use super::load::{LOAD_MIN, STREAK_MIN};
use super::*;

fn healthy(rank: u8) -> Node {
    let health = Health {
        rank,
        fitness: Fitness::Fit,
        connectivity: Connectivity::Steady,
        cable: Cable::Sound,
        is_slow: false,
        has_leader: true,
        bridges: false,
        lacks_source: false,
        released_since: None,
        release_noted_since: None,
        release_ended_at: None,
        unreached: ControllerSet::default(),
        reached: ControllerSet::default(),
    };
    Node { health, trust: Trust::Addresses, is_full: false }
}

fn cell([leader, first, second]: [u8; 3], [own, peers @ ..]: [u32; 3]) -> Situation {
    Situation {
        leader: healthy(leader),
        followers: [first, second].map(|rank| Some(healthy(rank))),
        are_alive: [true; 2],
        load: Load {
            own,
            peers,
            reported: peers,
            was_reported: true,
            streaks: [STREAK_MIN; 2],
            earlier: peers,
        },
        addresses_held: [0; 3],
        all_addresses_held: [0; 3],
        can_gather: [true; 3],
        leaving_for: None,
        has_slow_request: false,
        has_long_write: false,
        is_move_costly: false,
        has_just_failed: false,
        cut_off: ControllerSet::default(),
        since_handover: Duration::MAX,
        since_address_moved: Duration::MAX,
    }
}

fn preferred_leader(cell: &Situation) -> Option<PeerIndex> {
    cell.needed_leader().or_else(|| cell.better_leader())
}

#[test]
fn under_an_even_load_the_first_in_succession_leads() {
    assert_eq!(preferred_leader(&cell([0, 1, 2], [90, 100, 110])), None);
    assert_eq!(preferred_leader(&cell([1, 2, 0], [90, 100, 110])), Some(1));
    assert_eq!(preferred_leader(&cell([1, 2, 0], [110, 100, 0])), Some(1));
}

#[test]
fn the_lead_follows_the_stations_and_does_not_swing() {
    assert_eq!(preferred_leader(&cell([0, 1, 2], [10, 0, 90])), Some(1));
    assert_eq!(preferred_leader(&cell([0, 1, 2], [40, 0, 60])), None);
    assert_eq!(preferred_leader(&cell([2, 0, 1], [60, 40, 0])), None);
    assert_eq!(preferred_leader(&cell([0, 1, 2], [0, 0, LOAD_MIN - 1])), None);
}

#[test]
fn a_node_that_has_led_in_vain_leads_again_only_for_one_whose_path_is_cut() {
    let (mut cell, oven) = (cell([0, 1, 2], [0; 3]), ControllerSet::from_iter([0]));
    cell.leader.health.unreached = oven;
    for follower in cell.followers.iter_mut().flatten() {
        (follower.health.unreached, follower.health.reached) = (oven, oven);
    }
    assert_eq!(cell.needed_leader(), None);
    assert_eq!(Situation { cut_off: oven, ..cell }.needed_leader(), Some(0));
}

#[test]
fn the_lead_is_not_given_straight_back_while_the_third_node_s_load_is_rising() {
    let mut cell = cell([0, 1, 2], [0, 25, 0]);
    cell.load.reported[1] = 25;
    assert_eq!(preferred_leader(&cell), None);
}

#[test]
fn load_alone_is_no_reason_for_a_costly_move() {
    let cell = Situation { is_move_costly: true, ..cell([0, 1, 2], [10, 0, 90]) };
    assert_eq!(preferred_leader(&cell), None);
}

#[test]
fn a_node_that_reaches_fewer_controllers_gets_the_lead_only_from_one_that_is_leaving() {
    let mut cell = cell([1, 0, 2], [0, 100, 0]);
    cell.followers[1] = None;
    cell.followers[0].as_mut().unwrap().health.unreached = ControllerSet::from_iter([0]);
    assert_eq!(preferred_leader(&cell), None);
    cell.leaving_for = Some(Duration::ZERO);
    assert_eq!(preferred_leader(&cell), Some(0));
}

#[test]
fn a_slow_write_puts_off_only_a_handover_that_can_wait() {
    let mut cell = Situation { has_slow_request: true, ..cell([1, 0, 2], [0; 3]) };
    for (leaving_for, successor) in
        [(Some(Duration::ZERO), None), (Some(LEAVING_WAIT_MAX), Some(0)), (None, None)]
    {
        cell.leaving_for = leaving_for;
        assert_eq!(preferred_leader(&cell), successor);
    }
    cell.leader.health.lacks_source = true;
    assert_eq!(preferred_leader(&cell), Some(0));
}

#[test]
fn a_full_leader_gives_way_to_the_node_with_the_addresses_without_waiting() {
    let mut cell = cell([1, 2, 0], [0; 3]);
    (cell.addresses_held, cell.has_slow_request) = ([4, 0, 0], true);
    cell.followers[0].as_mut().unwrap().trust = Trust::Nothing;
    assert_eq!(preferred_leader(&cell), None);
    cell.leader.is_full = true;
    assert_eq!(preferred_leader(&cell), Some(0));
    cell.followers[0].as_mut().unwrap().health.fitness = Fitness::Sluggish;
    assert_eq!(preferred_leader(&cell), None);
}

/// What is so of one node, wherever the cell's work is.
#[derive(Clone, Copy)]
struct Machine {
    node: Node,
    /// The requests a second at its own address.
    load: u32,
    can_carry: bool,
}

/// Where the lead and three addresses are, by the nodes' ranks.
type Places = (usize, [usize; 3]);

/// Every move by choice that the leader might make next.
fn next_places(machines: &[Machine; 3], (leader, holders): Places) -> Vec<Places> {
    let ranks = [(leader + 1) % 3, (leader + 2) % 3, leader];
    let held = ranks.map(|rank| holders.iter().filter(|&&it| it == rank).count());
    let reaches =
        |from: usize, to: usize| from == to || machines[from].can_carry && machines[to].can_carry;
    let [first, second, own] = NODES.map(|it| machines[ranks[it]].load + 100 * held[it] as u32);
    let cell = Situation {
        leader: machines[leader].node,
        followers: [0, 1].map(|peer| Some(machines[ranks[peer]].node)),
        addresses_held: held,
        can_gather: ranks.map(|to| holders.iter().all(|&from| reaches(from, to))),
        ..cell([0; 3], [own, first, second])
    };
    let moved = (0..3).filter_map(|address| {
        let holder = ranks.iter().position(|&it| it == holders[address])?;
        let seat = Seat { holder, reach: ranks.map(|to| reaches(holders[address], to)) };
        let mut holders = holders;
        holders[address] = ranks[cell.better_holder(seat)?];
        Some((leader, holders))
    });
    moved.chain(cell.better_leader().map(|peer| (ranks[peer], holders))).collect()
}

/// Follows every order of moves to its end, and returns those ends.
fn settle(machines: &[Machine; 3], path: &mut Vec<Places>) -> Vec<Places> {
    let here = *path.last().unwrap();
    let mut ends = Vec::new();
    for next in next_places(machines, here) {
        assert!(!path.contains(&next), "it swings: {path:?}, {next:?}");
        path.push(next);
        ends.extend(settle(machines, path));
        path.pop();
    }
    if ends.is_empty() { vec![here] } else { ends }
}

fn all_places() -> impl Iterator<Item = Places> {
    (0..81).map(|it| (it % 3, [it / 3 % 3, it / 9 % 3, it / 27]))
}

#[test]
fn from_anywhere_a_sound_cell_gathers_on_its_first_node() {
    let machines = [0, 1, 2].map(|rank| Machine { node: healthy(rank), load: 0, can_carry: true });
    for start in all_places() {
        assert!(settle(&machines, &mut vec![start]).iter().all(|&end| end == (0, [0; 3])));
    }
}

#[test]
fn no_state_of_the_nodes_makes_anything_swing() {
    const STATES: usize = 3 * 2 * 3 * 2 * 4 * 2;
    for mut number in (0..STATES.pow(3)).step_by(2_393) {
        let mut digit = |base: usize| {
            let digit = number % base;
            number /= base;
            digit
        };
        let machines = [0, 1, 2].map(|rank| {
            let mut node = healthy(rank);
            node.health.cable = [Cable::Bad, Cable::Doubtful, Cable::Sound][digit(3)];
            node.health.is_slow = digit(2) == 0;
            node.trust = [Trust::Nothing, Trust::Lead, Trust::Addresses][digit(3)];
            node.is_full = digit(2) == 0;
            Machine { node, load: [0, 50, 400, 5_000][digit(4)], can_carry: digit(2) == 0 }
        });
        all_places().for_each(|start| drop(settle(&machines, &mut vec![start])));
    }
}

#[test]
fn a_cell_stays_with_an_address_whose_connections_could_not_go_along() {
    for unable in [0, 2] {
        let machine = |rank| Machine { node: healthy(rank), load: 0, can_carry: rank != unable };
        assert_eq!(settle(&[0, 1, 2].map(machine), &mut vec![(1, [2; 3])]), [(2, [2; 3])]);
    }
}

/// The seconds until a node is trusted with addresses, after it was sound for so many seconds and
/// then did so, for each of these in turn.
fn probation_after(past: &[(u64, Conduct)]) -> u64 {
    let (mut probation, mut now) = (Probation::default(), Instant(1));
    for &(seconds, conduct) in past {
        probation.observe(now, Conduct::Sound);
        now = now + Duration::from_secs(seconds);
        [conduct, Conduct::Failed].into_iter().for_each(|it| probation.observe(now, it));
    }
    probation.observe(now, Conduct::Sound);
    (0..1_000)
        .find(|&it| probation.trust(now + Duration::from_secs(it)) == Trust::Addresses)
        .unwrap()
}

#[test]
fn each_failure_doubles_the_probation_up_to_ten_minutes_and_time_forgives_it() {
    let failure = (100, Conduct::Failed);
    assert_eq!([0, 1, 2, 3, 50].map(|it| probation_after(&vec![failure; it])), [5, 5, 10, 20, 600]);
    assert_eq!(probation_after(&[failure, failure, failure, (1_200, Conduct::Failed)]), 10);
}

#[test]
fn planned_stops_and_one_faults_flickering_lengthen_no_probation() {
    assert_eq!(probation_after(&[(100, Conduct::Unready); 9]), 5);
    assert_eq!(probation_after(&[(0, Conduct::Failed); 9]), 5);
}

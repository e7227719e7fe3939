//! A term follows a break unless two nodes ran through the time before it.

use std::time::Duration;

use qgate_chain::{IDLE_NOTE_GAP, Record, Topic};
use qgate_sim::check::Promise;
use qgate_sim::{Fault, History, LinkQuality, Moment, NODES, Settings, World, ms, us};

use crate::checkers::append;
use crate::{A, B, C, forwards, on_one_cell, passes, plant, records};

/// Longer than a node stays warm without a quorum.
const LONG: Duration = ms(11_000);

fn breaks(history: &History) -> usize {
    records(history).filter(|it| matches!(it.1, Record::Term { after_break: true, .. })).count()
}

/// The breaks that these faults leave, if they all begin at once.
fn breaks_after(faults: &[Fault], span: Duration, seed: u64) -> usize {
    let mut world = plant(Settings::default(), seed);
    faults.iter().for_each(|&fault| world.inject(fault, span));
    world.run_for(span + ms(1_000));
    breaks(&passes(world))
}

fn cut_all(world: &mut World, span: Duration) {
    [A, B].into_iter().for_each(|node| world.inject(Fault::Isolate(node), span));
}

#[test]
fn no_single_fault_makes_one_however_long_it_lasts() {
    for (node, seed) in NODES.into_iter().zip(0..) {
        let faults = [
            Fault::Pause(node, Moment::Now),
            Fault::Kill(node, Moment::Now),
            Fault::PowerCut(node, Moment::Now),
            Fault::Shutdown(node),
            Fault::StallDisk(node),
            Fault::Wipe(node),
            Fault::Isolate(node),
            Fault::CutLink(node, (node + 1) % 3),
            Fault::Unlist(node, 0),
        ];
        for (fault, span) in faults.into_iter().flat_map(|it| [(it, ms(30)), (it, LONG)]) {
            assert_eq!(breaks_after(&[fault], span, seed), 0, "{fault:?} for {span:?}");
        }
    }
}

/// Bug 2341.
#[test]
fn nor_does_the_loss_of_a_new_cells_first_leader() {
    for (node, wait) in (0..60).flat_map(|it| NODES.map(|node| (node, 100 * it))) {
        let mut world = World::new(Settings::default(), 0);
        while world.status(node, 0).is_none_or(|it| it.term == 0) {
            world.run_for(us(10));
        }
        world.run_for(us(wait));
        world.inject(Fault::Pause(node, Moment::Now), ms(300));
        world.run_for(ms(1_000));
        assert_eq!(breaks(&passes(world)), 0, "a new cell has logged a break");
    }
}

/// With a disk that is quicker than the network, a node follows before it has its leader's term.
#[test]
fn nor_does_a_rolling_restart_that_hardly_waits() {
    for (seed, flush_time) in (0..8).zip([us(20), ms(1)].into_iter().cycle()) {
        let (links, flush_wait) = (LinkQuality::clear(ms(1)), Duration::ZERO);
        let mut world =
            plant(Settings { flush_time, flush_wait, links, ..Settings::default() }, seed);
        for node in [A, B, C, C, B, A] {
            world.inject(Fault::Shutdown(node), ms(200));
            world.run_for(ms(201));
            assert!(world.run_until(ms(1_000), World::is_writable));
            world.run_for(ms(20));
        }
        assert_eq!(breaks(&passes(world)), 0);
    }
}

#[test]
fn an_outage_makes_one_if_it_is_long() {
    let pauses = NODES.map(|node| Fault::Pause(node, Moment::Now));
    for (faults, seed) in [&[A, B].map(Fault::Isolate)[..], &pauses, &pauses[1..]].iter().zip(0..) {
        assert_eq!(breaks_after(faults, ms(5_000), seed), 0, "{faults:?}");
        assert_eq!(breaks_after(faults, LONG, seed), 1, "{faults:?}");
    }
}

#[test]
fn two_restarts_at_once_make_one_however_brief() {
    for (spared, seed) in NODES.into_iter().zip(0..) {
        let kills = [1, 2].map(|it| Fault::Kill((spared + it) % 3, Moment::Now));
        assert_eq!(breaks_after(&kills, ms(100), seed), 1);
    }
}

#[test]
fn a_controller_that_is_unlisted_in_a_brief_outage_makes_one() {
    on_one_cell(|mut world| {
        cut_all(&mut world, ms(3_000));
        world.run_for(ms(500));
        NODES.into_iter().for_each(|node| world.inject(Fault::Unlist(node, 0), ms(1_000)));
        world.run_for(ms(3_500));
        assert_eq!(breaks(&passes(world)), 1);
    });
}

/// The disks pass for those of a power cut, and the cell goes on without a confirmed write.
#[test]
fn a_rollback_shows_as_one() {
    for rolled_back in [&[A, B, C][..], &[A, B], &[B, C]] {
        on_one_cell(|mut world| {
            NODES.into_iter().for_each(|node| world.back_up(node));
            let spared = NODES.into_iter().find(|it| !rolled_back.contains(it));
            spared.into_iter().for_each(|node| world.inject(Fault::Isolate(node), ms(400)));
            world.run_for(ms(200));
            assert!(forwards(&mut world, B));
            rolled_back.iter().for_each(|&node| world.inject(Fault::RollBack(node), ms(10)));
            world.run_for(ms(1_000));
            assert!(forwards(&mut world, B));
            let history = world.finish();
            assert!(Promise::OneChain.check(&history).is_err(), "nothing was lost");
            Promise::LossesShown.check(&history).unwrap();
        });
    }
}

#[test]
fn the_checker_sees_a_break_without_a_cause() {
    let mut history = passes(plant(Settings::default(), 0));
    let (time, seed) = (Default::default(), Some([0; 32]));
    let term = Record::Term { term: 9, time, seed, leader: "a", after_break: true };
    append(&mut history, term.to_body());
    let chain = history.cells[0].chain();
    let last = qgate_chain::WriteRef {
        index: chain.len() as u64 - 1,
        tag: chain.last().unwrap().hash.tag(),
    };
    history.cells[0].flushes.insert(last, [Some(history.healed_at); 3]);
    assert!(Promise::TrueBreaks.check(&history).is_err());
}

#[test]
fn an_idle_cell_says_so_every_ten_minutes() {
    let mut world = plant(Settings::default(), 0);
    world.run_for(IDLE_NOTE_GAP / 2);
    world.write(A, 0);
    world.run_for(IDLE_NOTE_GAP * 11 / 4);
    let history = passes(world);
    let is_idle = |it: &(_, Record<'_>)| matches!(it.1, Record::Note { topic: Topic::Idle, .. });
    assert_eq!(records(&history).filter(is_idle).count(), 2);
}

//! What a new leader makes of the writes before its term.

use qgate_chain::IdStyle::{Counting, Opening};
use qgate_chain::{Attempt, DropReason, Outcome, Record, Session, Write};
use qgate_repeats::{Commands, Policy};

use crate::{ANSWERED, CUTOFF, DEADLINE, Leader, Node, ONCE, USUAL, at, write};

#[test]
fn a_write_that_was_held_up_while_an_earlier_leader_settled_its_retry_is_refused() {
    let retry = Record::Write(write(1_000, 1, Session::new(2, 0, Opening)));
    let mut leader = Leader::inheriting(at(1_100), vec![(at(1_000) + CUTOFF, retry.to_body())]);
    for (ms, controller, policy, admitted) in [
        (1_001, "doser", ONCE, Ok(())),
        (1_000, "doser", ONCE, Err(DropReason::Held)),
        (901, "doser", USUAL, Ok(())),
        (900, "doser", USUAL, Err(DropReason::Duplicate)),
        (900, "mixer", USUAL, Ok(())),
    ] {
        let first = Write { controller, ..write(ms, 700, Session::new(1, 699, Counting)) };
        assert_eq!(leader.admit(first, policy), admitted, "at {ms} ms");
        // It has then forgotten the retry, and must read it back again.
        leader.commands.tidy(at(1_200), DEADLINE);
    }
}

#[test]
fn a_try_that_another_leader_may_have_refused_withdraws_its_command_across_an_election() {
    const TELLING: Policy = Policy { tells_of_drops: true, ..USUAL };
    let foreign = Attempt::of(1, &write(1_000, 1, Session::new(2, 0, Opening))).unwrap();
    for (outcome, admitted) in [
        (None, Err(DropReason::Duplicate)),
        (Some(Outcome::Dropped(DropReason::Late)), Err(DropReason::Duplicate)),
        (Some(Outcome::Dropped(DropReason::Denied)), Ok(())),
        (Some(ANSWERED), Ok(())),
    ] {
        let mut commands = Commands::default();
        commands.push_foreign_tries(vec![(foreign, 0, at(1_000), at(1_000) + CUTOFF)]);
        commands.handle_elected(at(1_010), (&[], 2), |_| unreachable!());
        commands.tidy(at(1_200), DEADLINE);
        outcome.iter().for_each(|it| commands.end_try(at(1_200), 1, it));
        let mut leader = Leader { commands, len: 2, node: Node::default() };
        let first = write(1_300, 700, Session::new(1, 699, Counting));
        assert_eq!(leader.admit(first, TELLING), admitted);
    }
}

//! Several loops share the flushes of one log.

use std::time::Duration;

use qgate_store::{Demand, Notice, Options, Store};

use crate::rig::{Machine, Node, assert_holds, chain};

/// No write waits for this batch, so only another's flush will take it.
const PATIENT: Demand = Demand { wait_max: Duration::from_secs(3600), ..Demand::AT_ONCE };

#[test]
fn one_flush_takes_the_waiting_batches_of_all_loops() {
    let (machine, chain) = (Machine::new("a"), chain("c", 3, 1));
    let store = Store::open(Options { writers: 2, ..machine.options() }).unwrap();
    let [mut first, mut second] = [store.clone(), store].map(Node::on);
    for len in 1..=3 {
        first.append("c", &chain[..len], len - 1);
        first.log.flush(PATIENT);
    }
    second.log.flush(Demand { writes: 1, ..PATIENT });
    let flushed = |notice: &Notice| match notice {
        Notice::Flushed(took) => Some(took.is_some()),
        _ => None,
    };
    assert_eq!([(); 3].map(|()| first.wait_for(flushed)), [true, false, false]);
    assert!(!second.wait_for(flushed), "it had a flush of its own");
    drop((first, second));
    assert_holds(&machine.start().restore("c"), &chain);
}

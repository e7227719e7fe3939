//! A write that a controller has not answered, and may still run.

use qgate_sim::{Fault, Moment, NODES, ms};

use crate::{A, forwards, on_one_cell, passes, write};

#[test]
fn a_restart_of_all_three_nodes_does_not_forget_an_unanswered_write() {
    for fault in [Fault::Shutdown, |node| Fault::PowerCut(node, Moment::Now)] {
        on_one_cell(|mut world| {
            world.inject(Fault::StallController(0), ms(6_000));
            write(&mut world, A);
            world.run_for(ms(2_500));
            NODES.into_iter().for_each(|node| world.inject(fault(node), ms(300)));
            world.run_for(ms(2_000));
            write(&mut world, A);
            let deliveries = world.history().deliveries.iter();
            assert_eq!(deliveries.filter(|got| got.write.is_some()).count(), 1);
            world.run_for(ms(2_500));
            assert!(forwards(&mut world, A));
            passes(world);
        });
    }
}

//! Joins the thread that passes other protocols to the event loops.

use std::sync::Arc;

use qgate_cell::Leases;
use qgate_chain::Hash;
use qgate_pass::{Errand, Passer};
use qgate_priority::Mutex;

use crate::Error;
use crate::event_loop::Surroundings;
use crate::loops::Loops;
use crate::setup::Setup;

pub(crate) struct Passing {
    passer: Passer,
    loops: Loops,
    /// One for each loop, which alone takes its lock.
    leases: Vec<Arc<Mutex<Leases>>>,
}

impl Passing {
    pub(crate) fn new(Surroundings { addresses, fence, .. }: &Surroundings, loops: &Loops) -> Self {
        let (addresses, fence, runners) = (addresses.clone(), fence.clone(), loops.clone());
        let send = Arc::new(move |errand: Errand| {
            runners.of(errand.cell()).with_engine(|engine, now| errand.run(engine, now));
        });
        let time = || crate::clock::now().wall;
        let passer = Passer::new(qgate_pass::Surroundings { addresses, fence, time, send });
        Self {
            passer,
            loops: loops.clone(),
            leases: loops.iter().map(|_| Arc::default()).collect(),
        }
    }

    /// Checks that the ports which are new in `setup` can be opened.
    pub(crate) fn check(&self, setup: &Setup) -> Result<(), Error> {
        Ok(self.passer.check(&setup.plant, &setup.name)?)
    }

    pub(crate) fn run(&mut self, setup: &Setup) {
        self.passer.set_plant(
            &setup.plant,
            &setup.name,
            setup.revision_id().map(|it| Hash(it.hash)),
        );
    }

    /// Has the ends of lost nodes' connections logged, even if the plant file now passes nothing.
    pub(crate) fn watch_leases(&self) {
        for (event_loop, leases) in self.loops.iter().zip(self.leases.clone()) {
            event_loop.with_engine(move |engine, now| engine.watch_leases(now, &mut leases.lock()));
        }
    }

    pub(crate) fn stop(self) {
        self.passer.stop();
    }
}

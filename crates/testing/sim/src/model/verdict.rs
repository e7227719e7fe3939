//! The search of a model, and its result.

use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The result of a search through steps of type `S`.
#[derive(Debug)]
pub struct Verdict<S> {
    /// How many different states were reached.
    pub states: usize,
    /// A promise that was broken, and steps that break it.
    pub breach: Option<(&'static str, Vec<S>)>,
    /// Whether a later leader ever got anywhere. If not, the bound shows little.
    pub failed_over: bool,
}

impl<S: Clone + PartialEq> Verdict<S> {
    /// The model's promises must always hold, and its failover must sometimes.
    pub(super) fn of<M>(model: M, threads: usize) -> Self
    where
        M: Model<Action = S> + Send + Sync + 'static,
        M::State: Clone + PartialEq + Hash + Send + Sync,
    {
        let (promises, failovers): (Vec<_>, Vec<_>) =
            model.properties().into_iter().partition(|it| it.expectation == Expectation::Always);
        let checker = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let breach = |promise| Some((promise, checker.discovery(promise)?.into_actions()));
        Self {
            states: checker.unique_state_count(),
            breach: promises.iter().find_map(|promise| breach(promise.name)),
            failed_over: failovers.iter().all(|it| checker.discovery(it.name).is_some()),
        }
    }
}

//! Virtual time, and the scripts that run on it. Each thread, and so each test, has its own.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use qgate_cell::Instant;

/// Time passes in steps of this length. It's also the round trip to a device that answers at once.
const TICK: Duration = Duration::from_micros(100);

thread_local! {
    static NOW: Cell<Instant> = const { Cell::new(Instant(1_000_000_000_000)) };
    static SCRIPTS: RefCell<Vec<Pin<Box<dyn Future<Output = ()>>>>> = RefCell::default();
}

pub(super) fn now() -> Instant {
    NOW.get()
}

/// Runs `script` from the next tick on.
pub(super) fn spawn(script: impl Future<Output = ()> + 'static) {
    SCRIPTS.with_borrow_mut(|scripts| scripts.push(Box::pin(script)));
}

/// Moves time on by one step, and lets each script run until it waits again.
pub(super) fn tick() {
    NOW.set(now() + TICK);
    let context = &mut Context::from_waker(Waker::noop());
    SCRIPTS
        .with_borrow_mut(|scripts| scripts.retain_mut(|it| it.as_mut().poll(context).is_pending()));
}

/// Lets the devices run for `span` while no line does, as when a node is stalled.
pub(super) fn stall(span: Duration) {
    let end = now() + span;
    while now() < end {
        tick();
    }
}

pub(super) async fn until(is_true: impl Fn() -> bool) {
    poll_fn(|_| if is_true() { Poll::Ready(()) } else { Poll::Pending }).await;
}

pub(super) async fn sleep(span: Duration) {
    let end = now() + span;
    until(|| now() >= end).await;
}

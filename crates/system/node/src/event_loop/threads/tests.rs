use std::thread::ThreadId;

use mio::{Events, Poll, Token, Waker};

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// A loop that takes no time unless it's told so, and says on which thread it took each order.
struct Fake {
    poll: Poll,
    orders: Receiver<Order>,
    replies: Sender<ThreadId>,
    has_slept: bool,
    order: Order,
    is_finished: Arc<AtomicBool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Order {
    Idle,
    Toil,
    Stop,
    Fail,
}

struct Remote {
    orders: Sender<Order>,
    handle: LoopHandle,
    replies: Receiver<ThreadId>,
    is_finished: Arc<AtomicBool>,
}

impl Loop for Fake {
    fn turn(&mut self, _: &ThreadAccount) -> Result<Turned, Error> {
        let timeout = std::mem::take(&mut self.has_slept).then_some(Duration::ZERO);
        self.poll.poll(&mut Events::with_capacity(1), timeout)?;
        // One in each turn, so that an order sees what the one before it has led to.
        if let Ok(order) = self.orders.try_recv() {
            self.order = order;
            _ = self.replies.send(thread::current().id());
        }
        if self.order == Order::Fail {
            return Err(io::Error::other("told to").into());
        }
        let took = if self.order == Order::Toil { PATIENCE } else { Duration::ZERO };
        let can_share = self.order != Order::Stop;
        Ok(Turned { now: clock::instant(), took, can_share, is_real_time: false })
    }

    fn epoll(&self) -> Arc<Registry> {
        Arc::new(self.poll.registry().try_clone().unwrap())
    }

    fn plan_sleep(&mut self, now: Instant) -> Instant {
        now + 2 * PATIENCE
    }

    fn skip_sleep(&mut self) {
        self.has_slept = true;
    }

    fn enter_thread(&mut self, _: &ThreadAccount, _: bool) {}

    fn leave_own_thread(&mut self) {}

    fn has_left(&self) -> bool {
        self.order == Order::Stop
    }

    fn finish(self) {
        self.is_finished.store(true, Relaxed);
    }
}

impl Remote {
    fn give(&self, order: Order) -> ThreadId {
        assert!(self.orders.send(order).is_ok(), "the loop runs");
        self.handle.wake();
        self.replies.recv_timeout(PATIENCE).expect("the loop has woken")
    }
}

fn fake() -> (Fake, Remote) {
    let (poll, (orders, inbox), (outbox, replies)) = (Poll::new().unwrap(), channel(), channel());
    let (handle, _) = LoopHandle::new(Waker::new(poll.registry(), Token(0)).unwrap());
    let is_finished = Arc::<AtomicBool>::default();
    let remote = Remote { orders, handle, replies, is_finished: is_finished.clone() };
    let (orders, replies, order) = (inbox, outbox, Order::Idle);
    (Fake { poll, orders, replies, has_slept: false, order, is_finished }, remote)
}

/// Three loops that have come to share a thread, their own threads, and their failures.
fn together() -> (Vec<Remote>, Vec<JoinHandle<()>>, Receiver<Error>) {
    let (mut loops, remotes): (Vec<_>, Vec<_>) = (0..3).map(|_| fake()).unzip();
    let (first, (failed, failures)) = ((loops.remove(0), remotes[0].handle.clone()), channel());
    let threads = spawn(first, loops, move |error| _ = failed.send(error)).unwrap();
    come_together(&remotes, &threads);
    (remotes, threads, failures)
}

fn come_together(remotes: &[Remote], threads: &[JoinHandle<()>]) {
    let give_up_at = clock::instant() + PATIENCE;
    let threads_now = || Vec::from_iter(remotes.iter().map(|it| it.give(Order::Idle)));
    while threads_now() != [threads[0].thread().id(); 3] {
        assert!(clock::instant() < give_up_at, "they have stayed apart");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_busy_loop_gets_its_own_thread_back_and_shares_again_later() {
    let (remotes, threads, _) = together();
    remotes[2].give(Order::Toil);
    assert_eq!(remotes[2].give(Order::Toil), threads[2].thread().id());
    come_together(&remotes, &threads);
}

#[test]
fn loops_on_a_shared_thread_stop_in_any_order() {
    for order in [[0, 1, 2], [2, 0, 1]] {
        let (remotes, threads, failures) = together();
        order.into_iter().for_each(|it| _ = remotes[it].give(Order::Stop));
        threads.into_iter().for_each(|it| it.join().unwrap());
        assert!(remotes.iter().all(|it| it.is_finished.load(Relaxed)));
        assert_eq!(failures.iter().count(), 0);
    }
}

#[test]
fn a_guests_failure_is_reported_and_leaves_no_thread_waiting() {
    let (remotes, threads, failures) = together();
    remotes[1].give(Order::Fail);
    threads.into_iter().for_each(|it| it.join().unwrap());
    assert_eq!(failures.iter().count(), 1);
}

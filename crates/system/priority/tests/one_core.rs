//! A real-time thread and ordinary ones on one core. The tests judge by CPU time and by the order of
//! events, so other work on the machine doesn't disturb them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use qgate_priority::channel::channel;
use qgate_priority::{Mutex, Precedence, raise_for_moments};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

/// The kernel lets a real-time thread spin for 950 ms or more.
const SPIN: Duration = Duration::from_millis(400);

#[test]
#[ignore = "needs root"]
fn neither_end_of_a_channel_spins_on_a_thread_that_it_has_preempted() {
    stay_on_one_core();
    let ((up, from_below), (down, from_above)) = (channel(), channel());
    let ordinary = thread::spawn(move || {
        while up.send(()).is_ok() {
            _ = from_above.try_recv();
        }
    });
    raise_for_moments();
    for _ in 0..3_000 {
        thread::sleep(Duration::from_micros(100));
        let before = cpu_time();
        from_below.try_iter().take(100_000).for_each(drop);
        down.send(()).unwrap();
        assert!(cpu_time() - before < SPIN);
    }
    drop(from_below);
    ordinary.join().unwrap();
}

#[test]
#[ignore = "needs root"]
fn a_locks_holder_has_the_priority_of_its_waiter() {
    let lock = Mutex::new(());
    thread::scope(|scope| {
        let _held = lock.lock();
        scope.spawn(|| {
            raise_for_moments();
            drop(lock.lock());
        });
        wait_until(|| real_time_priority() == 2);
    });
    assert_eq!(real_time_priority(), 0);
}

#[test]
#[ignore = "needs root"]
fn a_turn_that_spins_loses_its_priority_until_the_next() {
    stay_on_one_core();
    let mut precedence = Precedence::default();
    for _ in 0..3 {
        enter_real_time(&mut precedence);
        let (has_run, before) = (AtomicBool::new(false), cpu_time());
        thread::scope(|scope| {
            scope.spawn(|| has_run.store(true, SeqCst));
            while !has_run.load(SeqCst) || real_time_priority() > 0 {
                assert!(cpu_time() - before < SPIN);
            }
        });
    }
}

#[test]
#[ignore = "needs root"]
fn a_priority_is_the_threads_own_and_can_be_left() {
    let mut precedence = Precedence::default();
    enter_real_time(&mut precedence);
    assert_eq!(thread::spawn(real_time_priority).join().unwrap(), 0);
    precedence.set(false);
    assert_eq!(real_time_priority(), 0);
}

fn enter_real_time(precedence: &mut Precedence) {
    wait_until(|| {
        precedence.set(true);
        real_time_priority() == 1
    });
}

/// The threads that this one starts stay there too.
fn stay_on_one_core() {
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).unwrap();
}

fn cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into()
}

/// The calling thread's, inherited or not. It follows from field 18 in proc_pid_stat(5).
fn real_time_priority() -> i32 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let field = stat.rsplit_once(") ").unwrap().1.split(' ').nth(18 - 3).unwrap();
    (-1 - field.parse::<i32>().unwrap()).max(0)
}

fn wait_until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(30));
        thread::sleep(Duration::from_millis(1));
    }
}

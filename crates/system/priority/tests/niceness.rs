//! Where a background thread stands, in a process that was started with another niceness.

use std::thread;

use qgate_priority::lower;
use rustix::process::{getpid, getpriority_process, setpriority_process};

// Open bug 3400.
#[should_panic(expected = "steps behind the loops")]
#[test]
fn a_background_thread_stays_as_far_behind_the_loops_whatever_their_niceness() {
    // Anybody may raise a niceness, whereas the service's -10 would need root.
    let loops = getpriority_process(Some(getpid())).unwrap().max(1);
    setpriority_process(Some(getpid()), loops).unwrap();
    let background = thread::spawn(|| {
        lower(10);
        getpriority_process(None).unwrap()
    });
    assert_eq!(background.join().unwrap() - loops, 10, "steps behind the loops");
}

//! The main thread, which waits for nothing but signals and the node's end.

use std::thread;
use std::time::Duration;

use qgate_priority::channel::{RecvTimeoutError, channel};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::event_loop::HANDOVER_TIME_MAX;
use crate::order::Order;
use crate::supervisor::Supervisor;
use crate::{Error, Options, old_folder};

/// How long a node may take to stop, however stuck its disk is.
const STOP_TIME_MAX: Duration = Duration::from_secs(20);
// The last cell's handover must end before that.
const _: () = assert!(
    qgate_cell::TURNS_TIME_MAX.as_secs() + HANDOVER_TIME_MAX.as_secs() < STOP_TIME_MAX.as_secs()
);

enum Happening {
    StopSignal,
    Ended(Result<(), Error>),
}

/// Runs a node until `SIGTERM` or `SIGINT`, or until its disk fails. `SIGHUP` reloads the plant
/// file and the keys.
///
/// Threads and sockets outlive the call, so the process should exit when it returns.
pub fn run(options: Options) -> Result<(), Error> {
    let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    let (happen, happenings) = channel();
    let (order, orders) = channel();

    // A send fails only when the node has already ended.
    let (ended, from_admin) = (happen.clone(), order.clone());
    thread::Builder::new().name("qgate-supervise".into()).spawn(move || {
        let end = move |result| drop(ended.send(Happening::Ended(result)));
        let fail = end.clone();
        let serve = || {
            if !old_folder::await_peer(&options, &orders)? {
                return Ok(());
            }
            Supervisor::start(options, from_admin, move |error| fail(Err(error)))?.obey(&orders)
        };
        end(serve());
    })?;
    thread::Builder::new().name("qgate-signals".into()).spawn(move || {
        for signal in &mut signals {
            let _ = order.send(if signal == SIGHUP { Order::Reload } else { Order::Stop });
            if signal != SIGHUP {
                let _ = happen.send(Happening::StopSignal);
            }
        }
    })?;

    let mut patience = Duration::MAX;
    loop {
        match happenings.recv_timeout(patience) {
            Ok(Happening::Ended(result)) => return result,
            Ok(Happening::StopSignal) => patience = STOP_TIME_MAX,
            Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {
                return Err(Error::Interrupted);
            }
        }
    }
}

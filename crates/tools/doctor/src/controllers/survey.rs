//! Measures a controller: how long a read takes, and how many connections it serves side by side.

use std::io;
use std::num::NonZeroU32;
use std::time::Duration;

use qgate_config::{Controller, Protocol};
use qgate_device::allows_further_connections;

use super::clients::Clients;

const READS: usize = 4;
/// A device that serves in turn is slow in every round, and a stall of this machine only in some.
const ROUNDS: usize = 5;
/// A station may evict one connection, or one read be lost.
const TRIALS: usize = 3;
/// No more connections are tried. It's enough for the writes and eleven screens.
const CONNECTIONS_MAX: usize = 12;
/// Differences below this are put down to this machine.
const NOISE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Survey {
    /// How long a read keeps one connection busy.
    pub(super) busy: Duration,
    pub(super) connections: Option<Connections>,
    /// It serves one request on each connection, and the plant file doesn't say so.
    pub(super) is_single_use: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Connections {
    /// It serves this many side by side, and refuses, ignores or evicts for one more.
    Exactly(usize),
    AtLeast(usize),
    /// It takes several, and serves one at a time, as a gateway to a serial line does.
    InTurn,
}

/// How a controller is reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Direct,
    ThroughGate,
    /// By this interface, beside stations that further connections could evict.
    BesideStations(Option<NonZeroU32>),
}

/// Times reads on one connection and then, if the way is direct, on more and more.
pub(super) fn survey(settings: &Controller, way: Way) -> io::Result<Survey> {
    let interface = if let Way::BesideStations(interface) = way { interface } else { None };
    let mut clients = Clients::new(settings.clone(), interface)?;
    clients.add()?;
    let mut times = vec![clients.read(0..1)?];
    let mut later = vec![clients.read(0..1)];
    let may_be_reused = settings.reuse_connections && settings.protocol != Protocol::Udp;
    if may_be_reused && way != Way::ThroughGate && !(later[0].is_ok() && clients.are_undisturbed())
    {
        drop(clients);
        if (0..TRIALS).all(|_| serves_only_one(settings, interface).unwrap_or(false)) {
            let found = survey(&Controller { reuse_connections: false, ..settings.clone() }, way)?;
            return Ok(Survey { is_single_use: true, ..found });
        }
        clients = Clients::new(settings.clone(), interface)?;
        clients.add()?;
    }
    later.extend((1..READS).map(|_| clients.read(0..1)));
    // One read may be lost.
    later.remove(later.iter().position(Result::is_err).unwrap_or_default()).ok();
    for time in later {
        times.push(time?);
    }
    let quickest = times[1..].iter().copied().min().expect("there are several");
    times.sort();
    // The slowest may have met a stall, and the first may have come just before a scan.
    let usual = times[times.len() - 2];
    let may_crowd = way == Way::Direct
        && settings.protocol != Protocol::Udp
        && allows_further_connections(settings)
        && clients.are_undisturbed();
    let connections = may_crowd.then(|| count_connections(&mut clients, usual));
    // Through the gate, the quickest has waited least behind other stations.
    let busy = if way == Way::ThroughGate { quickest } else { usual };
    Ok(Survey { busy: busy + settings.gap, connections, is_single_use: false })
}

/// Whether a new connection has its first read answered, and not its second.
fn serves_only_one(settings: &Controller, interface: Option<NonZeroU32>) -> io::Result<bool> {
    let mut clients = Clients::new(settings.clone(), interface)?;
    clients.add()?;
    clients.read(0..1)?;
    let is_answered = clients.read(0..1).is_ok();
    // A device that ignores a read which comes too soon answers this one.
    if !is_answered && clients.are_undisturbed() {
        return Ok(clients.read(0..1).is_err());
    }
    Ok(!clients.are_undisturbed())
}

fn count_connections(clients: &mut Clients, alone: Duration) -> Connections {
    for count in 2..=CONNECTIONS_MAX {
        // The newcomer reads first, so that the others then show whether it has evicted one.
        let joined = clients.add().and_then(|()| clients.read(count - 1..count));
        match joined.and_then(|_| take_turns(clients, count, alone)) {
            Ok(_) | Err(_) if !clients.are_undisturbed() => return Connections::Exactly(count - 1),
            Err(_) => return Connections::Exactly(count - 1),
            Ok(true) => return Connections::InTurn,
            Ok(false) => {}
        }
    }
    Connections::AtLeast(CONNECTIONS_MAX)
}

/// Whether the first `count` clients always hold each other up.
fn take_turns(clients: &mut Clients, count: usize, alone: Duration) -> io::Result<bool> {
    for _ in 0..ROUNDS {
        if clients.read(0..count)? <= alone * 3 / 2 + NOISE || alone <= NOISE {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::sync::{Arc, Mutex};
    use std::thread;

    use super::*;

    /// What a device with three connections does about a fourth.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Crowded {
        Closes,
        Ignores,
        Evicts,
    }

    fn survey_of(crowded: Crowded, serial_line: Option<Duration>) -> Survey {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().into();
        let bus = Arc::new(Mutex::new(0));
        let serve = move |mut stream: TcpStream, bus: Arc<Mutex<u32>>| {
            let mut request = [0; 12];
            while stream.read_exact(&mut request).is_ok() {
                if let Some(time) = serial_line {
                    let mut turn = bus.lock().unwrap();
                    *turn += 1;
                    // One answer meets a stall.
                    thread::sleep(if *turn == 3 { 3 * time } else { time });
                }
                _ = stream.write_all(&[request[0], request[1], 0, 0, 0, 5, 1, 3, 2, 0, 0]);
            }
        };
        thread::spawn(move || {
            let (mut served, mut ignored) = (VecDeque::<TcpStream>::new(), Vec::new());
            for stream in listener.incoming().flatten() {
                match crowded {
                    _ if served.len() < 3 => {}
                    Crowded::Closes => continue,
                    Crowded::Ignores => {
                        ignored.push(stream);
                        continue;
                    }
                    Crowded::Evicts => _ = served.pop_front().unwrap().shutdown(Shutdown::Both),
                }
                served.push_back(stream.try_clone().unwrap());
                let bus = bus.clone();
                thread::spawn(move || serve(stream, bus));
            }
        });
        let timeout = Duration::from_secs(2);
        survey(&Controller { address, timeout, ..Controller::default() }, Way::Direct).unwrap()
    }

    #[test]
    fn the_limit_is_found_whatever_the_device_does_beyond_it() {
        for crowded in [Crowded::Closes, Crowded::Ignores, Crowded::Evicts] {
            let found = survey_of(crowded, None).connections;
            assert_eq!(found, Some(Connections::Exactly(3)), "{crowded:?}");
        }
    }

    #[test]
    fn a_device_that_serves_one_request_a_connection_is_found_whether_or_not_it_closes() {
        for closes in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().into();
            let serve = move |mut stream: TcpStream| {
                let mut request = [0; 12];
                stream.read_exact(&mut request)?;
                stream.write_all(&[request[0], request[1], 0, 0, 0, 5, 1, 3, 2, 0, 0])?;
                if closes { Ok(0) } else { stream.read_to_end(&mut Vec::new()) }
            };
            thread::spawn(move || {
                listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || serve(it))));
            });
            let timeout = Duration::from_secs(2);
            let settings = Controller { address, timeout, ..Controller::default() };
            assert!(survey(&settings, Way::Direct).unwrap().is_single_use, "{closes}");
        }
    }

    #[test]
    fn a_serial_line_behind_the_connections_is_found() {
        let survey = survey_of(Crowded::Closes, Some(Duration::from_millis(300)));
        assert_eq!(survey.connections, Some(Connections::InTurn));
        assert!(survey.busy >= Duration::from_millis(300));
    }
}

//! Measures a controller: how long a read takes, and how many connections it serves side by side.

use std::io;
use std::time::Duration;

use qgate_config::Controller;
use qgate_device::allows_further_connections;

use super::clients::Clients;

const READS: usize = 3;
/// No more connections are tried. It's enough for the writes and eleven screens.
const CONNECTIONS_MAX: usize = 12;
/// Differences below this are put down to this machine.
const NOISE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub(super) struct Survey {
    /// How long a read keeps one connection busy.
    pub(super) busy: Duration,
    pub(super) connections: Option<Connections>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Connections {
    /// It serves this many side by side, and refuses, ignores or evicts for one more.
    Exactly(usize),
    AtLeast(usize),
    /// It takes several, and serves one at a time, as a gateway to a serial line does.
    InTurn,
}

/// Times reads on one connection and then, if `may_crowd`, on more and more.
pub(super) fn survey(settings: &Controller, may_crowd: bool) -> io::Result<Survey> {
    let mut clients = Clients::new(settings.clone())?;
    clients.add()?;
    let mut alone = clients.read(0..1)?;
    // A device that closes after each answer costs a line one read before the line adapts.
    let mut later: Vec<_> = (0..READS).map(|_| clients.read(0..1)).collect();
    later.remove(later.iter().position(Result::is_err).unwrap_or_default()).ok();
    for time in later {
        alone = alone.max(time?);
    }
    let may_crowd = may_crowd && allows_further_connections(settings) && clients.are_undisturbed();
    let connections = may_crowd.then(|| count_connections(&mut clients, alone));
    Ok(Survey { busy: alone + settings.gap, connections })
}

fn count_connections(clients: &mut Clients, alone: Duration) -> Connections {
    for count in 2..=CONNECTIONS_MAX {
        // The newcomer reads first, so that the others then show whether it has evicted one.
        let joined = clients.add().and_then(|()| clients.read(count - 1..count));
        let together =
            joined.and_then(|_| Ok(clients.read(0..count)?.min(clients.read(0..count)?)));
        match together {
            Ok(_) | Err(_) if !clients.are_undisturbed() => return Connections::Exactly(count - 1),
            Err(_) => return Connections::Exactly(count - 1),
            Ok(time) if alone > NOISE && time > alone * 3 / 2 + NOISE => {
                return Connections::InTurn;
            }
            Ok(_) => {}
        }
    }
    Connections::AtLeast(CONNECTIONS_MAX)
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
        let bus = Arc::new(Mutex::new(()));
        let serve = move |mut stream: TcpStream, bus: Arc<Mutex<()>>| {
            let mut request = [0; 12];
            while stream.read_exact(&mut request).is_ok() {
                if let Some(time) = serial_line {
                    let _turn = bus.lock().unwrap();
                    thread::sleep(time);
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
        survey(&Controller { address, ..Controller::default() }, true).unwrap()
    }

    #[test]
    fn the_limit_is_found_whatever_the_device_does_beyond_it() {
        for crowded in [Crowded::Closes, Crowded::Ignores, Crowded::Evicts] {
            let found = survey_of(crowded, None).connections;
            assert_eq!(found, Some(Connections::Exactly(3)), "{crowded:?}");
        }
    }

    #[test]
    fn a_serial_line_behind_the_connections_is_found() {
        let survey = survey_of(Crowded::Closes, Some(Duration::from_millis(100)));
        assert_eq!(survey.connections, Some(Connections::InTurn));
        assert!(survey.busy >= Duration::from_millis(100));
    }
}

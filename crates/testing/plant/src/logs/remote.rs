//! Brings a log's digest from its node's machine to the machine that checks the cell.
//!
//! A request is one line, `2 chain CELL` or `2 writes CELL`, where 2 is the version. The answer is
//! the digest or an error message, in postcard. It has indexes, hashes, ids and outcomes, but no
//! command's content.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Folder, Unread};
use crate::clock;
use crate::error::{Context, Error, Result};
use crate::layout::{Cell, LOG_PORT, bind_address, resolve};

/// A host that sends nothing for this long is out of reach.
const SILENCE_MAX: Duration = Duration::from_secs(15);
/// The bytes before an answer: one for each second of work on it, and one when it is ready.
const WORKING: u8 = 0;
const READY: u8 = 1;

/// Serves one node's logs.
pub(crate) struct Server<'a> {
    listener: TcpListener,
    qgate: &'a Path,
    data: &'a Path,
    cells: &'a [Cell],
}

/// Fetches logs. It waits only once for a host that is out of reach, however many cells that has.
#[derive(Default)]
pub(crate) struct Client {
    out_of_reach: Mutex<HashSet<String>>,
}

impl Client {
    /// Asks `host` for the `part` of a cell's log: `chain` or `writes`.
    pub(crate) fn fetch<T: DeserializeOwned>(
        &self,
        host: &str,
        part: &str,
        cell: &Cell,
    ) -> Result<T, Unread> {
        let out_of_reach = || self.out_of_reach.lock().expect("nothing panics under the lock");
        if out_of_reach().contains(host) {
            return Err(Unread::OutOfReach);
        }
        let (address, request) = (resolve(host, LOG_PORT)?, format!("2 {part} {}\n", cell.name));
        // The host may be just coming back from a fault.
        let answer = clock::wait_for(host, SILENCE_MAX, || Ok(ask(address, &request).ok()));
        let answer = answer.map_err(|_| {
            out_of_reach().insert(host.to_owned());
            Unread::OutOfReach
        })?;
        let answer = postcard::from_bytes(&answer).unwrap_or_else(|error| Err(error.to_string()));
        answer.map_err(Unread::Failed)
    }
}

impl<'a> Server<'a> {
    pub(crate) fn listen(
        host: &str,
        qgate: &'a Path,
        data: &'a Path,
        cells: &'a [Cell],
    ) -> Result<Self> {
        let address = SocketAddr::new(bind_address(host), LOG_PORT);
        let listener = TcpListener::bind(address).or_cannot(&format!("listen on {address}"))?;
        listener.set_nonblocking(true).or_cannot("set up a socket")?;
        Ok(Self { listener, qgate, data, cells })
    }

    /// Answers requests until none has come for `idle`, or until an interrupt.
    pub(crate) fn run(&self, idle: Duration) {
        thread::scope(|scope| {
            let accept = || Ok(self.listener.accept().ok());
            while let Ok((stream, _)) = clock::wait_for("a checker", idle, accept) {
                // The checker reports a request that fails.
                scope.spawn(move || self.answer(stream).ok());
            }
        });
    }

    fn answer(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_read_timeout(Some(SILENCE_MAX))?;
        stream.set_write_timeout(Some(SILENCE_MAX))?;
        let mut request = String::new();
        BufReader::new((&stream).take(256)).read_line(&mut request)?;
        let folder = |name: &str| {
            let cell = self.cells.iter().find(|cell| cell.name == name);
            let cell = cell.ok_or_else(|| Error::Invalid(format!("there is no cell {name}")))?;
            Ok(Folder { qgate: self.qgate, data: self.data, archive: None, cell })
        };
        let digest = || match request.split_whitespace().collect::<Vec<_>>()[..] {
            ["2", "chain", cell] => encode(folder(cell).and_then(Folder::chain)),
            ["2", "writes", cell] => encode(folder(cell).and_then(Folder::writes)),
            _ => encode::<()>(Err(Error::Invalid("the request is of another version".to_owned()))),
        };
        let (done, result) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| done.send(digest()));
            loop {
                match result.recv_timeout(Duration::from_secs(1)) {
                    Ok(answer) => return stream.write_all(&[&[READY], &answer[..]].concat()),
                    Err(_) => stream.write_all(&[WORKING])?,
                }
            }
        })
    }
}

fn ask(address: SocketAddr, request: &str) -> io::Result<Vec<u8>> {
    let mut stream = TcpStream::connect_timeout(&address, SILENCE_MAX)?;
    stream.set_read_timeout(Some(SILENCE_MAX))?;
    stream.write_all(request.as_bytes())?;
    let (mut stream, mut answer) = (BufReader::new(stream), Vec::new());
    stream.skip_until(READY)?;
    match stream.read_to_end(&mut answer)? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(answer),
    }
}

fn encode<T: Serialize>(answer: Result<T>) -> Vec<u8> {
    postcard::to_stdvec(&answer.map_err(|error| error.to_string())).expect("digests can be encoded")
}

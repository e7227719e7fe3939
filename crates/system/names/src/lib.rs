//! The process's one book of host names.
//!
//! The C library's resolver blocks for as long as a name server is silent, so it runs only on this
//! crate's threads. Everything else reads the last answer, which stands until there is a newer one.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use std::{io, thread};

use qgate_config::{Address, Plant};
use qgate_priority::{Bell, Mutex, MutexGuard};

/// How soon a name that is in use is looked up again. A follower has no connection whose failure
/// would tell it of a change, and must be right from the moment that it leads.
const REFRESH_GAP: Duration = Duration::from_secs(3);
/// The same, if it didn't resolve or its address didn't answer.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Failures to connect that lie further apart belong to different outages.
const OUTAGE_GAP_MAX: Duration = Duration::from_secs(10);
/// Look-ups at once, which is more than a hall has names. Further names wait their turn.
const THREADS_MAX: usize = 256;

static BOOK: LazyLock<Mutex<Book>> = LazyLock::new(Mutex::default);
static ANSWERED: Bell = Bell::new();

#[derive(Default)]
struct Book {
    entries: HashMap<String, Entry>,
    queue: VecDeque<String>,
    threads: usize,
    changes: u64,
}

#[derive(Default)]
struct Entry {
    /// The last address, or else the last reason why there is none.
    answer: Option<Result<IpAddr, String>>,
    /// All the addresses of the last answer that had any, and when that was asked for.
    listed: Option<(Vec<IpAddr>, Instant)>,
    answered_at: Option<Instant>,
    /// When the look-up that is under way was asked for.
    asked_at: Option<Instant>,
    is_doubted: bool,
    /// The first and the last failure to connect to the address since it last took a connection.
    failures: Option<(Instant, Instant)>,
}

/// The last known address, without waiting. The error is `WouldBlock` until a first answer has come.
pub fn known(address: &Address) -> io::Result<SocketAddr> {
    within(address, Duration::ZERO)
}

/// Like [`known`], but waits up to `limit` for a first answer.
pub fn within(address: &Address, limit: Duration) -> io::Result<SocketAddr> {
    let Address { host, port } = address;
    if let Ok(ip) = host.parse() {
        return Ok(SocketAddr::new(ip, *port));
    }
    let mut book = BOOK.lock();
    book.ask_if_due(host);
    let began = Instant::now();
    while book.entries[host].answer.is_none() && began.elapsed() < limit {
        let listener = ANSWERED.listen();
        MutexGuard::unlocked(&mut book, || listener.wait(limit.saturating_sub(began.elapsed())));
    }
    match &book.entries[host].answer {
        Some(Ok(ip)) => Ok(SocketAddr::new(*ip, *port)),
        Some(Err(reason)) => Err(io::Error::other(reason.clone())),
        None => Err(io::Error::new(io::ErrorKind::WouldBlock, "the name server hasn't answered")),
    }
}

/// Notes a failure to connect. The name may stand for another address by now.
pub fn doubt(address: &Address) {
    let mut book = BOOK.lock();
    if let Some(entry) = book.entries.get_mut(&address.host) {
        entry.note_failure(Instant::now());
        book.ask_if_due(&address.host);
    }
}

/// Notes that `ip` is in use, so that the name keeps it for as long as it lists it.
pub fn trust(address: &Address, ip: IpAddr) {
    let book = &mut *BOOK.lock();
    if let Some(entry) = book.entries.get_mut(&address.host)
        && entry.listed.as_ref().is_some_and(|(all, _)| all.contains(&ip))
    {
        book.changes += u64::from(entry.answer.replace(Ok(ip)) != Some(Ok(ip)));
        entry.failures = None;
    }
}

/// All that the name last stood for, and how long ago that was asked.
pub fn listed(address: &Address) -> Option<(Vec<IpAddr>, Duration)> {
    let (all, asked_at) = BOOK.lock().entries.get(&address.host)?.listed.clone()?;
    Some((all, asked_at.elapsed()))
}

/// Asks for the names of `node`'s controllers and peers, and waits up to `limit` for them all.
pub fn learn(plant: &Plant, node: &str, limit: Duration) {
    let controllers = plant.cells_of(node).flat_map(|cell| &cell.controllers);
    let peers = plant.peers_of(node).map(|peer| peer.address(peer.peer_port));
    let addresses = Vec::from_iter(peers.chain(controllers.map(|it| it.address.clone())));
    addresses.iter().for_each(|address| drop(known(address)));
    let started = Instant::now();
    addresses.iter().for_each(|it| drop(within(it, limit.saturating_sub(started.elapsed()))));
}

/// A number that rises whenever a name gets its first address, or another.
pub fn changes() -> u64 {
    BOOK.lock().changes
}

impl Entry {
    fn note_failure(&mut self, now: Instant) {
        let recent = self.failures.filter(|&(_, last)| now < last + OUTAGE_GAP_MAX);
        (self.is_doubted, self.failures) = (true, Some((recent.map_or(now, |it| it.0), now)));
    }

    /// Keeps the present address while it is listed, unless it has failed for a while. The others
    /// then take turns, in an order of our own, since a name server may rotate its list.
    fn choose(&self, mut all: Vec<IpAddr>) -> Option<IpAddr> {
        let present = self.answer.clone().and_then(Result::ok).filter(|it| all.contains(it));
        // IPv4 comes first, as in the default `bind`.
        let Some(present) = present else { return all.into_iter().min_by_key(IpAddr::is_ipv6) };
        if self.failures.is_none_or(|(first, last)| last < first + RETRY_GAP / 2) {
            return Some(present);
        }
        all.sort();
        all.iter().find(|&&it| it > present).or(all.first()).copied()
    }
}

impl Book {
    fn ask_if_due(&mut self, host: &str) {
        let entry = self.entries.entry(host.to_owned()).or_default();
        let gap = if entry.is_doubted { RETRY_GAP } else { REFRESH_GAP };
        if entry.asked_at.is_none() && entry.answered_at.is_none_or(|at| at.elapsed() >= gap) {
            entry.asked_at = Some(Instant::now());
            self.queue.push_back(host.to_owned());
        }
        if !self.queue.is_empty() && self.threads < THREADS_MAX {
            // If there is no thread to be had, the next caller tries again.
            let thread = thread::Builder::new().name("qgate-names".into()).spawn(look_up_queue);
            self.threads += usize::from(thread.is_ok());
        }
    }

    fn note(&mut self, host: &str, found: io::Result<Vec<IpAddr>>) {
        let entry = self.entries.get_mut(host).expect("no entry is ever removed");
        let asked_at = entry.asked_at.take();
        entry.answered_at = Some(Instant::now());
        if let Ok(all @ [_, ..]) = found.as_deref() {
            entry.listed = asked_at.map(|at| (all.to_vec(), at));
        }
        let found = found.map_err(|error| error.to_string());
        let found = found.and_then(|all| entry.choose(all).ok_or("it has no address".to_owned()));
        entry.is_doubted = found.is_err();
        if found.is_ok() || !matches!(entry.answer, Some(Ok(_))) {
            if found.is_ok() && entry.answer.as_ref() != Some(&found) {
                (self.changes, entry.failures) = (self.changes + 1, None);
            }
            entry.answer = Some(found);
        }
    }
}

fn look_up_queue() {
    let mut book = BOOK.lock();
    while let Some(host) = book.queue.pop_front() {
        let found = MutexGuard::unlocked(&mut book, || (host.as_str(), 0).to_socket_addrs());
        book.note(&host, found.map(|all| all.map(|it| it.ip()).collect()));
        ANSWERED.ring();
    }
    book.threads -= 1;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_outlasts_a_failed_look_up_but_not_a_new_answer() {
        let mut book = Book::default();
        book.entries.insert("oven".into(), Entry::default());
        let [first, second] = [1, 2].map(|number| IpAddr::from([10, 0, 0, number]));
        for (found, address, changes) in [
            (vec![], None, 0),
            (vec![first], Some(first), 1),
            (vec![second, first], Some(first), 1),
            (vec![], Some(first), 1),
            (vec![second], Some(second), 2),
        ] {
            book.note("oven", Ok(found));
            let answer = book.entries["oven"].answer.clone().unwrap();
            assert_eq!((answer.ok(), book.changes), (address, changes));
        }
    }

    #[test]
    fn each_address_gets_its_turn_in_an_outage_and_none_loses_it_by_a_blip() {
        let all: [IpAddr; 3] = ["::1", "10.0.0.1", "10.0.0.2"].map(|it| it.parse().unwrap());
        let mut book = Book::default();
        book.entries.insert("oven".into(), Entry::default());
        book.note("oven", Ok(all.into()));
        let chosen = [RETRY_GAP, RETRY_GAP / 10, RETRY_GAP, RETRY_GAP].map(|outage| {
            let (entry, now) = (book.entries.get_mut("oven").unwrap(), Instant::now());
            [now, now + outage].into_iter().for_each(|at| entry.note_failure(at));
            book.note("oven", Ok(all.into()));
            book.entries["oven"].answer.clone().unwrap().unwrap()
        });
        assert_eq!(chosen, [all[2], all[2], all[0], all[1]]);
    }
}

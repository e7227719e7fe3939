//! Asks each peer for its clock every second, on a connection and a thread of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable, TimedOut};
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use qgate_chain::SKEW_US;
use qgate_priority::Mutex;
use qgate_priority::channel::{Sender, channel};

use super::vote::{Clock, TOLERANCE_US};
use super::{revise, since_boot_us};
use crate::setup::{Setup, SharedSetup};
use crate::transport::handshake::{self, HandshakeError, Inbound, Outbound, Purpose};

const ASK_GAP: Duration = Duration::from_secs(1);
/// When two clocks are set anew, every node has followed them after this many answers.
const ASKS_TO_FOLLOW: u32 = 2;
/// An answer that takes longer says too little of the time at which it was given.
const ANSWER_TIME_MAX: Duration = Duration::from_micros(TOLERANCE_US.unsigned_abs());

/// The peers that are being asked, and the clock of each that answers.
#[derive(Clone)]
pub(crate) struct PeerClocks {
    setup: SharedSetup,
    heard: Arc<Mutex<BTreeMap<String, Option<Heard>>>>,
}

#[derive(Clone, Copy)]
struct Heard {
    clock: Clock,
    /// How many answers in a row have disputed this node's time.
    disputed: u32,
}

impl PeerClocks {
    /// Returns once the time is settled or no peer can settle it, so that nothing is dated by an outvoted clock.
    pub(crate) fn start(setup: SharedSetup) -> io::Result<Self> {
        qgate_audit::use_clock(|| super::now().wall);
        let (clocks, (first_tries, have_ended)) =
            (Self { setup, heard: Arc::default() }, channel());
        clocks.ask_new_peers(Some(&first_tries))?;
        drop(first_tries);
        _ = have_ended.recv_timeout(ANSWER_TIME_MAX);
        Ok(clocks)
    }

    /// Asks the peers that a reload or a move has brought too.
    pub(crate) fn follow_setup(&self) {
        if let Err(error) = self.ask_new_peers(None) {
            tracing::warn!("can't ask a peer for its clock: {error}");
        }
    }

    /// Each peer that dates its records by another time, with the difference in microseconds.
    pub(crate) fn disputes(&self) -> Vec<(String, i64)> {
        let (heard, own) = (self.heard.lock(), revise(|it| it));
        let lasting = heard.iter().filter_map(|(peer, it)| {
            let Heard { clock, disputed } = (*it)?;
            let is_lasting = !own.is_settled || disputed > ASKS_TO_FOLLOW;
            Some((peer.clone(), own.dispute_with(clock))).filter(|it| is_lasting && it.1 >= SKEW_US)
        });
        lasting.collect()
    }

    /// Each new thread holds `first_try` until it has had an answer or failed to.
    fn ask_new_peers(&self, first_try: Option<&Sender<()>>) -> io::Result<()> {
        let (setup, mut heard) = (self.setup.current(), self.heard.lock());
        for peer in setup.plant.peers_of(&setup.name).map(|it| &it.name) {
            if !heard.contains_key(peer) {
                let (clocks, name, first_try) = (self.clone(), peer.clone(), first_try.cloned());
                let ask = move || clocks.keep_asking(&name, first_try);
                thread::Builder::new().name("qgate-clock".into()).spawn(ask)?;
                heard.insert(peer.clone(), None);
            }
        }
        Ok(())
    }

    fn keep_asking(&self, peer: &str, mut first_try: Option<Sender<()>>) {
        let started = Instant::now();
        loop {
            let setup = self.setup.current();
            if setup.plant.peers_of(&setup.name).all(|it| it.name != peer) {
                self.heard.lock().remove(peer);
                return;
            }
            let connected = handshake::connect(&setup, peer, Purpose::Clock);
            let away = [ConnectionRefused, TimedOut, HostUnreachable, NetworkUnreachable];
            let is_away =
                matches!(&connected, Err(HandshakeError::Io(it)) if away.contains(&it.kind()));
            let converse = || -> Option<()> {
                let mut stream = connected.ok()?;
                stream.sock.set_read_timeout(Some(ASK_GAP)).ok()?;
                // Another setup may have other keys, and other cells.
                while Arc::ptr_eq(&setup, &self.setup.current()) {
                    if let Some(clock) = ask(&mut stream).ok()? {
                        self.hear(&setup, peer, Some(clock));
                        if let Some(waiting) =
                            first_try.take().filter(|_| revise(|it| it).is_settled)
                        {
                            _ = waiting.send(());
                        }
                        thread::sleep(ASK_GAP);
                    }
                }
                Some(())
            };
            if converse().is_none() {
                self.hear(&setup, peer, None);
                first_try = None;
                // A peer that returns may bring a quorum, so it must be heard before a write is dated.
                let is_urgent = is_away && !revise(|it| it).is_settled;
                let gap = if is_urgent { Duration::ZERO } else { started.elapsed() / 10 };
                thread::sleep(gap.clamp(ASK_GAP / 100, ASK_GAP));
            }
        }
    }

    fn hear(&self, setup: &Setup, peer: &str, clock: Option<Clock>) {
        let mut heard = self.heard.lock();
        let before = heard.get(peer).copied().flatten().map_or(0, |it| it.disputed);
        let news = clock.map(|clock| {
            let disputes = revise(|it| it).dispute_with(clock) >= SKEW_US;
            Heard { clock, disputed: if disputes { before.saturating_add(1) } else { 0 } }
        });
        heard.insert(peer.to_owned(), news);
        // Cells on the same three nodes have one vote.
        let trios = setup.plant.cells_of(&setup.name).map(|it| BTreeSet::from_iter(&it.nodes));
        let cells = Vec::from_iter(BTreeSet::from_iter(trios).into_iter().map(|nodes| {
            let mut peers = nodes.into_iter().filter(|node| **node != setup.name);
            [(); 2].map(|()| heard.get(peers.next()?)?.map(|it| it.clock))
        }));
        revise(|own| own.among(cells.into_iter()));
    }
}

/// The peer's clock, unless it answers too slowly.
fn ask(stream: &mut Outbound) -> io::Result<Option<Clock>> {
    let (mut answer, asked_us) = ([[0; 8]; 3], since_boot_us());
    stream.write_all(&[0])?;
    stream.flush()?;
    stream.read_exact(answer.as_flattened_mut())?;
    let waited_us = since_boot_us() - asked_us;
    let [raw, told, is_settled] = answer.map(i64::from_be_bytes);
    // This keeps the difference between any two times in range.
    let ahead = |time: i64| time.clamp(0, i64::MAX / 2) - (asked_us + waited_us / 2);
    let clock = Clock { raw: ahead(raw), told: ahead(told), is_settled: is_settled != 0 };
    Ok((waited_us <= TOLERANCE_US).then_some(clock))
}

/// Answers [`ask`] until the peer hangs up or falls silent.
pub(crate) fn answer(mut stream: Inbound) -> io::Result<()> {
    loop {
        stream.read_exact(&mut [0])?;
        let (own, now_us) = (revise(|it| it), since_boot_us());
        let words = [own.raw + now_us, own.told + now_us, own.is_settled.into()];
        stream.write_all(words.map(i64::to_be_bytes).as_flattened())?;
        stream.flush()?;
    }
}

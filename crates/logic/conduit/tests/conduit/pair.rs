//! Two conduits on virtual time, with a TCP that is as slow to repeat as that of an old kernel.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use qgate_conduit::{Conduit, DATAGRAM_BYTES_MAX};
use qgate_types::Instant;

pub(crate) const MS: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const BEAT: Duration = Duration::from_millis(5);
const TCP_TIMEOUT: Duration = Duration::from_millis(200);
const SEGMENT_BYTES: usize = 1448;
/// The kernel takes no frame while this many are under way.
const SEGMENTS_MAX: usize = 64;

/// One direction of the network.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Path {
    pub(crate) delay: Duration,
    /// A further random delay, which reorders datagrams.
    pub(crate) jitter: Duration,
    pub(crate) loss: f64,
    /// How long each loss goes on.
    pub(crate) burst: Duration,
    pub(crate) duplication: f64,
    /// Longer datagrams vanish.
    pub(crate) datagram_bytes_max: Option<usize>,
    /// The time that a byte takes of a slow link, and the longest queue that datagrams may join.
    pub(crate) bottleneck: Option<(Duration, Duration)>,
}

/// What an end writes, and how often, while it has room.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub(crate) bytes: usize,
    pub(crate) gap: Duration,
}

/// What has become of one end's stream.
#[derive(Clone, Debug, Default)]
pub(crate) struct Figures {
    pub(crate) longest_wait: Duration,
    pub(crate) delivered: usize,
    pub(crate) frames: usize,
    pub(crate) writes: usize,
    pub(crate) datagrams: usize,
    pub(crate) datagram_bytes: usize,
}

pub(crate) struct End {
    pub(crate) conduit: Conduit,
    pub(crate) path: Path,
    pub(crate) load: Load,
    pub(crate) written: usize,
    /// How much of its stream the other end has read.
    pub(crate) read: usize,
    figures: Figures,
    write_at: Instant,
    writes: VecDeque<(usize, Instant)>,
    segments: VecDeque<(Instant, Vec<u8>)>,
    datagrams: BTreeMap<(Instant, u64), Vec<u8>>,
    burst_until: Instant,
    busy_until: Instant,
}

pub(crate) struct Pair {
    pub(crate) now: Instant,
    pub(crate) ends: [End; 2],
    rng: Rng,
}

impl Pair {
    /// Two ends that have had a second on a sound network with this delay.
    pub(crate) fn new(seed: u64, delay: Duration, load: Load) -> Self {
        let now = Instant(0) + SECOND;
        let ends = [(); 2].map(|()| End {
            conduit: Conduit::new(now, BEAT),
            path: Path { delay, ..Path::default() },
            load,
            written: 0,
            read: 0,
            figures: Figures::default(),
            write_at: now,
            writes: VecDeque::new(),
            segments: VecDeque::new(),
            datagrams: BTreeMap::new(),
            burst_until: now,
            busy_until: now,
        });
        let mut pair = Self { now, ends, rng: Rng::with_seed(seed) };
        pair.ends[1].write_at = now + load.gap.mul_f64(pair.rng.f64());
        pair.run(SECOND);
        pair
    }

    pub(crate) fn change(&mut self, change: impl Fn(&mut Path)) {
        self.ends.iter_mut().for_each(|end| change(&mut end.path));
    }

    /// Lets time pass, and checks each byte that arrives. An end runs only when it asks to, or has input.
    pub(crate) fn run(&mut self, span: Duration) -> [Figures; 2] {
        let until = self.now + span;
        while self.now < until {
            let [a, b] = &mut self.ends;
            a.deliver(self.now, &mut b.conduit, &mut self.rng);
            b.deliver(self.now, &mut a.conduit, &mut self.rng);
            self.ends.iter_mut().for_each(|end| end.turn(self.now, &mut self.rng));
            let next = self.ends.iter().map(End::wake_at).fold(until, Instant::min);
            assert!(next > self.now, "an end would spin");
            self.now = next;
        }
        self.ends.each_mut().map(|end| {
            let waiting = end.writes.front().map_or(Duration::ZERO, |&(_, at)| until.since(at));
            end.figures.longest_wait = end.figures.longest_wait.max(waiting);
            std::mem::take(&mut end.figures)
        })
    }
}

impl End {
    fn can_frame(&self) -> bool {
        self.segments.len() < SEGMENTS_MAX
    }

    fn wake_at(&self) -> Instant {
        let times = [
            self.conduit.has_room().then_some(self.write_at),
            self.segments.front().map(|&(at, _)| at),
            self.datagrams.keys().next().map(|&(at, _)| at),
        ];
        times.into_iter().flatten().fold(self.conduit.wake_at(self.can_frame()), Instant::min)
    }

    fn turn(&mut self, now: Instant, rng: &mut Rng) {
        if now >= self.conduit.wake_at(self.can_frame()) {
            self.flush(now, rng);
        }
        if now >= self.write_at && self.conduit.has_room() {
            let start = self.written;
            (self.written, self.write_at) = (start + self.load.bytes, now + self.load.gap);
            self.conduit.write(&Vec::from_iter((start..self.written).map(byte_at)));
            self.writes.push_back((self.written, now));
            self.figures.writes += 1;
            self.flush(now, rng);
        }
    }

    pub(crate) fn flush(&mut self, now: Instant, rng: &mut Rng) {
        let mut out = Vec::new();
        while self.conduit.poll_datagram(now, &mut out) {
            self.send_datagram(now, std::mem::take(&mut out), rng);
        }
        if self.can_frame() {
            self.conduit.poll_frame(now, &mut out);
        }
        self.figures.frames += usize::from(!out.is_empty());
        for segment in out.chunks(SEGMENT_BYTES) {
            let lateness = if self.loses(now, rng) { TCP_TIMEOUT } else { Duration::ZERO };
            let at = self.queue(now, segment.len()) + self.path.delay + lateness;
            self.segments.push_back((at, segment.to_vec()));
        }
    }

    fn send_datagram(&mut self, now: Instant, datagram: Vec<u8>, rng: &mut Rng) {
        assert!(datagram.len() <= DATAGRAM_BYTES_MAX);
        self.figures.datagrams += 1;
        self.figures.datagram_bytes += datagram.len();
        let Path { delay, jitter, duplication, datagram_bytes_max, bottleneck, .. } = self.path;
        if datagram_bytes_max.is_some_and(|most| datagram.len() > most)
            || bottleneck.is_some_and(|(_, queue)| self.busy_until > now + queue)
            || self.loses(now, rng)
        {
            return;
        }
        let left_at = self.queue(now, datagram.len());
        for _ in 0..1 + usize::from(rng.f64() < duplication) {
            let at = left_at + delay + jitter.mul_f64(rng.f64());
            self.datagrams.insert((at, rng.u64(..)), datagram.clone());
        }
    }

    fn loses(&mut self, now: Instant, rng: &mut Rng) -> bool {
        let begins = now >= self.burst_until && rng.f64() < self.path.loss;
        if begins {
            self.burst_until = now + self.path.burst;
        }
        begins || now < self.burst_until
    }

    /// When a packet of this length has left. No two leave at once, which would leave their order open.
    fn queue(&mut self, now: Instant, len: usize) -> Instant {
        let byte_time = self.path.bottleneck.map_or(Duration::from_nanos(1), |(it, _)| it);
        self.busy_until = self.busy_until.max(now) + byte_time * len as u32;
        self.busy_until
    }

    fn deliver(&mut self, now: Instant, to: &mut Conduit, rng: &mut Rng) {
        let mut stream = Vec::new();
        while let Some((_, segment)) = self.segments.pop_front_if(|(at, _)| *at <= now) {
            let (first, second) = segment.split_at(rng.usize(..segment.len().min(40)));
            to.handle_frames(now, first, &mut stream).unwrap();
            to.handle_frames(now, second, &mut stream).unwrap();
        }
        while let Some(entry) = self.datagrams.first_entry().filter(|it| it.key().0 <= now) {
            to.handle_datagram(now, &entry.remove(), &mut stream).unwrap();
        }
        assert!((self.read..).zip(&stream).all(|(at, &byte)| byte == byte_at(at)), "a wrong byte");
        self.read += stream.len();
        self.figures.delivered += stream.len();
        while let Some((_, at)) = self.writes.pop_front_if(|(end, _)| *end <= self.read) {
            self.figures.longest_wait = self.figures.longest_wait.max(now.since(at));
        }
    }
}

fn byte_at(offset: usize) -> u8 {
    ((offset as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

//! Measures how the node's cores are used, which sets the loops' [pace](qgate_load::Pace).

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use qgate_load::CoreUse;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The kernel gives idle time in hundredths of a second, so a shorter span would be mostly rounding.
const SPAN: Duration = Duration::from_millis(125);
/// Longer turns lighten other nodes' work too, so a fall is believed only by this much in each span.
const FALL_WEIGHT: f32 = 0.125;

/// The latest measurement. It's taken on a thread of its own, since the kernel may be slow to answer.
/// The default measures nothing, and finds no other work.
#[derive(Clone, Default)]
pub(crate) struct CoreWatch(Arc<[AtomicU32; 2]>);

/// How the cores have spent their time so far.
struct Sample {
    at: Instant,
    cores: u32,
    idle: Duration,
    own: Duration,
}

impl CoreWatch {
    /// Measures until the last copy is dropped.
    pub(crate) fn start() -> io::Result<Self> {
        let mut stat = String::new();
        let (latest, mut before) = (Arc::default(), Sample::take(&mut stat)?);
        let weak = Arc::downgrade(&latest);
        thread::Builder::new().name("qgate-cores".into()).spawn(move || {
            // It's this thread that tells real-time loops when they have filled the machine.
            qgate_priority::raise_for_moments();
            while let Some(watch) = weak.upgrade().map(Self) {
                thread::sleep(SPAN);
                // The node may be out of files for a moment.
                let Ok(after) = Sample::take(&mut stat) else { continue };
                watch.note(after.use_since(&before));
                before = after;
            }
        })?;
        Ok(Self(latest))
    }

    pub(crate) fn latest(&self) -> CoreUse {
        let [others, idle] = self.0.each_ref().map(|share| f32::from_bits(share.load(Relaxed)));
        CoreUse { others, idle }
    }

    fn note(&self, CoreUse { others, idle }: CoreUse) {
        let former = self.latest().others;
        let others = others.max(former + (others - former) * FALL_WEIGHT);
        self.0.iter().zip([others, idle]).for_each(|(to, it)| to.store(it.to_bits(), Relaxed));
    }
}

impl Sample {
    /// It reads into `stat`, so as not to allocate.
    fn take(stat: &mut String) -> io::Result<Self> {
        stat.clear();
        fs::File::open("/proc/stat")?.read_to_string(stat)?;
        let cores = sched_getaffinity(None)?;
        let own = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let idle = Duration::from_secs(idle_ticks(stat, &cores))
            / rustix::param::clock_ticks_per_second() as u32;
        Ok(Self { at: Instant::now(), cores: cores.count(), idle, own })
    }

    fn use_since(&self, before: &Self) -> CoreUse {
        let span = self.at - before.at;
        let idle = self.idle.saturating_sub(before.idle).div_duration_f32(span);
        let own = self.own.saturating_sub(before.own).div_duration_f32(span);
        CoreUse { others: (1.0 - (idle + own) / self.cores as f32).max(0.0), idle }
    }
}

/// Sums the columns `idle` and `iowait` of these cores. Time that a hypervisor took is in neither.
fn idle_ticks(stat: &str, cores: &CpuSet) -> u64 {
    let of_core = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        let idle = ticks.split(' ').skip(3).take(2).filter_map(|it| it.parse::<u64>().ok());
        let is_ours = core.parse().is_ok_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core));
        is_ours.then(|| idle.sum::<u64>())
    };
    stat.lines().filter_map(of_core).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_cores_count() {
        let stat = "cpu  3 0 3 7000 70 0 0 9 0 0\ncpu0 1 0 1 1000 10 0 0 3 0 0\n\
                    cpu1 1 0 1 2000 20 0 0 3 0 0\ncpu2 1 0 1 4000 40 0 0 3 0 0\nintr 5 5 5 5 5 5\n";
        let mut cores = CpuSet::new();
        [0, 2].into_iter().for_each(|core| cores.set(core));
        assert_eq!(idle_ticks(stat, &cores), 5050);
    }

    #[test]
    fn time_that_is_neither_idle_nor_the_nodes_own_went_to_others() {
        let (at, second) = (Instant::now(), Duration::from_secs(1));
        let before = Sample { at, cores: 4, idle: second, own: second };
        let after = Sample { at: at + second, cores: 4, idle: 3 * second, own: 2 * second };
        assert_eq!(after.use_since(&before), CoreUse { others: 0.25, idle: 2.0 });
    }

    #[test]
    fn a_rise_counts_at_once_and_a_fall_by_degrees() {
        let watch = CoreWatch::default();
        for (others, believed) in [(0.5, 0.5), (0.0, 0.4375), (0.75, 0.75)] {
            watch.note(CoreUse { others, idle: 0.25 });
            assert_eq!(watch.latest(), CoreUse { others: believed, idle: 0.25 });
        }
    }
}

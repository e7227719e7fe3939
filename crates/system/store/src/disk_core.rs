//! Keeps the flush thread on the core that its disk interrupts, while the machine is crowded.
//!
//! A disk with one queue ends every request on one core, and waking another core from there is dear
//! in a virtual machine. Many nodes' flushes fill that core, but Linux may not count the time, and
//! leaves an event loop there to starve. See `journal/writes-lost-on-27-nodes.md`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{major, minor};
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A smaller machine holds too few nodes for their flushes to fill a core.
const CORES_MIN: u32 = 16;

pub(crate) struct DiskCore {
    core: usize,
    is_crowded: bool,
    is_kept: bool,
}

impl DiskCore {
    /// The core that the disk under `folder` interrupts, if Linux names just one.
    pub(crate) fn of(folder: &Path) -> Option<Self> {
        let id = fs::metadata(folder).ok()?.dev();
        let device =
            fs::canonicalize(format!("/sys/dev/block/{}:{}", major(id), minor(id))).ok()?;
        Some(Self {
            core: interrupted_by(&device, Path::new("/"))?,
            is_crowded: false,
            is_kept: false,
        })
    }

    /// Moves the calling thread to that core, or back to all of the process's. It makes system calls
    /// only at a change, and says whether the thread is kept on that core.
    pub(crate) fn follow(&mut self, is_crowded: bool) -> bool {
        if std::mem::replace(&mut self.is_crowded, is_crowded) != is_crowded
            && let Ok(allowed) = sched_getaffinity(Some(getpid()))
        {
            // No promise depends on where the thread runs.
            let chosen = self.choose(allowed);
            self.is_kept = sched_setaffinity(None, &chosen).is_ok() && chosen != allowed;
        }
        self.is_kept
    }

    fn choose(&self, mut cores: CpuSet) -> CpuSet {
        if self.is_crowded && cores.is_set(self.core) && cores.count() >= CORES_MIN {
            cores = CpuSet::new();
            cores.set(self.core);
        }
        cores
    }
}

fn interrupted_by(device: &Path, root: &Path) -> Option<usize> {
    let list = |name| device.ancestors().find_map(|part| fs::read_dir(part.join(name)).ok());
    let read = |folder, interrupt: &fs::DirEntry, name| {
        let path = root.join(folder).join(interrupt.file_name()).join(name);
        fs::read_to_string(path).unwrap_or_default()
    };
    if list("mq")?.count() != 1 {
        return None;
    }
    // The controller has an interrupt for changes of its settings too, which hardly ever comes.
    let busiest = list("msi_irqs")?.flatten().max_by_key(|interrupt| {
        let counts = read("sys/kernel/irq", interrupt, "per_cpu_count");
        counts.trim().split(',').filter_map(|count| count.parse::<u64>().ok()).sum::<u64>()
    })?;
    let core = read("proc/irq", &busiest, "effective_affinity_list").trim().parse().ok();
    core.filter(|&core| core < CpuSet::MAX_CPU)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn cores(range: Range<usize>) -> CpuSet {
        let mut cores = CpuSet::new();
        range.for_each(|core| cores.set(core));
        cores
    }

    #[test]
    fn only_a_disk_with_one_queue_on_one_core_has_a_core() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, format!("{text}\n")).unwrap();
        };
        let found = |device| interrupted_by(&root.path().join(device), root.path());
        for (interrupt, core, counts) in [(35, "0", "2,0,0"), (36, "2", "0,0,900"), (37, "1", "0")]
        {
            write(&format!("pci/msi_irqs/{interrupt}"), "msix");
            write(&format!("proc/irq/{interrupt}/effective_affinity_list"), core);
            write(&format!("sys/kernel/irq/{interrupt}/per_cpu_count"), counts);
        }
        write("pci/block/vda/mq/0/cpu_list", "0, 1, 2");
        write("virtual/block/loop0/mq/0/cpu_list", "0, 1, 2");
        assert_eq!(found("pci/block/vda/vda1"), Some(2));
        assert_eq!(found("virtual/block/loop0"), None);

        write("proc/irq/36/effective_affinity_list", "0-2");
        assert_eq!(found("pci/block/vda"), None);
        write("proc/irq/36/effective_affinity_list", "2");
        write("pci/block/vda/mq/1/cpu_list", "2");
        assert_eq!(found("pci/block/vda"), None);
    }

    #[test]
    fn the_core_is_chosen_only_on_a_large_crowded_machine_that_allows_it() {
        let chosen = |is_crowded, allowed| {
            DiskCore { core: 3, is_crowded, is_kept: false }.choose(cores(allowed))
        };
        assert_eq!(chosen(true, 0..32), cores(3..4));
        assert_eq!(chosen(false, 0..32), cores(0..32));
        assert_eq!(chosen(true, 0..8), cores(0..8));
        assert_eq!(chosen(true, 4..32), cores(4..32));
    }

    #[test]
    fn the_thread_gets_its_cores_back_when_the_crowd_has_gone() {
        let allowed = sched_getaffinity(None).unwrap();
        let core = (0..CpuSet::MAX_CPU).find(|&core| allowed.is_set(core)).unwrap();
        let mut disk = DiskCore { core, is_crowded: false, is_kept: false };
        assert_eq!(disk.follow(true), allowed.count() >= CORES_MIN);
        let wanted = if allowed.count() >= CORES_MIN { cores(core..core + 1) } else { allowed };
        assert_eq!(sched_getaffinity(None).unwrap(), wanted);
        assert!(!disk.follow(false));
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }
}

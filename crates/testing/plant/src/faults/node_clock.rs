//! Steps and slews one node's clocks. Linux has no namespace for that, so a preloaded library does it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use bytemuck::{Pod, Zeroable};

use crate::clock::{MILLISECOND, now_ns};
use crate::cluster::NodeProcess;
use crate::error::{Context, Result};
use crate::process;

/// chrony's default `maxslewrate`.
pub(super) const SLEW_PPM_MAX: i64 = 83_333;
/// A round has under 65,536 faults, each with a start and an end.
const CHANGES_MAX: u64 = 2 << 16;

/// A file with a count and then the changes, which the library maps.
pub(super) struct NodeClock {
    file: File,
    count: u64,
    latest: Change,
}

/// The clocks' error from a true wall-clock time on.
#[repr(C)]
#[derive(Clone, Copy, Default, Pod, Zeroable)]
struct Change {
    at_ns: i64,
    step_ns: i64,
    slew_ns: i64,
    slew_ppm: i64,
}

/// Compiles the library in `dir`.
pub(super) fn build_library(dir: &Path) -> Result<PathBuf> {
    let (source, library) = (dir.join("clock_shim.c"), dir.join("clock_shim.so"));
    fs::write(&source, include_str!("clock_shim.c")).or_cannot_at("write", &source)?;
    process::output(
        Command::new("cc").args(["-O2", "-shared", "-fPIC", "-o"]).args([&library, &source]),
    )?;
    Ok(library)
}

impl NodeClock {
    /// Takes over the node's clocks from its next start.
    pub(super) fn install(library: &Path, node: &mut NodeProcess) -> Result<Self> {
        let path = node.log.with_extension("clock");
        let file = File::create(&path).or_cannot_at("create", &path)?;
        file.set_len(offset_of(CHANGES_MAX)).or_cannot_at("extend", &path)?;
        let mut clock = Self { file, count: 0, latest: Change::default() };
        clock.append(Change::default())?;
        node.environment.extend([("LD_PRELOAD", library.into()), ("PLANT_CLOCK", path.into())]);
        Ok(clock)
    }

    /// Puts the wall clock this far from where it would be without steps.
    pub(super) fn step(&mut self, step_ns: i64) -> Result<()> {
        self.append(Change { step_ns, ..self.soon() })
    }

    /// Makes the clocks run fast or slow. The error that they gather stays.
    pub(super) fn slew(&mut self, slew_ppm: i64) -> Result<()> {
        self.append(Change { slew_ppm, ..self.soon() })
    }

    /// The error a little ahead, so that the node has read no later time when the change is made.
    fn soon(&self) -> Change {
        let (at_ns, latest) = ((now_ns() + 20 * MILLISECOND) as i64, self.latest);
        let gathered_ns = (at_ns - latest.at_ns) * latest.slew_ppm / 1_000_000;
        Change { at_ns, slew_ns: latest.slew_ns + gathered_ns, ..latest }
    }

    fn append(&mut self, change: Change) -> Result<()> {
        let position = offset_of(self.count);
        (self.count, self.latest) = (self.count + 1, change);
        (self.file.write_all_at(bytemuck::bytes_of(&change), position))
            .and_then(|()| self.file.write_all_at(&self.count.to_ne_bytes(), 0))
            .or_cannot("change a node's clock")
    }
}

fn offset_of(change: u64) -> u64 {
    size_of::<u64>() as u64 + change * size_of::<Change>() as u64
}

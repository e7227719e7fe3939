//! Where `state` and `report` read the chains.

use std::path::PathBuf;

use qgate_audit::log::Labels;
use qgate_audit::{Chains, Error, Location, Source, TagCache};
use qgate_config::Plant;

use super::log::{remote, revisions, unwrap_output};

#[derive(clap::Args)]
pub(crate) struct Place {
    /// The plant file
    plant: PathBuf,
    /// A node's data folder, an archive or an export. Without one, the nodes are asked, with read.token
    #[arg(value_name = "DIR")]
    dir: Option<Location>,
    /// Where the folder's offloaded segments are
    #[arg(long, value_name = "PLACE", requires = "dir")]
    archive: Option<Location>,
}

impl Place {
    pub(super) fn read<T>(
        self,
        read: impl FnOnce(&Chains<'_>, &Plant) -> Result<T, Error>,
    ) -> anyhow::Result<T> {
        let plant = Plant::load(&self.plant)?.placed()?;
        let Some(dir) = self.dir else {
            return read(&Chains::OnNodes(&remote(&plant, None)?), &plant).map_err(unwrap_output);
        };
        let source = Source::open(&dir, self.archive.as_ref())?;
        source.check_signers(&plant)?;
        let (revisions, cache) =
            (revisions(Some(&source), Some(plant.clone())), TagCache::default());
        let labels = Labels { past: Some((&revisions, &cache)), ..Labels::of(&plant)? };
        read(&Chains::Here(&source, &labels), &plant).map_err(unwrap_output)
    }
}

//! The roster: which nodes hold each cell's chain, and which cell guards each device.
//!
//! The plant file says where a cell should be, and the roster says where it is. So an edit of the
//! file can't start a second chain. `qgate init` keeps a roster in the key folder, and each node
//! keeps one in its data folder.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fmt, fs};

use qgate_durable::{self as durable, if_present};
use serde::{Deserialize, Serialize};

use super::{KeyError, PUBLIC, Placement, PlantId, node};
use crate::{Address, Plant};

/// What is known of a plant beyond its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Roster {
    format: u16,
    plant: String,
    /// Rises with each change to the key folder's roster.
    revision: u64,
    /// Every address that each node's peer port has had.
    nodes: BTreeMap<String, Vec<Address>>,
    /// Every cell that the plant has had, since a removed cell's chain stays on its disks.
    cells: BTreeMap<String, Placement>,
    devices: Vec<Device>,
}

/// A device as a controller of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    /// Where it is.
    pub address: Address,
    /// The cell's name.
    pub cell: String,
    /// Its name in that cell.
    pub name: String,
    /// A plant file without it has been seen, so another cell may take it.
    #[serde(default)]
    removed: bool,
}

/// What [`Roster::admit`] found that is allowed, but unfinished.
#[derive(Debug, Default)]
pub struct Admitted {
    /// The cells that the plant file wants on other nodes.
    pub moves: Vec<PendingMove>,
    /// The removed controllers whose devices the file gives to other cells.
    pub passed_on: Vec<Device>,
}

/// A cell that stays on its nodes until it's moved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingMove {
    /// The cell's name.
    pub cell: String,
    /// The nodes that hold its chain.
    pub from: [String; 3],
    /// The nodes that the plant file names.
    pub to: [String; 3],
}

/// Why a plant file would start a second chain.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RosterError {
    #[error(
        "cell {cell} has its chain on {}, but the plant file has no node {missing}; to replace a \
         machine, give the new one its name, and to move the cell, keep the old [[node]] sections \
         until `qgate move` has finished",
        nodes.join(", ")
    )]
    MemberMissing { cell: String, nodes: [String; 3], missing: String },
    #[error(
        "the device at {address} belongs to cell {owner}, and giving it to cell {claimant} could \
         let two chains write to it; first remove it from {owner}, run `qgate init` and reload \
         every node, and then add it to {claimant}"
    )]
    DeviceTaken { address: Address, owner: String, claimant: String },
}

pub(super) const FILE: &str = "roster";
const FORMAT: u16 = 1;
const HEADING: &str = "# Where each cell's chain is. qgate keeps this file; don't edit it.\n";

impl Roster {
    /// Reads the roster in a key folder or a data folder. Older releases wrote none.
    pub fn load(folder: &Path) -> Result<Option<Self>, KeyError> {
        let path = folder.join(FILE);
        let bytes = if_present(fs::read(&path)).map_err(KeyError::io(&path))?;
        let parse = |bytes: Vec<u8>| {
            let roster = toml::from_str::<Self>(&crate::text::decode(&bytes)).ok();
            roster.filter(|roster| roster.format == FORMAT).ok_or(KeyError::Damaged(path))
        };
        bytes.map(parse).transpose()
    }

    /// What the key folder and `node`'s data folder know together.
    pub fn for_node(plant: &Plant, node: &str, data: &Path) -> Result<Self, KeyError> {
        let id = PlantId::load(plant)?.to_string();
        let load =
            |folder| Self::load(folder).map(|found| found.filter(|roster| roster.plant == id));
        match (load(data)?, load(&plant.keys)?) {
            (Some(own), Some(shared)) => Ok(own.merge(shared)),
            (Some(roster), None) | (None, Some(roster)) => Ok(roster),
            (None, None) if node::was_added(plant, node)? => {
                Err(KeyError::Missing(plant.keys.join(FILE)))
            }
            (None, None) => Ok(Self::default()),
        }
    }

    /// Replaces the roster in a node's data folder.
    pub fn save_in(&self, folder: &Path, plant: PlantId) -> Result<(), KeyError> {
        let stamped = Self { format: FORMAT, plant: plant.to_string(), ..self.clone() };
        if Self::load(folder).is_ok_and(|stored| stored.as_ref() == Some(&stamped)) {
            return Ok(());
        }
        let path = folder.join(FILE);
        let text = toml::to_string(&stamped).expect("a roster is TOML values");
        let fill = |file: &mut fs::File| {
            write!(file, "{HEADING}{text}")?;
            file.set_permissions(Permissions::from_mode(PUBLIC))
        };
        durable::replace(&path, PUBLIC, fill).map(drop).map_err(KeyError::io(&path))
    }

    /// Replaces the roster in the key folder, and says whether that changed it.
    pub fn publish(mut self, plant: &Plant) -> Result<bool, KeyError> {
        if Self::load(&plant.keys)?.as_ref() == Some(&self) {
            return Ok(false);
        }
        self.revision += 1;
        self.save_in(&plant.keys, PlantId::load(plant)?).map(|()| true)
    }

    /// The nodes that hold a cell's chain, if the cell is known.
    pub fn members(&self, cell: &str) -> Option<&[String; 3]> {
        self.cells.get(cell).map(|placement| &placement.nodes)
    }

    /// Where a cell's chain is and has been, if the cell is known.
    pub fn placement(&self, cell: &str) -> Option<&Placement> {
        self.cells.get(cell)
    }

    /// Takes in what a cell's chain says of its nodes.
    pub fn note_placement(&mut self, cell: &str, placement: Placement) {
        let known = self.cells.entry(cell.to_owned()).or_insert_with(|| placement.clone());
        known.merge(placement);
    }

    /// Forgets a cell that runs nowhere, so that its name and devices are free again.
    pub fn forget(&mut self, cell: &str) {
        self.cells.remove(cell);
        let devices = self.devices.iter_mut().filter(|device| device.cell == cell);
        devices.for_each(|device| device.removed = true);
    }

    /// Every address that `node`'s peer port has had, oldest first.
    pub fn addresses_of(&self, node: &str) -> &[Address] {
        self.nodes.get(node).map_or(&[], Vec::as_slice)
    }

    /// Takes in what is new in `plant`, and puts each of its cells on the nodes that hold the
    /// chain. A `node` is refused only for the cells that it has a part in.
    pub fn admit(
        &mut self,
        plant: &mut Plant,
        node: Option<&str>,
    ) -> Result<Admitted, RosterError> {
        let moves = self.place_cells(plant, node)?;
        let passed_on = self.assign_devices(plant, node)?;
        for node in &plant.nodes {
            let known = self.nodes.entry(node.name.clone()).or_default();
            let address = node.address(node.peer_port).canonical();
            known.retain(|earlier| *earlier != address);
            known.push(address);
        }
        Ok(Admitted { moves, passed_on })
    }

    /// The part of [`admit`](Self::admit) that puts cells on their nodes.
    pub fn place_cells(
        &mut self,
        plant: &mut Plant,
        node: Option<&str>,
    ) -> Result<Vec<PendingMove>, RosterError> {
        let listed: HashSet<_> = plant.nodes.iter().map(|node| &node.name).collect();
        let mut moves = Vec::new();
        for cell in &mut plant.cells {
            let first = || Placement::new(cell.nodes.clone(), 0);
            let nodes = self.cells.entry(cell.name.clone()).or_insert_with(first).nodes.clone();
            if nodes.iter().all(|member| cell.nodes.contains(member)) {
                continue;
            }
            let Some(missing) = nodes.iter().find(|member| !listed.contains(member)).cloned()
            else {
                let to = std::mem::replace(&mut cell.nodes, nodes.clone());
                moves.push(PendingMove { cell: cell.name.clone(), from: nodes, to });
                continue;
            };
            if concerns(node, &nodes) || concerns(node, &cell.nodes) {
                return Err(RosterError::MemberMissing { cell: cell.name.clone(), nodes, missing });
            }
        }
        Ok(moves)
    }

    fn assign_devices(
        &mut self,
        plant: &Plant,
        node: Option<&str>,
    ) -> Result<Vec<Device>, RosterError> {
        let mut known = HashMap::<_, Vec<_>>::new();
        self.devices
            .iter()
            .for_each(|device| known.entry(&device.address).or_default().push(device));
        let has_part = |cell| self.members(cell).is_some_and(|nodes| concerns(node, nodes));
        let (mut devices, mut passed_on) = (Vec::new(), Vec::new());
        for (_, cell, controller) in plant.controllers() {
            let (address, claimant) = (controller.address.canonical(), cell.name.clone());
            let earlier = known.get(&address).map_or(&[][..], Vec::as_slice);
            let has_it = earlier.iter().any(|device| device.cell == claimant && !device.removed);
            for &other in earlier.iter().filter(|other| !has_it && other.cell != cell.name) {
                if other.removed {
                    passed_on.push(other.clone());
                } else if has_part(&other.cell) || has_part(&cell.name) {
                    let owner = other.cell.clone();
                    return Err(RosterError::DeviceTaken { address, owner, claimant });
                }
            }
            let name = controller.name.clone();
            devices.push(Device { address, cell: claimant, name, removed: false });
        }
        let in_use: HashSet<_> = devices.iter().map(|device| device.address.clone()).collect();
        let gone = self.devices.iter().filter(|device| !in_use.contains(&device.address));
        devices.extend(gone.map(|device| Device { removed: true, ..device.clone() }));
        self.devices = devices;
        Ok(passed_on)
    }

    /// Adds what the key folder's roster knows better than this one, which is a node's own.
    fn merge(mut self, shared: Self) -> Self {
        for (cell, placement) in shared.cells {
            self.note_placement(&cell, placement);
        }
        // The node may have missed a plant file, as one does that was switched off.
        if shared.revision > self.revision {
            (self.revision, self.nodes, self.devices) =
                (shared.revision, shared.nodes, shared.devices);
        }
        self
    }
}

fn concerns(node: Option<&str>, members: &[String; 3]) -> bool {
    node.is_none_or(|node| members.iter().any(|member| member == node))
}

impl fmt::Display for PendingMove {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cell, from, to) = (&self.cell, self.from.join(", "), self.to.join(", "));
        write!(
            f,
            "cell {cell} stays on {from}, which hold its chain; to move it to {to}, start those \
             nodes and run `qgate move PLANT --cell {cell}`"
        )
    }
}

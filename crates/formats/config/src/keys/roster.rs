//! The roster: which nodes hold each cell's chain, and which cell guards each device.
//!
//! The plant file says where a cell should be, and the roster says where it is. So an edit of the
//! file can't start a second chain. `qgate init` keeps a roster in the key folder, and each node
//! keeps one in its data folder.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::Permissions;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fmt, fs};

use qgate_durable as durable;
use serde::{Deserialize, Serialize};

use super::births::Doubts;
use super::{Folder, KeyError, Marks, PUBLIC, Placement, PlantId, node};
use crate::revision::Revision;
use crate::{Address, Cell, Plant};

/// What is known of a plant beyond its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Roster {
    format: u16,
    plant: String,
    /// Rises with each change to the key folder's roster.
    pub(super) revision: u64,
    /// The cells that are known to have a chain, so that empty disks mean a loss.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) started: BTreeSet<String>,
    /// The cells that are known to have none, once their doubts are settled.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) new: BTreeMap<String, Doubts>,
    /// When each cell was last forgotten, in seconds of Unix time. That outdates all that other
    /// rosters say of it, unless they know that it had run.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) forgotten: BTreeMap<String, u64>,
    /// When the plant file no longer had two nodes of a removed cell, in seconds of Unix time.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    retired: BTreeMap<String, u64>,
    /// The cells that left the plant file together with their nodes, which may still run them.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    abandoned: BTreeSet<String>,
    /// Each cell's last hall, whose readers keep it when it's removed. Empty text stands for none.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    halls: BTreeMap<String, String>,
    /// Every address that each node's peer port has had.
    nodes: BTreeMap<String, Vec<Address>>,
    /// Every cell that the plant has had, since a removed cell's chain stays on its disks.
    pub(super) cells: BTreeMap<String, Placement>,
    devices: Vec<Device>,
}

/// A device as a controller of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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

/// Why a plant file can't be run with the cells where they are.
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
         let two chains write to it; first remove it from {owner}, apply that to every \
         node, and then add it to {claimant}"
    )]
    DeviceTaken { address: Address, owner: String, claimant: String },
    #[error(
        "a cell keeps its ports on its old nodes until `qgate move` has moved it, and meanwhile {0}"
    )]
    Clash(String),
    #[error("cell {0} has run, so it can't be forgotten; `qgate move` takes it to other nodes")]
    HasRun(String),
    #[error(
        "cell {name} differs only in case from {known}, which the plant has had; spell it as before, \
         so that it keeps its one chain"
    )]
    OtherCase { name: String, known: String },
    #[error("the roster has no cell named {0:?}")]
    UnknownCell(String),
    #[error(transparent)]
    Key(#[from] KeyError),
}

pub(super) const FILE: &str = "roster";
const FORMAT: u16 = 1;
const HEADING: &str = "# Where each cell's chain is. qgate keeps this file; don't edit it.\n";

impl Roster {
    /// Reads the roster in a key folder or a data folder. Older releases wrote none.
    pub fn load(folder: &Path) -> Result<Option<Self>, KeyError> {
        let path = folder.join(FILE);
        let parse = |bytes: &[u8]| Self::from_text(&crate::text::decode(bytes));
        durable::read_either(&path, parse).map_err(KeyError::io(&path))
    }

    /// What `node`'s data folder, its marks and the key folder know together.
    pub fn for_node(plant: &Plant, node: &str, data: &Path) -> Result<Self, KeyError> {
        let id = PlantId::load(plant)?;
        let is_ours = |roster: &Self| roster.plant == id.to_string();
        let load = |folder| Self::load(folder).map(|found| found.filter(is_ours));
        let (own, shared) = (load(data)?, load(&plant.keys)?);
        if own.is_none() && shared.is_none() && node::was_added(plant, node)? {
            return Err(KeyError::Missing(plant.keys.join(FILE)));
        }
        let all = [own, Some(Marks::of(plant, id, node).load()), shared].into_iter().flatten();
        let mut roster = all.reduce(Self::merge).unwrap_or_default();
        // Whatever this node could tell others has just been merged.
        roster.hear(node, &Self::default());
        Ok(roster)
    }

    /// Reads what [`to_text`](Self::to_text) wrote.
    pub fn from_text(text: &str) -> Option<Self> {
        thread_local! {
            /// A change of revision reads one text several times, and a large plant's is long.
            static LAST: RefCell<(String, Option<Roster>)> = RefCell::default();
        }
        LAST.with_borrow_mut(|last| {
            if last.0 != text {
                let roster = toml::from_str::<Self>(text).ok().filter(|it| it.format == FORMAT);
                *last = (text.to_owned(), roster);
            }
            last.1.clone()
        })
    }

    /// The one that a revision holds.
    pub fn of_revision(revision: &Revision) -> Option<Self> {
        Self::from_text(&revision.key_file(FILE))
    }

    /// The roster as its file has it.
    pub fn to_text(&self, plant: PlantId) -> String {
        let stamped = Self { format: FORMAT, plant: plant.to_string(), ..self.clone() };
        format!("{HEADING}{}", toml::to_string(&stamped).expect("a roster is TOML values"))
    }

    /// Replaces the roster in a node's data folder, and its spare.
    pub fn keep_in(&self, data: &Path, plant: PlantId) -> Result<(), KeyError> {
        let (path, text) = (data.join(FILE), self.to_text(plant));
        durable::keep_twice(&path, PUBLIC, text.as_bytes(), publish).map_err(KeyError::io(&path))
    }

    /// Replaces the roster in a key folder.
    pub fn save_in(&self, folder: &Path, plant: PlantId) -> Result<(), KeyError> {
        let (path, text) = (folder.join(FILE), self.to_text(plant));
        if fs::read(&path).is_ok_and(|stored| stored == text.as_bytes()) {
            return Ok(());
        }
        let fill = |file: &mut fs::File| {
            file.write_all(text.as_bytes())?;
            publish(file)
        };
        durable::replace(&path, PUBLIC, fill).map(drop).map_err(KeyError::io(&path))
    }

    /// Changes the roster in the key folder under its lock, and says whether it now differs.
    pub fn update(
        plant: &Plant,
        change: impl FnOnce(&mut Self) -> Result<(), RosterError>,
    ) -> Result<bool, RosterError> {
        let _lock = Folder::lock(plant)?;
        let stored = Self::load(&plant.keys)?;
        let mut roster = stored.clone().unwrap_or_default();
        change(&mut roster)?;
        if stored.as_ref() == Some(&roster) {
            return Ok(false);
        }
        roster.revision += 1;
        roster.save_in(&plant.keys, PlantId::load(plant)?)?;
        Ok(true)
    }

    /// Equal for equal rosters in one build of the program.
    pub fn digest(&self) -> String {
        format!("{:016x}", BuildHasherDefault::<DefaultHasher>::new().hash_one(self))
    }

    /// Every cell that the plant has had, with its place.
    pub fn cells(&self) -> impl Iterator<Item = (&str, &Placement)> {
        self.cells.iter().map(|(cell, placement)| (&**cell, placement))
    }

    /// The cells that `plant` no longer lists, without controllers and on their last nodes. It may
    /// no longer list those either.
    pub fn removed_cells(&self, plant: &Plant) -> Vec<Cell> {
        let listed: HashSet<_> = plant.cells.iter().map(|cell| &*cell.name).collect();
        let removed = self.cells().filter(|(name, _)| !listed.contains(name));
        let cell = |(name, placement): (&str, &Placement)| Cell {
            name: name.to_owned(),
            nodes: placement.nodes.clone(),
            hall: self.halls.get(name).filter(|it| !it.is_empty()).cloned(),
            ..Cell::default()
        };
        removed.map(cell).collect()
    }

    /// The removed cells that may have been in any hall, since 0.5.0 didn't note it.
    pub fn cells_of_unknown_hall(&self, plant: &Plant) -> impl Iterator<Item = String> {
        let removed = self.removed_cells(plant).into_iter().map(|it| it.name);
        removed.filter(|it| !self.halls.contains_key(it))
    }

    /// When a cell was last [forgotten](Self::forget), if ever.
    pub fn forgotten_at(&self, cell: &str) -> Option<u64> {
        self.forgotten.get(cell).copied()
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

    /// Forgets a cell that has never run, so that its name and devices are free again.
    pub fn forget(&mut self, cell: &str) -> Result<(), RosterError> {
        if self.members(cell).is_none() {
            return Err(RosterError::UnknownCell(cell.to_owned()));
        } else if self.has_run(cell) {
            return Err(RosterError::HasRun(cell.to_owned()));
        }
        // A count would start again in a key folder whose roster was made afresh.
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let time = now.max(self.forgotten_at(cell).unwrap_or(0) + 1);
        self.forgotten.insert(cell.to_owned(), time);
        self.cells.remove(cell);
        self.release_devices(cell);
        Ok(())
    }

    pub(super) fn release_devices(&mut self, cell: &str) {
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
        if !moves.is_empty() {
            plant.check_placement(node)?;
        }
        if node.is_none() {
            self.note_retired(plant);
            self.drop_doubts_of_unlisted_nodes(plant);
        }
        let hall = |it: &Cell| (it.name.clone(), it.hall.clone().unwrap_or_default());
        self.halls.extend(plant.cells.iter().map(hall));
        let passed_on = self.assign_devices(plant, node)?;
        for node in &plant.nodes {
            let known = self.nodes.entry(node.name.clone()).or_default();
            let address = node.address(node.peer_port).canonical();
            known.retain(|earlier| *earlier != address);
            known.push(address);
        }
        Ok(Admitted { moves, passed_on })
    }

    /// Whether it has admitted `plant`, apart from the halls, which 0.5.0 didn't note.
    pub(super) fn has_admitted(&self, plant: &Plant) -> bool {
        let mut after = self.clone();
        after.admit(&mut plant.clone(), None).is_ok()
            && *self == Self { halls: self.halls.clone(), ..after }
    }

    /// A time after which a removed cell took no write, if its nodes have been retired.
    pub fn retired_at(&self, cell: &str) -> Option<u64> {
        self.retired.get(cell).copied()
    }

    fn note_retired(&mut self, plant: &Plant) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + 1;
        let has_left = |cell: &Cell| cell.nodes.iter().filter_map(|it| plant.node(it)).count() < 2;
        // Nodes that leave in the same edit as their cell are never told to stop it.
        let is_untold = |cell: &Cell| {
            self.abandoned.contains(&cell.name)
                || self.devices.iter().any(|device| device.cell == cell.name && !device.removed)
        };
        let (abandoned, retired): (Vec<_>, Vec<_>) =
            self.removed_cells(plant).into_iter().filter(has_left).partition(is_untold);
        self.abandoned = abandoned.into_iter().map(|cell| cell.name).collect();
        let dated = |cell: Cell| (cell.name.clone(), self.retired_at(&cell.name).unwrap_or(now));
        self.retired = retired.into_iter().map(dated).collect();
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
            if self.placement(&cell.name).is_none() {
                let alike = self.cells.keys().find(|known| known.eq_ignore_ascii_case(&cell.name));
                if let Some(known) = alike.filter(|_| concerns(node, &cell.nodes)).cloned() {
                    return Err(RosterError::OtherCase { name: cell.name.clone(), known });
                } else if !self.has_run(&cell.name) {
                    self.new.entry(cell.name.clone()).or_default();
                }
            }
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

    /// Takes in a node's roster, as the key folder's, which may come from a backup or be one of
    /// several copies.
    pub fn learn_from(&mut self, node: Self) {
        let own = std::mem::take(self);
        *self = if node.revision > own.revision {
            Self { format: own.format, plant: own.plant.clone(), ..node.merge(own) }
        } else {
            own.merge(node)
        };
    }

    /// Adds what `shared` knows better than this roster, which wins where they tie.
    pub(super) fn merge(mut self, shared: Self) -> Self {
        for cell in BTreeSet::from_iter(shared.cells.keys().chain(shared.forgotten.keys())) {
            self.merge_cell(&shared, cell);
        }
        let is_news =
            |cell: &String| shared.revision > self.revision || !self.halls.contains_key(cell);
        let halls = Vec::from_iter(shared.halls.into_iter().filter(|it| is_news(&it.0)));
        self.halls.extend(halls);
        // The node may have missed a plant file, as one does that was switched off.
        if shared.revision > self.revision {
            (self.revision, self.nodes, self.devices) =
                (shared.revision, shared.nodes, shared.devices);
            (self.retired, self.abandoned) = (shared.retired, shared.abandoned);
        }
        self
    }
}

fn publish(file: &fs::File) -> std::io::Result<()> {
    file.set_permissions(Permissions::from_mode(PUBLIC))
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

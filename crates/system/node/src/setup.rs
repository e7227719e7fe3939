//! The plant file and keys that a node runs on.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use qgate_admin::NodeKeys;
use qgate_cell::{CellId, Past, Timing};
use qgate_config::keys::{
    AccessKeys, Consents, Credentials, KnownKeys, Marks, PendingMove, Roster,
};
use qgate_config::revision::{Revision, RevisionError, RevisionId, Shelf};
use qgate_config::{
    Cell, Edition, Fingerprint, Honoured, Node, NodeSecret, Part, Plant, PublicKeys, Rules,
    StationTls, StationTrust, Tls,
};

use crate::confirmed_level::ConfirmedLevel;
use crate::history::Signer;
use crate::{Error, Options, revisions, roster};

/// One reading of the plant file and the key folder, or of a revision. A reload replaces it whole.
#[derive(Clone)]
pub(crate) struct Setup {
    /// This node's name.
    pub(crate) name: String,
    /// Each of its cells is on the nodes that hold the chain, whichever the file names. A cell that
    /// has left the file stays here without controllers, so that its last writes get their outcomes
    /// and signatures, and a new disk gets its chain.
    pub(crate) plant: Arc<Plant>,
    /// The same, without the cells that have left the file.
    served: Arc<Plant>,
    /// The plant as its file has it, but for the settings that await a restart.
    pub(crate) file: Arc<Plant>,
    /// The same with those too, and with its list of tags.
    pub(crate) rules: Arc<Rules>,
    pub(crate) roster: Roster,
    pub(crate) consents: Consents,
    /// A node that leaves its marks in the administrator's own key folder needs none.
    needs_consent: bool,
    /// Whether an old bundle has left the shared token on this machine. The node may not read it.
    pub(crate) has_read_token: bool,
    /// The cells that this node has left in order to be replaced, and when. `plant` lacks them.
    pub(crate) left: BTreeMap<String, Instant>,
    /// The cells that the file wants on other nodes.
    pub(crate) moves: Vec<PendingMove>,
    /// The cells that the key folder has forgotten or is in doubt of, whatever this node knows.
    pub(crate) contested: BTreeSet<String>,
    /// Those of them of which a node that the file names in this one's place has given its account.
    settled: BTreeSet<String>,
    /// What peers compare: the revision's hash, or without one the plant file's fingerprint.
    pub(crate) fingerprint: Fingerprint,
    /// Set when a peer names another than this, or than before. All of a node's setups share it.
    pub(crate) has_heard_other: Arc<AtomicBool>,
    /// They share this too.
    pub(crate) confirmed_level: Arc<ConfirmedLevel>,
    pub(crate) revision: Option<Arc<Revision>>,
    /// A later one that the node can't run. Its keys, tokens and certificates hold all the same.
    pub(crate) heeded: Option<Arc<Revision>>,
    /// A setting of the revision that takes effect only with a restart.
    pub(crate) awaits_restart: Option<&'static str>,
    pub(crate) edition: Edition,
    pub(crate) keys: PublicKeys,
    known_keys: KnownKeys,
    pub(crate) secret: NodeSecret,
    pub(crate) signer: Arc<Signer>,
    pub(crate) tls: Tls,
    pub(crate) station_tls: Option<Arc<StationTls>>,
    pub(crate) access: AccessKeys,
}

/// The newest [`Setup`], for the threads beside the event loop.
#[derive(Clone)]
pub(crate) struct SharedSetup(Arc<ArcSwap<Setup>>);

impl Setup {
    pub(crate) fn load(options: &Options) -> Result<Self, Error> {
        let loaded = Plant::load(&options.plant);
        let given =
            loaded.as_ref().map_or_else(|_| revisions::key_folder_of(&options.plant), Plant::clone);
        revisions::mend_newest(&given, options);
        let revision = match (revisions::at_start(&given, &options.data), loaded) {
            (Ok(None) | Err(_), Err(mistake)) => return Err(mistake.into()),
            (revision, _) => revision?,
        };
        let id = revision.as_ref().map(Revision::id);
        let setup = Self::new(options, given, revision.map(Arc::new), None);
        let setup = setup.map_err(|error| match (error, id) {
            (Error::Keys(cause), Some(id)) if cause.is_of_old_files() => {
                Error::Behind { id, cause }
            }
            (error, _) => error,
        })?;
        let is_later = |it: &Revision| {
            it.plant_id() == setup.keys.plant_id() && id.is_none_or(|own| it.follows(&own))
        };
        let heeded = Shelf::of(&options.data).heeded().map_err(Error::RevocationsLost)?;
        let Some(later) = heeded.filter(is_later) else { return Ok(setup) };
        Ok(setup.clone().heeding(Arc::new(later)).unwrap_or_else(|error| {
            tracing::error!("can't take up the revocations of a refused revision: {error}");
            setup
        }))
    }

    /// What this running node would change over to, given that plant file or that revision.
    pub(crate) fn successor(
        &self,
        options: &Options,
        given: Plant,
        revision: Option<Arc<Revision>>,
    ) -> Result<Self, Error> {
        let new = Self::new(options, given, revision, Some(self))?;
        // A revision may also revoke something, which mustn't wait for a restart.
        if let (Some(setting), None) = (new.awaits_restart, &new.revision) {
            return Err(Error::NeedsRestart(setting));
        } else if self.keys.plant_id() != new.keys.plant_id() {
            return Err(Error::OtherPlant);
        }
        match (self.heeded.clone(), new.revision.clone()) {
            (Some(heeded), own) if own.as_ref().is_none_or(|it| heeded.follows(&it.id())) => {
                new.heeding(heeded)
            }
            (Some(heeded), Some(rival)) if !rival.covers(&heeded.id()) => {
                self.clone().heeding(rival).map(|_revives_nothing| new)
            }
            _ => Ok(new),
        }
    }

    /// The same, but it admits the nodes, tokens and certificates of a `later` revision. This fails
    /// if that would bring back any that the node knows to have ended.
    pub(crate) fn heeding(mut self, later: Arc<Revision>) -> Result<Self, Error> {
        let (plant, credentials) = (later.plant()?, Credentials::of(&later));
        let access = AccessKeys::of_revision(&later).ok_or(RevisionError::Damaged)?;
        self.known_now().and(&credentials, &access)?;
        self.keys.learn_keys(&later)?;
        self.tls = self.tls.with_keys(&self.name, &plant, &credentials);
        let trusts = self.station_tls.take().zip(StationTrust::of_revision(&later, &plant)?);
        if let Some((old, new)) = trusts {
            new.check_follows(&old.trust)?;
            self.station_tls = Some(old.trusting(new).into());
        }
        Ok(Self { heeded: Some(later), access, ..self })
    }

    /// With a `revision`, the `given` plant only says where this machine's secrets are.
    fn new(
        options: &Options,
        given: Plant,
        revision: Option<Arc<Revision>>,
        running: Option<&Self>,
    ) -> Result<Self, Error> {
        let name = options.node.clone();
        let mut plant = match &revision {
            Some(revision) => Shelf::of(&options.data).unpack(revision, &given)?,
            None => given,
        };
        let node = plant.node(&name).ok_or_else(|| Error::UnknownNode(name.clone()))?;
        let keys = PublicKeys::load(&plant)?;
        let NodeKeys { tls, secret, access, .. } = NodeKeys::load(&plant, &name)?;
        let self_made = || {
            qgate_admin::web_certificate(node, &secret).map(|it| it.0).map_err(|it| it.to_string())
        };
        let trust = match revision {
            Some(_) => StationTrust::load_signed(&plant)?,
            None => StationTrust::load(&plant)?,
        };
        // One that the node heeds may be later than this, and `successor` then adds its revocations.
        let is_covered = |heeded: &Arc<Revision>| revision.iter().any(|it| it.covers(&heeded.id()));
        let earlier = running.filter(|it| it.heeded.iter().all(is_covered));
        if let Some((new, old)) = trust.as_ref().zip(earlier.and_then(|it| it.station_tls.as_ref()))
        {
            new.check_follows(&old.trust)?;
        }
        let station_tls = trust
            .map(|it| StationTls::load(&plant, &name, it, self_made).map(Arc::new))
            .transpose()?;
        let known_keys = KnownKeys::admit(&options.data, &keys, &access)?;
        let mut edition = Edition::new(&plant, &keys, Some(&access));
        let included = plant.include.iter().map(|name| options.plant.with_file_name(name));
        edition.plant = Part::new(edition.plant.digest, included.chain([options.plant.clone()]));
        revision.iter().for_each(|it| edition.set_written(it.heading().time));
        let fingerprint =
            revision.as_ref().map_or_else(|| plant.fingerprint(), |it| Fingerprint(it.id().hash));
        let written = Arc::new(plant.clone());
        let awaits_restart = running.and_then(|running| running.keep_fixed_settings(&mut plant));
        let file = awaits_restart.map_or_else(|| written.clone(), |_| Arc::new(plant.clone()));
        let rules = Rules::load(written);
        let rules =
            rules.map_err(|it| if revision.is_some() { it } else { it.in_file(&options.plant) })?;
        if revision.is_none() {
            rules.check_understood()?;
        }
        let mut roster = Roster::for_node(&plant, &name, &options.data)?;
        roster.admit(&mut plant, Some(&name))?;
        // A change that adds no device must get through even so, since it may revoke something.
        let guarded = running.iter().flat_map(|it| it.file.cells_of(&name));
        let guarded =
            HashSet::<_>::from_iter(guarded.flat_map(|it| &it.controllers).map(|it| &it.address));
        let controllers =
            plant.cells_of(&name).chain(file.cells_of(&name)).flat_map(|it| &it.controllers);
        qgate_address::check_forwarding(
            &plant,
            &name,
            controllers.filter(|it| !guarded.contains(&it.address)),
        )
        .inspect_err(|_| {
            if running.is_none() {
                _ = qgate_address::block_forwarding(&plant, &name, &options.data);
            }
        })?;
        roster::check_signers(&plant, &name, &options.data)?;
        if roster::is_restored(&options.data)? {
            plant.cells_of(&name).for_each(|cell| roster.note_run(&cell.name));
        }
        let given = Roster::load(&plant.keys)?.unwrap_or_default();
        let is_contested = |cell: &String| {
            given.forgotten_at(cell) > roster.forgotten_at(cell) || !given.awaited(cell).is_empty()
        };
        let contested: BTreeSet<_> =
            plant.cells_of(&name).map(|it| it.name.clone()).filter(is_contested).collect();
        let needs_consent = needs_consent(&plant, &keys, &name);
        let has_read_token = qgate_config::keys::has_stray_token(&plant);
        let (plant, served, moves) = (file.clone(), file.clone(), Vec::new());
        Self {
            name,
            fingerprint,
            has_heard_other: running.map(|it| it.has_heard_other.clone()).unwrap_or_default(),
            confirmed_level: confirmed_level(options, running)?,
            revision,
            heeded: None,
            awaits_restart,
            edition,
            plant,
            served,
            file,
            rules: Arc::new(rules),
            roster,
            consents: Consents::load(&options.data, keys.plant_id())?,
            needs_consent,
            has_read_token,
            left: BTreeMap::new(),
            moves,
            settled: running.map(|it| &it.settled & &contested).unwrap_or_default(),
            contested,
            keys,
            known_keys,
            signer: Arc::new(Signer::new(&secret)),
            secret,
            tls,
            station_tls,
            access,
        }
        .placed()
    }

    /// Saves what the node must not forget, whichever files it is given next.
    pub(crate) fn save_in(&self, data: &Path) -> Result<(), Error> {
        // This comes first, since the node would refuse any older one beside the rest.
        self.revision.iter().try_for_each(|revision| Shelf::of(data).keep(revision))?;
        if let Some(Err(error)) = self.revision_id().map(|it| Shelf::of(data).drop_overtaken(it)) {
            tracing::warn!("can't tidy the revisions: {error}");
        }
        let marks = Marks::of(&self.file, self.keys.plant_id(), &self.name);
        // A key folder that can't be written to is no reason to stop the plant.
        if let Err(error) = marks.add(&self.roster) {
            tracing::warn!(
                "can't add to {}, so this node would forget with its data folder which cells have \
                 run: {error}",
                marks.path.display()
            );
        }
        self.known_keys.save_in(data)?;
        Ok(self.roster.keep_in(data, self.keys.plant_id())?)
    }

    /// Puts the cells where a changed `roster` and `left` say that they are.
    pub(crate) fn placed(mut self) -> Result<Self, Error> {
        let mut plant = (*self.file).clone();
        self.moves = self.roster.place_cells(&mut plant, Some(&self.name))?;
        self.left
            .retain(|cell, _| self.roster.placement(cell).is_some_and(|it| it.has(&self.name)));
        let given_away = BTreeSet::from_iter(self.given_away().map(|it| &it.cell));
        plant
            .cells
            .retain(|it| !self.left.contains_key(&it.name) && !given_away.contains(&it.name));
        let served = Arc::new(plant.clone());
        let has_quorum =
            |cell: &Cell| cell.nodes.iter().filter_map(|node| self.file.node(node)).count() > 1;
        plant.cells.extend(self.roster.removed_cells(&self.file).into_iter().filter(has_quorum));
        Ok(Self { plant: Arc::new(plant), served, ..self })
    }

    /// The same, without those of this node's cells that aren't among `cells`.
    pub(crate) fn with_only(&self, cells: &HashSet<CellId>) -> Self {
        let is_kept = |it: &Cell| !it.has_node(&self.name) || cells.contains(&CellId::of(&it.name));
        let [plant, served] = [&self.plant, &self.served].map(|plant| {
            let mut plant = Plant::clone(plant);
            plant.cells.retain(is_kept);
            Arc::new(plant)
        });
        Self { plant, served, ..self.clone() }
    }

    /// The plant without its removed cells.
    pub(crate) fn served(&self) -> &Arc<Plant> {
        &self.served
    }

    /// Whether one of the cells of [`Self::plant`] has left the file.
    pub(crate) fn is_removed(&self, cell: &str) -> bool {
        self.file.cell(cell).is_none()
    }

    /// What is on record of a cell outside its log.
    pub(crate) fn past_of(&self, cell: &str) -> Past {
        // A cell that was removed before it ran must not begin a chain now.
        if self.roster.has_run(cell) || self.is_removed(cell) {
            Past::HasRun
        } else if self.roster.is_new(cell) && !self.awaits_consent(cell) {
            Past::New
        } else {
            Past::Unknown
        }
    }

    /// Whether a cell seems to be new, and no administrator has said that it is.
    pub(crate) fn awaits_consent(&self, cell: &str) -> bool {
        self.needs_consent && self.roster.is_new(cell) && !self.consents.has(&self.roster, cell)
    }

    /// The moves that the file wants of this node's cells.
    pub(crate) fn own_moves(&self) -> impl Iterator<Item = &PendingMove> {
        self.moves.iter().filter(|it| it.from.contains(&self.name))
    }

    /// The cells that the key folder has planned anew on other nodes. [`Self::plant`] lacks them
    /// until one of those has said whether it has begun a chain.
    pub(crate) fn given_away(&self) -> impl Iterator<Item = &PendingMove> {
        let is_open = |cell| self.contested.contains(cell) && !self.settled.contains(cell);
        self.own_moves().filter(move |it| is_open(&it.cell))
    }

    /// Takes in another `node`'s roster. It may know that a pending move has been made.
    pub(crate) fn hear(&mut self, node: &str, theirs: &Roster) {
        let is_new = |it: &&PendingMove| {
            it.to.iter().any(|it| it == node) && it.from.iter().all(|it| it != node)
        };
        let settled = Vec::from_iter(self.given_away().filter(is_new).map(|it| it.cell.clone()));
        self.settled.extend(settled);
        self.roster.hear(node, theirs);
        for cell in Vec::from_iter(self.own_moves().map(|it| it.cell.clone())) {
            if let Some(placement) = theirs.placement(&cell).filter(|it| it.since > 0) {
                self.roster.note_placement(&cell, placement.clone());
            }
        }
    }

    /// The keys for the admin port. The key folder may have changed since these were admitted.
    pub(crate) fn node_keys(&self) -> NodeKeys {
        NodeKeys {
            tls: self.tls.clone(),
            secret: self.secret.clone(),
            access: self.access.clone(),
            revision: self.revision_id(),
        }
    }

    pub(crate) fn revision_id(&self) -> Option<RevisionId> {
        self.revision.as_ref().map(|revision| revision.id())
    }

    pub(crate) fn honoured(&self) -> Honoured {
        let trust = self.station_tls.as_ref().map(|it| &*it.trust);
        Honoured::new(&self.rules, &self.keys, &self.known_now(), self.access.named(), trust)
    }

    /// With the heeded keys. Those stay out of `known-keys`, or the node would refuse to start on its own revision.
    fn known_now(&self) -> KnownKeys {
        let heeded = self.heeded.as_deref().map(Credentials::of);
        let known = heeded.and_then(|it| self.known_keys.clone().and(&it, &self.access).ok());
        known.unwrap_or_else(|| self.known_keys.clone())
    }

    /// This node's cells.
    pub(crate) fn cell_ids(&self) -> HashSet<CellId> {
        self.plant.cells_of(&self.name).map(|cell| CellId::of(&cell.name)).collect()
    }

    /// This node's entry in the plant file.
    pub(crate) fn node(&self) -> &Node {
        self.plant.node(&self.name).expect("loading checked the name")
    }

    pub(crate) fn timing(&self) -> Timing {
        Timing::new(self.plant.deadline)
    }

    /// How long a peer may stay silent before another connection to it is tried.
    pub(crate) fn patience(&self) -> Duration {
        self.timing().redial_after()
    }

    /// Gives `new` this node's values of the settings that can't change while it runs, and names one
    /// that differed.
    fn keep_fixed_settings(&self, new: &mut Plant) -> Option<&'static str> {
        fn keep<T: Copy + PartialEq>(place: &mut T, value: T) -> bool {
            std::mem::replace(place, value) != value
        }
        let (plant, own) = (&self.plant, self.node());
        let node = new.nodes.iter_mut().find(|node| node.name == self.name)?;
        let changes = [
            ("deadline_ms", keep(&mut new.deadline, plant.deadline)),
            ("fence", keep(&mut new.fence, plant.fence)),
            (
                "this node's bind, peer_port or admin_port",
                keep(&mut node.bind, own.bind)
                    | keep(&mut node.peer_port, own.peer_port)
                    | keep(&mut node.admin_port, own.admin_port),
            ),
        ];
        changes.into_iter().find_map(|(setting, differed)| differed.then_some(setting))
    }
}

fn confirmed_level(
    options: &Options,
    running: Option<&Setup>,
) -> Result<Arc<ConfirmedLevel>, Error> {
    let load = || ConfirmedLevel::load(&options.data).map(Arc::new);
    running.map_or_else(load, |it| Ok(it.confirmed_level.clone()))
}

fn needs_consent(plant: &Plant, keys: &PublicKeys, node: &str) -> bool {
    let marks = Marks::of(plant, keys.plant_id(), node).path;
    !(qgate_config::keys::is_administrators(plant) && can_write(&marks))
}

fn can_write(file: &Path) -> bool {
    let place = if file.exists() { file } else { &file.with_file_name(".") };
    !file.is_dir() && rustix::fs::access(place, rustix::fs::Access::WRITE_OK).is_ok()
}

impl SharedSetup {
    pub(crate) fn new(setup: Arc<Setup>) -> Self {
        Self(Arc::new(ArcSwap::new(setup)))
    }

    pub(crate) fn current(&self) -> Arc<Setup> {
        self.0.load_full()
    }

    pub(crate) fn replace(&self, setup: Arc<Setup>) {
        self.0.store(setup);
    }
}

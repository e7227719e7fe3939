//! Which revision a node starts on, and what its cells make of one.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use qgate_cell::{CellId, CellRevision, DeviceId, Meaning, Now, RevisionRef, Rulebook, Verdict};
use qgate_chain::{Hash, WallTime, Write};
use qgate_config::revision::{Backing, Heading, Revision, RevisionError, RevisionId, Shelf};
use qgate_config::{
    Attempt, CellRules, Controller, Interlocks, Pedigrees, Plant, PlantId, Refusal, Rules,
};
use qgate_modbus::Access;

use crate::loops::Loops;
use crate::setup::Setup;
use crate::{Engine, Error, Options};

/// A plant file as one cell's engine sees it.
struct ForCell<Origin> {
    origin: Origin,
    rules: CellRules,
    trust: Arc<Pedigrees>,
    /// The place of each of the cell's controllers.
    places: BTreeMap<Meaning, usize>,
    open_ports: Vec<Meaning>,
    interlocks: BTreeMap<String, Interlocks>,
}

struct Signed {
    revision: Arc<Revision>,
    heading: Heading,
}

/// A plant with only the key folder of this `file`, which is all that a node with a revision needs
/// of it. No other line need make sense.
pub(crate) fn key_folder_of(file: &Path) -> Plant {
    Plant { keys: file.with_file_name("").join(Plant::keys_named_in(file)), ..Plant::default() }
}

/// Fetches the node's newest revision from a peer, if its file is damaged. The file's name has its hash.
pub(crate) fn mend_newest(given: &Plant, options: &Options) -> Option<()> {
    let shelf = Shelf::of(&options.data);
    let id = shelf.ids().ok()?.pop().filter(|&id| !matches!(shelf.get(id), Ok(Some(_))))?;
    let earlier = at_start(given, &options.data).ok()?;
    let plant = earlier.map_or(Ok(given.clone()), |it| shelf.unpack(&it, given)).ok()?;
    let client = qgate_admin::Client::of_node(&plant, &options.node).ok()?;
    let sound = plant.peers_of(&options.node).find_map(|it| client.revision(&it.name, id).ok())?;
    tracing::warn!("revision {id} was damaged, and has been fetched again");
    shelf.keep(&sound).ok()
}

/// The newest revision that the node has run, or a later one from the `given` plant's key folder.
pub(crate) fn at_start(given: &Plant, data: &Path) -> Result<Option<Revision>, Error> {
    let shelf = Shelf::of(data);
    let read = |id| {
        let read =
            shelf.get(id).inspect_err(|error| tracing::warn!("skipping a revision: {error}"));
        read.ok().flatten()
    };
    // The store says best what is wrong with another plant's folder.
    let is_ours = |it: &Revision| PlantId::load(given).is_ok_and(|id| id == it.plant_id());
    let Some(kept) = shelf.ids()?.into_iter().rev().find_map(read).filter(is_ours) else {
        return in_key_folder(given, None);
    };
    let later = in_key_folder(given, Some(&kept));
    let later = later.inspect_err(|error| tracing::warn!("ignoring the bundle: {error}"));
    Ok(later.unwrap_or_default().or(Some(kept)))
}

/// The revision that a bundle has brought, unless the one that the node `runs` is as new.
pub(crate) fn in_key_folder(
    given: &Plant,
    runs: Option<&Revision>,
) -> Result<Option<Revision>, Error> {
    let is_news = |it: &Revision| runs.is_none_or(|runs| !runs.covers(&it.id()));
    let Some(brought) = Revision::of_key_folder(given)?.filter(is_news) else { return Ok(None) };
    match runs {
        Some(runs) => {
            let steps = Shelf::of(&given.keys).steps_to(&brought)?;
            let backing = Backing::NoneAt(crate::clock::timestamp());
            brought.check_line(runs.plant_id(), Some(runs), &runs.tokens(), &steps, backing)?;
        }
        None if brought.plant_id() != PlantId::load(given)? => Err(RevisionError::Foreign)?,
        // Until it has a revision, a node trusts its key folder in everything.
        None => {}
    }
    Ok(Some(brought))
}

/// Tells the engine what `setup` says of `cell`. No request may come between this and the change of
/// the ports, since the leader must hear of a revision before any write that it has judged.
pub(crate) fn run(engine: &mut Engine, now: Now, setup: &Setup, cell: &str) {
    let (id, rules) = (CellId::of(cell), CellRules::new(setup.rules.clone(), cell));
    let trust =
        setup.station_tls.as_ref().map(|it| it.trust.pedigrees().clone()).unwrap_or_default();
    match &setup.revision {
        Some(revision) => engine.run_revision(now, id, signed(revision, rules, trust)),
        None => engine.run_files(now, id, Box::new(ForCell::new((), rules, trust))),
    }
    engine.review_addresses(now, id);
}

/// Gives each cell of `setup` a `revision` that the node doesn't run, with its `rules` and `trust`.
pub(crate) fn consult(
    loops: &Loops,
    setup: &Setup,
    revision: &Arc<Revision>,
    rules: &Arc<Rules>,
    trust: &Arc<Pedigrees>,
) {
    for cell in setup.plant.cells_of(&setup.name).map(|cell| &cell.name) {
        let (id, rules) = (CellId::of(cell), CellRules::new(rules.clone(), cell));
        let given = signed(revision, rules, trust.clone());
        loops.of(cell).with_engine(move |engine, now| {
            engine.consult_revision(now, id, given);
            engine.review_addresses(now, id);
        });
    }
}

pub(crate) fn device_id(controller: &Controller) -> DeviceId {
    DeviceId::new(&controller.address.canonical().to_string(), controller.port)
}

pub(crate) fn meanings(controller: &Controller) -> [[Meaning; 2]; 2] {
    let (device, tls_port) = (controller.address.canonical(), controller.tls_port.unwrap_or(0));
    let floating = controller.floating_address.map_or("none".into(), |it| it.to_string());
    let floating_port = controller.floating_port.map_or(0, u16::from);
    [("own", controller.port), (&floating, floating_port)].map(|(host, port)| {
        [("tcp", port), ("tls", tls_port)].map(|(kind, port)| {
            Hash::ZERO.link(format!("{kind} {host} {port} {device}").as_bytes()).tag()
        })
    })
}

fn signed(
    revision: &Arc<Revision>,
    rules: CellRules,
    trust: Arc<Pedigrees>,
) -> Box<dyn CellRevision> {
    let origin = Signed { revision: revision.clone(), heading: revision.heading() };
    Box::new(ForCell::new(origin, rules, trust))
}

impl<Origin> ForCell<Origin> {
    fn controller(&self, meaning: Meaning) -> Option<&Controller> {
        Some(&self.rules.controllers()[*self.places.get(&meaning)?])
    }

    fn new(origin: Origin, rules: CellRules, trust: Arc<Pedigrees>) -> Self {
        let places =
            rules.controllers().iter().zip(0..).flat_map(|(it, place)| {
                meanings(it).into_iter().flatten().map(move |it| (it, place))
            });
        let places = places.collect();
        let open_ports = rules.controllers().iter().flat_map(Controller::meanings);
        let open_ports = open_ports.map(|it| Hash::ZERO.link(format!("{it:?}").as_bytes()).tag());
        let all = rules.controllers();
        let interlocks =
            all.iter().filter_map(|it| Some((it.name.clone(), Interlocks::of(it, all)?))).collect();
        Self { origin, open_ports: open_ports.collect(), interlocks, rules, trust, places }
    }
}

impl CellRevision for ForCell<Signed> {
    fn record(&self, time: WallTime) -> qgate_chain::Revision<'_> {
        let Heading { id, by: person, reason, .. } = &self.origin.heading;
        let (hash, parent) = (Hash(id.hash), Hash(self.origin.revision.parent()));
        qgate_chain::Revision { time, number: id.number, hash, parent, person, reason }
    }

    fn follows(&self, RevisionRef { number, hash }: RevisionRef) -> bool {
        self.origin.revision.follows(&RevisionId { number, hash: hash.0 })
    }
}

impl<Origin: Send> Rulebook for ForCell<Origin> {
    fn admits(&self, pedigree: &[u8]) -> bool {
        self.trust.admit(pedigree)
    }

    fn controllers(&self) -> usize {
        self.rules.controllers().len()
    }

    fn open_ports(&self) -> &[Meaning] {
        &self.open_ports
    }

    fn lists(&self, meaning: Meaning, controller: &str) -> bool {
        self.controller(meaning).is_some_and(|it| it.name == controller)
    }

    fn passes_poll(&self, meaning: Meaning, pdu: &[u8]) -> bool {
        self.controller(meaning).is_some_and(|it| it.classify(pdu) == Ok(Access::Read))
    }

    fn interlocks(&self, controller: &str) -> Option<&Interlocks> {
        self.interlocks.get(controller)
    }

    fn judge(&mut self, write: &Write<'_>) -> (&str, Verdict) {
        let attempt = Attempt { unit: write.unit, pdu: write.pdu, time_us: write.time.0 };
        let ruling = self.rules.judge(write, write.controller, attempt);
        let verdict = match (ruling.refusal, ruling.enforced()) {
            (None, _) => Verdict::Allowed,
            (_, None) => Verdict::Reported,
            (_, Some(Refusal::Denied)) => Verdict::Denied,
            (_, Some(Refusal::OutOfRange { .. })) => Verdict::OutOfRange,
        };
        (ruling.station, verdict)
    }
}

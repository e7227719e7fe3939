//! The two ways in which a running node is given other files: a reload, and an offered revision.

use std::sync::Arc;

use qgate_address::Addresses;
use qgate_admin::{BackendError, Intent, Offer, Taken};
use qgate_config::keys::Bundle;
use qgate_config::revision::{Backing, Revision, RevisionError, Shelf};
use qgate_config::{Edition, KeyError, Plant};

use super::{Supervisor, checks, editions};
use crate::setup::Setup;
use crate::{Error, Options, clock, revisions};

/// What the last rehearsal made, since reading a large plant twice would cost a third more.
pub(super) struct Rehearsed {
    /// The result holds only while the node still has this setup, and so this roster.
    from: Arc<Setup>,
    to: Arc<Setup>,
}

/// The plant file and its companions on this machine, whether or not the node runs on them.
pub(super) fn given_files(options: &Options, setup: &Setup) -> Edition {
    let read = || Edition::load(&Plant::load(&options.plant).ok()?).ok();
    if setup.revision.is_some() { read().unwrap_or_default() } else { setup.edition.clone() }
}

/// Once the node runs a revision, this takes up only a later one, and the node's own secret.
pub(super) fn reload(node: &mut Supervisor) -> Result<(), Error> {
    let (old, given) = (node.setup(), Plant::load(&node.options.plant)?);
    let brought = revisions::in_key_folder(&given, old.revision.as_deref())?.map(Arc::new);
    let new = old.successor(&node.options, given, brought.clone().or(old.revision.clone()));
    let new = run_or_heed(node, new, brought)?;

    let given = given_files(&node.options, &new);
    let before = std::mem::replace(&mut node.given, given);
    let unused = node.given.differences(&new.edition);
    // A new secret comes with its public key.
    let is_in_vain = |part| part != "keys" && unused.contains(&part);
    match new.revision_id() {
        // A bundle that `apply` has overtaken is no edit.
        _ if Bundle::gather(&node.options.plant).is_ok_and(|it| it.is_signed()) => Ok(()),
        Some(id) if node.given.differences(&before).into_iter().any(is_in_vain) => {
            Err(Error::Unsigned(id))
        }
        _ => Ok(()),
    }
}

/// Carries out an offer from `qgate apply`, or of a revision that was fetched from a peer.
pub(super) fn consider(node: &mut Supervisor, offer: Offer) -> Result<Taken, BackendError> {
    let Offer { revision, steps, intent, is_witnessed } = offer;
    let backing =
        if is_witnessed { Backing::Witnessed } else { Backing::NoneAt(clock::timestamp()) };
    let (before, heading) = (node.setup().revision_id(), revision.heading());
    let taken = take(node, revision, (&steps, backing), intent);
    match &taken {
        _ if intent != Intent::Run || before == Some(heading.id) => {}
        Ok(_) => node.backend.set_reload_error(None),
        // A later one has overtaken it on its way here.
        Err(Error::Revision(RevisionError::Old { .. })) => {}
        Err(error) => {
            let id = heading.id;
            tracing::error!("revision {id} refused, so the node carries on as it was: {error}");
            node.backend.set_reload_error(Some(error.to_string()));
        }
    }
    // A search may still be reading the files of the one before.
    let next = node.rehearsed.as_ref().and_then(|it| it.to.revision_id());
    let in_use = Vec::from_iter([before, node.setup().revision_id(), next].into_iter().flatten());
    if let Err(error) = Shelf::of(&node.options.data).tidy(&in_use) {
        tracing::warn!("can't remove the files of an old revision: {error}");
    }
    let vet = |new: &Setup| {
        let (address, trouble) = Addresses::vet(&node.setup().plant, &new.plant, &new.name)?;
        Some(Error::Address(address, trouble).to_string())
    };
    let taken = taken.map(|setup| Taken {
        awaits_restart: setup.awaits_restart.map(Into::into),
        objection: (intent == Intent::Rehearse).then(|| vet(&setup)).flatten(),
    });
    taken.map_err(|error| match error {
        // The fault is this machine's, and no reason to keep the revision from the others.
        Error::Revision(RevisionError::Io { .. })
        | Error::Keys(KeyError::Io { .. })
        | Error::Store(_)
        | Error::System(_) => BackendError::Failed(error.to_string()),
        _ => BackendError::Refused(error.to_string()),
    })
}

fn take(
    node: &mut Supervisor,
    new: Arc<Revision>,
    (steps, backing): (&[Revision], Backing),
    intent: Intent,
) -> Result<Arc<Setup>, Error> {
    let old = node.setup();
    if old.revision_id() == Some(new.id()) {
        return Ok(old);
    }
    // Such a one has been checked, and may since have revoked its own signer.
    if old.heeded.as_ref().is_none_or(|it| it.id() != new.id()) {
        let (plant, running) = (old.keys.plant_id(), old.revision.as_deref());
        new.check_line(plant, running, old.access.named(), steps, backing)?;
    }
    if intent == Intent::Heed {
        return heed(node, new).map(|()| node.setup());
    }
    let is_rehearsal = intent == Intent::Rehearse;
    let fits =
        |it: &Rehearsed| Arc::ptr_eq(&it.from, &old) && it.to.revision_id() == Some(new.id());
    let setup = match node.rehearsed.take().filter(|it| !is_rehearsal && fits(it)) {
        Some(rehearsed) => Ok(Arc::unwrap_or_clone(rehearsed.to)),
        None => old.successor(&node.options, Plant::clone(&old.file), Some(new.clone())),
    };
    if !is_rehearsal {
        return run_or_heed(node, setup, Some(new));
    }
    let new = setup?;
    checks::run(&new, &node.options.data, Some(node))?;
    Ok(node.rehearsed.insert(Rehearsed { from: old, to: Arc::new(new) }).to.clone())
}

/// Changes over to `setup`. If that fails, the `later` revision in it is heeded.
fn run_or_heed(
    node: &mut Supervisor,
    setup: Result<Setup, Error>,
    later: Option<Arc<Revision>>,
) -> Result<Arc<Setup>, Error> {
    setup.and_then(|it| change_over(node, it)).inspect_err(|_| {
        if let Some(Err(error)) = later.map(|it| heed(node, it)) {
            tracing::error!("can't even take up and store the revision's revocations: {error}");
        }
    })
}

/// A revocation must not wait for a busy port or a full disk, so it is stored only once it holds.
/// A starting node can't count on its peers for it, since they may be down.
fn heed(node: &mut Supervisor, later: Arc<Revision>) -> Result<(), Error> {
    let (old, shelf) = (node.setup(), Shelf::of(&node.options.data));
    if let Some(heeded) = old.heeded.as_ref().filter(|it| it.covers(&later.id())) {
        return Ok(shelf.keep_heeded(heeded)?);
    }
    let new = Arc::new(Setup::clone(&old).heeding(later.clone())?);
    let admin = node.admin.prepare(new.served().clone(), new.node_keys())?;
    let (plan, listeners) = node.plan(&new)?;
    node.run_plan(plan, listeners);
    node.admin.reload(admin);
    Ok(shelf.keep_heeded(&later)?)
}

fn change_over(node: &mut Supervisor, new: Setup) -> Result<Arc<Setup>, Error> {
    let (old, new) = (node.setup(), Arc::new(new));
    node.take_up(&new)?;
    node.former_rules.retain(|rules| Arc::strong_count(rules) > 1);
    node.former_rules.push(old.rules.clone());
    editions::note_changes(node, &old.edition, &new.edition);
    let (cells, plant) = (node.cells.len(), &new.edition.plant.digest);
    let revision = new.revision_id().map(tracing::field::display);
    tracing::info!(cells, %plant, revision, "reloaded");
    Ok(new)
}

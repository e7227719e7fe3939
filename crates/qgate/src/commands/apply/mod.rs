//! `qgate apply`

mod absent;
mod delivery;
mod lineage;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use qgate_admin::{ClientError, Standing};
use qgate_config::keys::{Credentials, Roster, SigningKey, TokenSecret, Tokens};
use qgate_config::revision::{self, Extras, Lineage, Revision, Shelf};
use qgate_config::{Plant, PlantId};

use self::delivery::Delivery;
pub(super) use self::delivery::{abridged, by_cause};
use self::lineage::Outlook;

/// Each node's answer, by its name.
type Standings = BTreeMap<String, Result<Standing, ClientError>>;

/// Sign the plant's files as a revision, and bring it to the nodes
///
/// A revision holds the plant file, the tags, station_ca, the public keys, the tokens' hashes and
/// the roster. Once a node runs one, it ignores edits of its own files. Exits with 0 once all nodes
/// run it, with 1 if it names some that don't yet or that it drops unheard, and with 2 if it is refused. If it is
/// interrupted, run it again.
#[derive(clap::Args)]
pub(crate) struct Args {
    /// The plant file
    plant: PathBuf,
    /// Why the plant changes, such as the number of a change order
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// Bring it only to the nodes of this hall. Nodes that share a cell with those fetch it too
    #[arg(long, value_name = "H")]
    hall: Option<String>,
    /// Take the place of this revision of another administrator's, whose changes you have seen
    #[arg(long, value_name = "REVISION")]
    after: Vec<String>,
    /// Go on even if some node refuses the revision, or none answers. A new or changed port, floating
    /// address or device still needs all three nodes of its cell
    #[arg(long)]
    force: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    revision::check_reason(&args.reason)?;
    let plant = Plant::load(&args.plant)?;
    let keys = signing_keys(&plant)?;
    super::consent::withdraw_doubtful(&plant)?;
    let mut outlook = Outlook::fetch(&plant)?;
    outlook.require_seen(&plant, &args.after)?;
    outlook.check_certificates(&plant)?;
    let dropped = outlook.check_none_is_orphaned()?;
    let changes = outlook.changes_of_access();
    let earlier = Vec::from_iter(outlook.lineage.heads.iter().map(|(head, _)| head.clone()));
    let lost = lineage::lost(&outlook.standings, &earlier, &args.after)?;

    super::init::update_roster(&outlook.draft.plant, &args.plant)?;
    let (files, shelf) = (outlook.draft.files(&args.plant)?, Shelf::of(&plant.keys));
    let targets = nodes_of(&outlook.draft.plant, args.hall.as_deref(), &shelf, &outlook.standings)?;
    let needed = outlook.needed_nodes(&shelf, &targets)?;
    let Outlook { standings, lineage, ref draft } = outlook;
    let goes_as_far = |it: &Revision| {
        it.is_plant_wide()
            || args.hall.is_some() && !targets.iter().any(|node| it.is_trial_without(node))
    };
    let revision = match &earlier[..] {
        [newest] if *newest.files() == files && lost.is_empty() && goes_as_far(newest) => {
            println!("The files are those of {}", newest.heading());
            newest.clone()
        }
        _ => {
            let (name, key, parent) = signer(&plant, &standings, &lineage, &keys)?;
            let mut earlier = earlier.clone();
            earlier.rotate_left(parent);
            let extras = Extras {
                other_keys: keys.iter().filter(|it| *it != key).cloned().collect(),
                edits: draft.edits.clone(),
                is_plant_wide: args.hall.is_none(),
                tried_on: args.hall.iter().flat_map(|_| &targets).map(|&it| it.into()).collect(),
            };
            let id = PlantId::load(&plant)?;
            Revision::sign_with(id, (&earlier, &lost), files, (&name, key), &args.reason, extras)?
        }
    };
    let is_new = earlier.iter().all(|it| it.id() != revision.id());
    let steps = shelf.steps_to(&revision)?;
    let mut delivery = Delivery::new(&draft.plant, (revision.clone(), steps), &targets, standings)?;
    // Once the revision may be in force, the sooner it reaches the rest the better.
    let needed = if is_new { needed } else { BTreeMap::new() };
    delivery.rehearse(&needed, args.force).context("nothing changed")?;
    // Should the command be interrupted from here on, the next one knows what may be in force.
    shelf.keep(&revision).context("nothing changed")?;
    if !args.force
        && is_new
        && let Err(error) = delivery.begin()
    {
        shelf.discard(revision.id())?;
        return Err(error.context("nothing changed"));
    }
    let adopted = draft.adopt(&plant, &revision);
    if !changes.is_empty() {
        println!("Revision {} makes these changes of access:{changes}", revision.id().number);
    }
    delivery.deliver();
    super::consent::give(&plant);
    let mut code = delivery.finish();
    if !dropped.is_empty() {
        println!(
            "These nodes have left the plant, and couldn't be asked whether they still run a cell{}\n\
             No revision will reach them. Make sure that they stay off.",
            by_cause(dropped.iter().map(|(node, cause)| (&**node, cause.clone())).collect())
        );
        code = ExitCode::FAILURE;
    }
    if let Err(error) = adopted {
        println!("The key folder lacks the revision: {error}\nPut that right, and run this again.");
        return Ok(ExitCode::FAILURE);
    }
    Ok(code)
}

/// The keys and tokens that the next revision would have, with those of other administrators.
pub(super) fn next_credentials(plant: &Plant) -> anyhow::Result<Credentials> {
    let ask = || {
        let outlook = Outlook::fetch(plant)?;
        let has_answers = outlook.standings.values().any(Result::is_ok);
        ensure!(has_answers || outlook.lineage.heads.is_empty(), "no node answers");
        Ok(outlook)
    };
    let outlook = ask().or_else(|error| {
        eprintln!("warning: this key folder may lack other administrators' changes: {error:#}");
        Outlook::of(plant, Standings::new())
    });
    Ok(outlook?.draft.credentials)
}

/// Every node, or those that hold, have held or are to hold a cell of `hall`.
fn nodes_of<'a>(
    plant: &'a Plant,
    hall: Option<&str>,
    shelf: &Shelf,
    standings: &Standings,
) -> anyhow::Result<BTreeSet<&'a str>> {
    let all = plant.nodes.iter().map(|node| &*node.name);
    let Some(hall) = hall else { return Ok(all.collect()) };
    // The change may take a cell out of the hall, or out of the plant.
    let running = BTreeSet::from_iter(standings.values().flatten().filter_map(|it| it.revision));
    let before = running.into_iter().filter_map(|id| shelf.get(id).ok()??.plant().ok());
    let cells = before.flat_map(|it| it.cells).chain(plant.cells.iter().cloned());
    let roster = Roster::load(&plant.keys)?.unwrap_or_default();
    let mut members = BTreeSet::new();
    for cell in cells.filter(|it| it.hall.as_deref() == Some(hall)) {
        members.extend(roster.members(&cell.name).into_iter().flatten().cloned());
        members.extend(cell.nodes);
    }
    ensure!(
        !members.is_empty(),
        "no cell of the plant is in a hall named {hall:?}; `qgate status` lists the halls"
    );
    Ok(all.filter(|node| members.contains(*node)).collect())
}

/// The keys with which this user can sign, newest first.
fn signing_keys(plant: &Plant) -> anyhow::Result<Vec<SigningKey>> {
    let secrets = TokenSecret::signers(plant)
        .context("this needs an administrator's token in QGATE_TOKEN, or admin.signer")?;
    let keys = Vec::from_iter(secrets.iter().filter_map(TokenSecret::signing_key));
    ensure!(!keys.is_empty(), "the token in QGATE_TOKEN doesn't have the role admin");
    Ok(keys)
}

/// The newest of `keys` that the nodes know, with its token's name and the place of a head that has
/// it. After a replacement, that is the key which the revision ends.
fn signer<'a>(
    plant: &Plant,
    standings: &Standings,
    lineage: &Lineage,
    keys: &'a [SigningKey],
) -> anyhow::Result<(String, &'a SigningKey, usize)> {
    let Some((newest, _)) = lineage.heads.first() else {
        let (tokens, answers) =
            (Tokens::load(plant)?, Vec::from_iter(standings.values().flatten()));
        let known = keys.iter().find_map(|key| {
            let public = key.verifying_key();
            let token = tokens.iter().find(|token| token.key() == Some(public))?;
            let is_known = answers.iter().flat_map(|node| &node.signers).any(|it| it.key == public);
            (is_known || answers.is_empty()).then(|| (token.name.clone(), key, 0))
        });
        return known.context(
            "no node knows your token as an administrator's; before the first revision, run `qgate \
             init`, hand out the bundles and reload the nodes",
        );
    };
    let known = keys.iter().find_map(|key| {
        let (name, parent) = lineage.administrator(&key.verifying_key())?;
        Some((name, key, parent))
    });
    known.with_context(|| {
        format!(
            "your token is no administrator's in revision {}; it has a lesser role, has ended, or \
             has yet to be applied by another",
            newest.id()
        )
    })
}

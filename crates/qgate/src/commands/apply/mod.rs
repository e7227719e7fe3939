//! `qgate apply`

mod delivery;
mod lineage;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use qgate_admin::{Client, ClientError, Standing};
use qgate_config::keys::{self, Bundle, TokenSecret, Tokens};
use qgate_config::revision::{self, Files, Revision, RevisionId};
use qgate_config::{Plant, PlantId};

use self::delivery::Delivery;
pub(super) use self::delivery::{abridged, by_cause};
use self::lineage::Lineage;

/// Each node's answer, by its name.
type Standings = BTreeMap<String, Result<Standing, ClientError>>;

/// Sign the plant's files as a revision, and bring it to the nodes
///
/// A revision holds the plant file, the tags, station_ca, the public keys, the tokens' hashes and
/// the roster. Once a node runs one, it ignores edits of its own files. Exits with 0 once all nodes
/// run it, with 1 if it names some that don't yet, and with 2 if nothing has changed. If it is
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
    /// Go on even if some node refuses the revision, or none answers
    #[arg(long)]
    force: bool,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    revision::check_reason(&args.reason)?;
    let plant = Plant::load(&args.plant)?;
    let targets = nodes_of(&plant, args.hall.as_deref())?;
    let client = Client::signer(&keys::with_keyed_nodes(&plant))
        .context("this needs an administrator's token in QGATE_TOKEN, or admin.signer")?;
    let can_sign = TokenSecret::signers(&plant)?.iter().any(|it| it.signing_key().is_some());
    ensure!(can_sign, "the token in QGATE_TOKEN doesn't have the role admin");
    let standings = client.standings();
    let lineage = Lineage::fetch(&plant, &client, &standings)?;
    lineage.require_seen(&plant, &args.after)?;
    lineage.teach(&plant)?;
    let earlier = lineage.heads();
    let lost = lineage::lost(&standings, &earlier, &args.after)?;
    // It holds a connection to each node, and lacks the keys that have just been taken in.
    drop(client);

    super::init::update_roster(&plant, &args.plant)?;
    let files = Bundle::gather(&args.plant)?.files();
    let revision = match &earlier[..] {
        [newest] if *newest.files() == files && lost.is_empty() => {
            println!("The files are those of {}", newest.heading());
            newest.clone()
        }
        _ => sign(&plant, &standings, (&earlier, &lost), files, &args.reason)?,
    };
    let is_new = earlier.iter().all(|it| it.id() != revision.id());
    let mut delivery = Delivery::new(&plant, revision, &targets, standings)?;
    if is_new && !args.force {
        delivery.begin().context("nothing changed")?;
    }
    delivery.finish()
}

/// Has the key folder take in the keys and tokens of other administrators' revisions.
pub(super) fn catch_up(plant: &Plant) -> anyhow::Result<()> {
    if Revision::of_key_folder(plant)?.is_some() {
        let client = Client::signer(&keys::with_keyed_nodes(plant))?;
        let standings = client.standings();
        ensure!(standings.values().any(Result::is_ok), "no node answers");
        Lineage::fetch(plant, &client, &standings)?.teach(plant)?;
    }
    Ok(())
}

/// Every node, or those that hold or are to hold a cell of `hall`.
fn nodes_of<'a>(plant: &'a Plant, hall: Option<&str>) -> anyhow::Result<BTreeSet<&'a str>> {
    let all = plant.nodes.iter().map(|node| &*node.name);
    let Some(hall) = hall else { return Ok(all.collect()) };
    let placed = plant.clone().placed()?;
    let cells =
        plant.cells.iter().chain(&placed.cells).filter(|it| it.hall.as_deref() == Some(hall));
    let members = BTreeSet::from_iter(cells.flat_map(|cell| &cell.nodes).map(String::as_str));
    ensure!(
        !members.is_empty(),
        "no cell of the plant is in a hall named {hall:?}; `qgate status` lists the halls"
    );
    Ok(all.filter(|node| members.contains(node)).collect())
}

/// Signs with the newest of the user's secrets that the nodes know. After a replacement, that is
/// the one which the revision ends.
fn sign(
    plant: &Plant,
    standings: &Standings,
    (earlier, lost): (&[Revision], &[RevisionId]),
    files: Files,
    reason: &str,
) -> anyhow::Result<Revision> {
    let known =
        earlier.first().map_or_else(|| Tokens::load(plant), |parent| Ok(parent.tokens()))?;
    let answers = Vec::from_iter(standings.values().flatten());
    let keys = TokenSecret::signers(plant)?.into_iter().filter_map(|secret| secret.signing_key());
    for key in keys {
        let public = key.verifying_key();
        let Some(token) = known.iter().find(|token| token.key() == Some(public)) else { continue };
        let is_trusted = match earlier.is_empty() && !answers.is_empty() {
            true => answers.iter().flat_map(|node| &node.signers).any(|it| it.key == public),
            false => token.is_valid_at(jiff::Timestamp::now()),
        };
        if is_trusted {
            let id = PlantId::load(plant)?;
            return Ok(Revision::sign(id, (earlier, lost), files, (&token.name, &key), reason)?);
        }
    }
    match earlier.first() {
        Some(parent) => bail!(
            "your token is no administrator's in revision {}; it has a lesser role, has ended, or \
             has yet to be applied by another",
            parent.id()
        ),
        None => bail!(
            "no node knows your token as an administrator's; before the first revision, run `qgate \
             init`, hand out the bundles and reload the nodes"
        ),
    }
}

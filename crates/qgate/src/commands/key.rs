//! `qgate key`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use qgate_config::keys::{self, Credentials};
use qgate_config::{Plant, Role};

/// Make or replace a node's key, or replace a token for the admin port
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a node's first key on its own machine, so that the secret never leaves it
    New(NodeArgs),
    /// Give a node a new key. Its old one keeps working until it is retired
    Replace(NodeArgs),
    /// Stop accepting a node's older keys from peers. They still verify old history
    Retire(NodeArgs),
    /// Make a new admin.token, which ends the old one
    ReplaceAdmin(PlantArgs),
    /// Make a new read.token, which ends the old one
    ReplaceRead(PlantArgs),
}

#[derive(clap::Args)]
struct PlantArgs {
    /// The plant file
    plant: PathBuf,
}

#[derive(clap::Args)]
struct NodeArgs {
    /// The plant file
    plant: PathBuf,
    /// The node whose key it is
    #[arg(long)]
    node: String,
}

pub(crate) fn run(args: Args) -> anyhow::Result<ExitCode> {
    let share = |file: &str| {
        format!("Run `qgate apply`, or copy {file} to every other key folder and reload each node")
    };
    let replace_access_key = |PlantArgs { plant }, role| {
        anyhow::Ok((
            keys::replace_access_key(&Plant::load(plant)?, role)?,
            share("the .sha256 file and `tokens`"),
        ))
    };
    let (written, next) = match args.action {
        Action::New(NodeArgs { plant, node }) => (
            vec![keys::make_node_key(&Plant::load(plant)?, &node)?],
            "Copy it to the key folder where `qgate init` ran, and make the bundles there".into(),
        ),
        Action::Replace(NodeArgs { plant, node }) => (
            keys::replace_node_key(&Plant::load(&plant)?, &node)?,
            format!(
                "1. {}.\n2. Copy {node}.key to {node} alone, and reload it.\n\
                 3. Run `qgate key retire {} --node {node}`",
                share(&format!("{node}.pub")),
                plant.display()
            ),
        ),
        Action::Retire(NodeArgs { plant, node }) => {
            let plant = Plant::load(plant)?;
            let (own, all) = (Credentials::load(&plant)?, super::apply::next_credentials(&plant)?);
            ensure!(
                own.newest_key(&node) == all.newest_key(&node),
                "this key folder lacks the newest key of {node}; run `qgate key replace` if that key \
                 is to end too. Otherwise `qgate apply` takes it in, or says what stands in its way"
            );
            all.save_keys_of(&plant, &node)?;
            let mut written = keys::retire_node_keys(&plant, &node)?;
            let mut next = share(&format!("{node}.pub"));
            if all.has_bundled_token() {
                written.extend(keys::replace_access_key(&plant, Role::Read)?);
                next = format!(
                    "Older bundles held read.token beside that key, so it is replaced too. Give the \
                     new one to those who use it.\n{}",
                    share(&format!("{node}.pub, read.sha256 and `tokens`"))
                );
            }
            (written, next)
        }
        Action::ReplaceAdmin(plant) => replace_access_key(plant, Role::Admin)?,
        Action::ReplaceRead(plant) => replace_access_key(plant, Role::Read)?,
    };
    for file in written {
        println!("Wrote {}.", file.display());
    }
    println!("{next}.");
    Ok(ExitCode::SUCCESS)
}

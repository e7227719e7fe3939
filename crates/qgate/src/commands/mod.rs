//! One module per command. Each has an `Args`, whose doc comment is its help, and a `run`.

mod accept_loss;
mod apply;
mod archive;
mod bundle;
mod chains;
mod completions;
mod consent;
mod declare_lost;
mod demo;
mod diff;
mod doctor;
mod draft_rules;
mod export;
mod feed;
mod fence;
mod import;
mod init;
mod key;
mod log;
mod move_cell;
mod note;
mod operator;
mod plant;
mod prove;
mod prune;
mod release;
mod report;
mod revisions;
mod run;
mod state;
mod status;
mod tags;
mod targets;
mod token;
mod trust;
mod upgrade;
mod verify;
mod witness;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    Demo(demo::Args),
    Init(init::Args),
    Bundle(bundle::Args),
    Run(run::Args),
    Status(status::Args),
    Diff(diff::Args),
    Apply(apply::Args),
    Revisions(revisions::Args),
    Upgrade(upgrade::Args),
    Log(log::Args),
    State(state::Args),
    Report(report::Args),
    Note(note::Args),
    Feed(feed::Args),
    Tags(tags::Args),
    Verify(verify::Args),
    Export(export::Args),
    Prove(prove::Args),
    Witness(witness::Args),
    Archive(archive::Args),
    Prune(prune::Args),
    Move(move_cell::Args),
    Release(release::Args),
    DeclareLost(declare_lost::Args),
    AcceptLoss(accept_loss::Args),
    Trust(trust::Args),
    Targets(targets::Args),
    Import(import::Args),
    DraftRules(draft_rules::Args),
    Token(token::Args),
    Key(key::Args),
    Fence(fence::Args),
    Plant(plant::Args),
    Doctor(doctor::Args),
    Completions(completions::Args),
}

impl Command {
    pub(crate) fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Init(args) => init::run(args),
            Self::Bundle(args) => bundle::run(args),
            Self::Run(args) => run::run(args),
            Self::Status(args) => status::run(args),
            Self::Diff(args) => diff::run(args),
            Self::Apply(args) => apply::run(args),
            Self::Revisions(args) => revisions::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Log(args) => log::run(args),
            Self::State(args) => state::run(args),
            Self::Report(args) => report::run(args),
            Self::Note(args) => note::run(args),
            Self::Feed(args) => feed::run(args),
            Self::Tags(args) => tags::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Export(args) => export::run(args),
            Self::Prove(args) => prove::run(args),
            Self::Witness(args) => witness::run(args),
            Self::Archive(args) => archive::run(args),
            Self::Prune(args) => prune::run(args),
            Self::Move(args) => move_cell::run(args),
            Self::Release(args) => release::run(args),
            Self::DeclareLost(args) => declare_lost::run(args),
            Self::AcceptLoss(args) => accept_loss::run(args),
            Self::Trust(args) => trust::run(args),
            Self::Targets(args) => targets::run(args),
            Self::Import(args) => import::run(args),
            Self::DraftRules(args) => draft_rules::run(args),
            Self::Token(args) => token::run(args),
            Self::Key(args) => key::run(args),
            Self::Fence(args) => fence::run(args),
            Self::Plant(args) => plant::run(args),
            Self::Doctor(args) => doctor::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

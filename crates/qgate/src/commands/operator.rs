//! What the commands that give the nodes an order have in common.

use anyhow::ensure;
use qgate_admin::Client;
use qgate_config::keys::TokenSecret;
use qgate_config::{Plant, revision};

#[derive(clap::Args)]
pub(crate) struct Operator {
    /// Why, for the chain. It is required with a token in QGATE_TOKEN
    #[arg(long, value_name = "TEXT")]
    reason: Option<String>,
}

impl Operator {
    /// A client whose orders carry the reason.
    pub(super) fn client(&self, plant: &Plant) -> anyhow::Result<Client> {
        match &self.reason {
            Some(reason) => revision::check_reason(reason)?,
            None => ensure!(TokenSecret::personal().is_none(), "say why, with --reason TEXT"),
        }
        Ok(Client::admin(plant)?.because(self.reason.as_deref().unwrap_or_default()))
    }
}

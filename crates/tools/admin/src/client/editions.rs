//! Compares the nodes' files with this machine's.

use std::collections::HashMap;

use qgate_config::revision::Revision;
use qgate_config::{AccessKeys, Edition, Honoured, Plant, Revoked, keys};

use super::{Client, ClientError};
use crate::{Overview, Reports};

impl Client {
    /// The rules, keys and tokens that a node goes by.
    pub fn honoured(&self, node: &str) -> Result<Honoured, ClientError> {
        self.runtime.block_on(self.dialer.get_long(node, "/api/node/honoured"))
    }

    /// Adds the nodes whose files differ to an `overview` of the cells as they are `placed`.
    pub fn compare_files(&self, overview: &mut Overview, placed: &Plant, reports: &Reports) {
        let Ok(own) = Edition::load(&self.plant) else { return };
        let revision = Revision::of_key_folder(&self.plant).ok().flatten().map(|it| it.id());
        overview.add_editions(&own, revision, reports);
        if AccessKeys::load(&self.plant).is_ok_and(|it| it.has_bundled_token()) {
            overview.add_bundled_token();
        }
        let is_shared = keys::own_token(&self.plant).is_some_and(|token| !token.is_personal());
        // One node answers for all that have the same files.
        let mut by_files = HashMap::<_, Revoked>::new();
        for (node, report) in reports {
            if report.as_ref().is_ok_and(|it| it.snapshot.is_ahead_of(revision)) {
                continue;
            }
            let revoked = match report.as_ref().map(|it| &it.snapshot.edition) {
                Ok(theirs) if !own.differences(theirs).is_empty() => {
                    let files = theirs.parts().map(|(_, part)| &part.digest);
                    let ask = || self.honoured(node).ok()?.revoked_by(&self.plant).ok();
                    let Some(revoked) = by_files.get(&files).cloned().or_else(ask) else {
                        continue;
                    };
                    by_files.entry(files).or_insert(revoked).clone()
                }
                // It has another shared token, and can't be asked which.
                Err(error) if error.is_token_refused() && is_shared => {
                    Revoked { token: true, ..Revoked::default() }
                }
                _ => continue,
            };
            overview.add_revoked(placed, node, &revoked);
        }
    }
}

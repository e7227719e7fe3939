//! Tells the chains when a node's files change.

use std::sync::Arc;
use std::time::SystemTime;

use qgate_chain::Topic;
use qgate_config::{Edition, Part, Rules};

use super::Supervisor;
use crate::setup::Setup;

/// The length and the time of the list of tags, when it was last looked at.
pub(super) type TagsSeen = Option<(u64, SystemTime)>;

/// What a node's first note says of its files.
pub(super) fn at_start(setup: &Setup) -> String {
    let Edition { plant, keys, tokens, tags, .. } = &setup.edition;
    let [plant, keys, tokens, tags] = [plant, keys, tokens, tags].map(|part| &part.digest);
    let revision = setup.revision_id().map(|id| format!("revision {id}, ")).unwrap_or_default();
    format!("{revision}keys {keys}, tokens {tokens}, tags {tags}, plant file {plant}")
}

pub(super) fn note_changes(node: &Supervisor, old: &Edition, new: &Edition) {
    for ((name, old), (_, new)) in old.parts().into_iter().zip(new.parts()) {
        let (old, new) = (&old.digest, &new.digest);
        let text = match name {
            _ if old == new => continue,
            "plant" => format!("plant file {new} replaces {old}"),
            "keys" => format!("the nodes' public keys changed, from {old} to {new}"),
            _ if old.is_empty() => format!("the plant has gained {name} {new}"),
            _ if new.is_empty() => format!("the plant has lost {name} {old}"),
            _ => format!("the {name} changed, from {old} to {new}"),
        };
        node.note(Topic::PlantChanged, &text);
    }
}

/// A search takes up an edited list of tags without a reload, so the node's account of it must too.
/// But limits change only with a reload, and until then the node has not taken up their list.
pub(super) fn follow_tags(node: &mut Supervisor) {
    let old = node.setup();
    let found = old.file.tags.as_ref().and_then(|path| path.metadata().ok());
    let seen = found.and_then(|it| Some((it.len(), it.modified().ok()?)));
    if std::mem::replace(&mut node.tags_seen, seen) != seen
        && let tags = Part::of_tags(&old.file)
        && tags.digest != old.edition.tags.digest
        && !old.rules.rest_on_tags()
        && let Ok(rules) = Rules::load(old.rules.plant().clone())
        && !rules.rest_on_tags()
    {
        let mut new = Setup::clone(&old);
        (new.edition.tags, new.rules) = (tags, Arc::new(rules));
        note_changes(node, &old.edition, &new.edition);
        node.surroundings.setup.replace(Arc::new(new));
    }
}

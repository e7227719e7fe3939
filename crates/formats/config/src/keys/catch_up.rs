//! Brings a key folder up to a revision, so that the next one undoes none of its keys or tokens.

use super::{Folder, KeyError, PUBLIC, Role, Tokens, if_there, node};
use crate::Plant;
use crate::revision::Revision;

/// Adds to the plant's key folder each key, token and revocation that `revision` has.
pub fn catch_up(plant: &Plant, revision: &Revision) -> Result<(), KeyError> {
    let mut folder = Folder::lock(plant)?;
    let mut listed = node::read_list(plant)?;
    for (name, theirs) in node::parse_list(&revision.key_file(node::LIST_FILE)).unwrap_or_default()
    {
        let own = if_there(node::read_beside(plant, &name, listed.remove(&name)))?;
        let all = node::merged(theirs, own.as_deref().unwrap_or_default());
        if own.as_ref() != Some(&all) {
            node::write_public(&mut folder, &name, &all)?;
        }
    }
    let before = Tokens::load(plant)?;
    let mut tokens = before.clone();
    tokens.merge(revision.tokens());
    for role in [Role::Admin, Role::Read] {
        let (own, theirs) =
            (hex::encode(role.load_hash(plant)?), revision.key_file(role.hash_file()));
        if tokens.replaced.contains(&own) {
            folder.write(role.hash_file(), &theirs, PUBLIC)?;
        } else if own != theirs.trim() {
            tokens.replaced.insert(theirs.trim().to_owned());
        }
    }
    if tokens != before {
        tokens.save(&mut folder)?;
    }
    Ok(())
}

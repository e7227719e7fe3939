//! The command's side: it joins the answers of two nodes.

use std::io::{BufReader, Read};
use std::thread;

use qgate_config::Plant;

use super::make::Question;
use super::{BYTES_MAX, Proof};
use crate::error::Error;
use crate::inquiry::{query_of, unanswered};
use crate::revisions::keys_since;
use crate::search::Remote;
use crate::signers::{SIGNERS_MIN, Signers};

/// Asks the cell's nodes, two at a time, until two have signed the same proof of record `index`.
pub fn fetch(remote: &Remote, plant: &Plant, cell: &str, index: u64) -> Result<Proof, Error> {
    let standing = remote.standings(&[cell]).remove(cell).unwrap_or_default();
    let (nodes, query) =
        (remote.nodes(), query_of(&standing, &Question { cell: cell.into(), index }));
    let ask = &|node: &str| -> Result<Proof, String> {
        let answer = BufReader::new(nodes.ask(node, "proof", &query)?.take(BYTES_MAX));
        let proof: Proof = serde_json::from_reader(answer).map_err(|it| it.to_string())?;
        let keys = keys_since(plant, nodes.revision_ids(node), |id| nodes.revision(node, id));
        let (keys, _) = keys.map_err(|it| it.to_string())?;
        proof
            .check_each_signature(&Signers::of(plant, &keys, cell))
            .map_err(|it| it.to_string())?;
        let is_own = matches!(&proof.signatures[..], [only] if only.node == node);
        let is_wanted = is_own && proof.claim.leaves[0].index == index;
        is_wanted.then_some(proof).ok_or_else(|| "it answered another question".into())
    };
    let (mut halves, mut failures) = (Vec::<(&String, Proof)>::new(), Vec::new());
    for some in standing.candidates.chunks(SIGNERS_MIN) {
        let answers = thread::scope(|scope| {
            let asked = Vec::from_iter(some.iter().map(|it| scope.spawn(move || ask(&it.node))));
            Vec::from_iter(asked.into_iter().map(|it| it.join().expect("asking doesn't panic")))
        });
        for (node, answer) in some.iter().map(|it| &it.node).zip(answers) {
            let Ok(mut proof) = answer.map_err(|why| failures.push((node, why))) else { continue };
            if let Some((_, same)) = halves.iter_mut().find(|(_, it)| it.claim == proof.claim) {
                proof.signatures.append(&mut same.signatures);
                proof.signatures.sort_by(|a, b| a.node.cmp(&b.node));
                return Ok(proof);
            }
            halves.push((node, proof));
        }
    }
    let alone = halves.iter().map(|(node, _)| (*node, "no other node signed the same".into()));
    match halves.is_empty() {
        true => Err(unanswered(cell, &standing, &failures)),
        false => Err(Error::Refused(alone.chain(failures).fold(
            format!("a proof takes two nodes of {cell} that agree"),
            |text, (node, why)| format!("{text}\n  {node}: {why}"),
        ))),
    }
}

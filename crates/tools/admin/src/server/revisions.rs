//! The routes that show a node's revisions, and give it a new one.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use qgate_cell::RevisionRef;
use qgate_config::PublicKey;
use qgate_config::revision::{Heading, Revision, RevisionError, RevisionId};
use serde::Deserialize;

use super::access::Presented;
use super::monitor::call;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use crate::{BackendError, Intent, Offer, Standing, Taken};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OfferQuery {
    rehearsal: bool,
}

pub(super) async fn standing(State(shared): Node) -> Result<Json<Standing>, Refusal> {
    let (own, identity) = (shared.monitor.snapshot().await?, shared.identity());
    let valid = identity.access.named().iter().filter(|it| it.is_valid_at(shared.backend.time()));
    let signers = valid.filter_map(|token| Some(PublicKey { key: token.key()?, retired: false }));
    let signers = signers.collect();
    let chains =
        own.cells.iter().map(|it| (it.name.clone(), it.status.revision.map(id_of))).collect();
    let kept = call(&shared.backend, |it| it.shelf()?.ids().map_err(failed)).await.ok();
    let kept = kept.map(|ids| BuildHasherDefault::<DefaultHasher>::new().hash_one(ids).to_string());
    let heeded = heeded_id(&shared).await;
    let plant_digest = Some(own.plant_digest.clone());
    Ok(Json(Standing { revision: own.revision, heeded, plant_digest, signers, kept, chains }))
}

pub(super) async fn list(State(shared): Node) -> Result<Json<Vec<Heading>>, Refusal> {
    Ok(Json(call(&shared.backend, |it| it.shelf()?.headings().map_err(failed)).await?))
}

pub(super) async fn one(State(shared): Node, Path(name): Path<String>) -> Result<Vec<u8>, Refusal> {
    let found = call(&shared.backend, move |backend| {
        let shelf = backend.shelf()?;
        let id = shelf.ids().map_err(failed)?.into_iter().find(|id| id.to_string() == name);
        let heeded = || shelf.heeded().map(|it| it.filter(|it| it.id().to_string() == name));
        id.map_or_else(heeded, |id| shelf.get(id)).map_err(failed)
    });
    let missing = || Refusal(StatusCode::NOT_FOUND, "this node lacks that revision".into());
    Ok(found.await?.ok_or_else(missing)?.packed().to_vec())
}

pub(super) async fn offer(
    State(shared): Node,
    Query(OfferQuery { rehearsal }): Query<OfferQuery>,
    Extension(connection): Extension<Presented>,
    packed: Bytes,
) -> Result<Json<Taken>, Refusal> {
    connection.forget_token();
    let taken = call(&shared.backend, move |backend| {
        let refused = |error: RevisionError| BackendError::Refused(error.to_string());
        let (revision, steps) = Revision::unpack_line(&packed).map_err(refused)?;
        let intent = if rehearsal { Intent::Rehearse } else { Intent::Run };
        let offer = Offer { revision: Arc::new(revision), steps, intent, is_witnessed: false };
        let taken = backend.consider(offer)?;
        if !rehearsal {
            backend.confirm_revision()?;
        }
        Ok(taken)
    });
    Ok(Json(taken.await?))
}

pub(super) async fn heeded_id(shared: &Shared) -> Option<RevisionId> {
    Some(call(&shared.backend, |it| it.shelf()?.heeded().map_err(failed)).await.ok()??.id())
}

pub(super) fn id_of(RevisionRef { number, hash }: RevisionRef) -> RevisionId {
    RevisionId { number, hash: hash.0 }
}

pub(super) fn failed(error: RevisionError) -> BackendError {
    BackendError::Failed(error.to_string())
}

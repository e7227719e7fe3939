//! An operator's orders. Each comes with a person and a reason, for the chain.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::stream::{FuturesUnordered, StreamExt};
use qgate_config::keys::{MoveOrder, MoveStep, Placement};
use qgate_config::revision::check_reason;
use serde::Deserialize;

use super::access::Caller;
use super::monitor::call;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use crate::{Author, Backend, BackendError, Declaration, MoveAnswer, ReleaseOrder};

type Answer<T> = Result<Json<T>, Refusal>;

/// The sender of an order.
pub(super) struct Operator {
    shared: Arc<Shared>,
    caller: Caller,
    reason: String,
}

pub(super) async fn move_cell(
    operator: Operator,
    Json(order): Json<MoveOrder>,
) -> Answer<MoveAnswer> {
    if let MoveStep::Retire { logged_term } = order.step {
        check_logged(&operator.shared, &order, logged_term).await?;
    }
    operator.order(order.cell.clone(), move |node, by| node.move_cell(&order, by)).await
}

/// Retiring makes a step final before its record commits, so one of the new members must have that.
async fn check_logged(shared: &Shared, order: &MoveOrder, term: u64) -> Result<(), BackendError> {
    let (identity, Placement { nodes, since, .. }) = (shared.identity(), &order.placement);
    let path = format!("/api/node/members/{}", order.cell);
    if !qgate_config::is_name(&order.cell) {
        return Err(BackendError::Refused("no cell can have that name".into()));
    }
    // A silent member is the usual cause of this order, and must not hold it up.
    let mut answers = FuturesUnordered::new();
    for node in nodes.iter().filter_map(|node| identity.plant.node(node)) {
        answers.push(identity.dialer.get::<Option<(Placement, u64)>>(&node.name, &path));
    }
    while let Some(answer) = answers.next().await {
        if let Ok(Some((logged, last_term))) = answer
            && (&logged.nodes, logged.since) == (nodes, *since)
            && last_term >= term
        {
            return Ok(());
        }
    }
    let why = format!("it finds no node that knows of a move to {}", nodes.join(", "));
    Err(BackendError::Refused(why))
}

pub(super) async fn logged_members(
    State(shared): Node,
    Path(cell): Path<String>,
) -> Answer<Option<(Placement, u64)>> {
    Ok(Json(call(&shared.backend, move |backend| backend.logged_members(&cell)).await?))
}

pub(super) async fn release(operator: Operator, Json(order): Json<ReleaseOrder>) -> Answer<()> {
    operator.order(order.cell.clone(), move |node, by| node.release(&order, by)).await
}

pub(super) async fn declare_lost(operator: Operator, Json(word): Json<Declaration>) -> Answer<()> {
    operator.order(word.cell.clone(), move |node, by| node.declare_lost(&word, by)).await
}

pub(super) async fn accept_loss(operator: Operator, Json(cell): Json<String>) -> Answer<()> {
    operator.order(cell.clone(), move |node, by| node.accept_loss(&cell, by)).await
}

/// The order concerns all of the node's cells.
pub(super) async fn confirm_level(operator: Operator, Json(level): Json<u16>) -> Answer<()> {
    let identity = operator.shared.identity();
    for cell in identity.plant.cells_of(&identity.node.name) {
        operator.caller.check_cell(&identity.plant, &cell.name)?;
    }
    let by = Author { person: operator.caller.name, reason: operator.reason };
    Ok(Json(call(&operator.shared.backend, move |node| node.confirm_level(level, by)).await?))
}

impl Operator {
    async fn order<T: Send + 'static>(
        self,
        cell: String,
        obey: impl FnOnce(&dyn Backend, Author) -> Result<T, BackendError> + Send + 'static,
    ) -> Answer<T> {
        self.caller.check_cell(&self.shared.identity().plant, &cell)?;
        let author = Author { person: self.caller.name, reason: self.reason };
        Ok(Json(call(&self.shared.backend, |backend| obey(backend, author)).await?))
    }
}

impl FromRequestParts<Arc<Shared>> for Operator {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Refusal> {
        #[derive(Deserialize)]
        struct Why {
            reason: Option<String>,
        }
        let refuse = |why: String| Refusal(StatusCode::BAD_REQUEST, why);
        let Query(Why { reason }) =
            Query::try_from_uri(&parts.uri).map_err(|it| refuse(it.body_text()))?;
        let reason = reason.filter(|it| !it.is_empty()).unwrap_or("no reason given".into());
        check_reason(&reason).map_err(|error| refuse(error.to_string()))?;
        let caller = parts.extensions.remove().expect("the request has been authorised");
        Ok(Self { shared: shared.clone(), caller, reason })
    }
}

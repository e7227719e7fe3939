//! Takes notes for a chain, and answers once they are committed.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use qgate_audit::NewRemark;
use qgate_audit::prune::NewStart;
use qgate_chain::Origin;
use tokio::time::{sleep, timeout};

use super::access::Caller;
use super::monitor::call;
use super::refusal::Refusal;
use super::shared::{Node, Shared};
use crate::{Backend, BackendError};

/// A command waits 5 s for an answer.
const COMMIT_WAIT: Duration = Duration::from_secs(3);
/// An engine applies its committed records this often.
const LOOK_GAP: Duration = Duration::from_millis(20);

pub(super) async fn take(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    Json(remark): Json<NewRemark>,
) -> Result<Json<()>, Refusal> {
    remark.check().map_err(BackendError::from)?;
    log(&shared, caller, &remark.cell.clone(), move |node, cell, person| {
        node.remark(NewRemark { cell, ..remark }, person)
    })
    .await
}

pub(super) async fn take_pruning(
    State(shared): Node,
    Extension(caller): Extension<Caller>,
    Json(start): Json<NewStart>,
) -> Result<Json<()>, Refusal> {
    log(&shared, caller, &start.cell.clone(), move |node, cell, person| {
        node.note_pruning(NewStart { cell, ..start }, person)
    })
    .await
}

/// `offer` gets the proper spelling of the cell's name, and the caller's name.
async fn log(
    shared: &Shared,
    caller: Caller,
    cell: &str,
    offer: impl FnOnce(&dyn Backend, String, String) -> Result<Origin, BackendError> + Send + 'static,
) -> Result<Json<()>, Refusal> {
    let identity = shared.identity();
    let cell = identity.plant.cells.iter().find(|it| it.name.eq_ignore_ascii_case(cell));
    let cell = cell.ok_or_else(Refusal::no_such_cell)?;
    caller.check_cell(&identity.plant, &cell.name)?;
    if !cell.has_node(&identity.node.name) {
        let cure = format!("send the notes of {} to one of {}", cell.name, cell.nodes.join(", "));
        return Err(Refusal(StatusCode::BAD_REQUEST, cure));
    }
    let _place = shared.rooms.remarks.try_acquire().map_err(|_| {
        Refusal(StatusCode::TOO_MANY_REQUESTS, "this node is taking as many notes as it may".into())
    })?;
    let name = cell.name.clone();
    let origin = call(&shared.backend, move |node| offer(node, name, caller.name)).await?;
    let committed = async {
        loop {
            sleep(LOOK_GAP).await;
            let cell = cell.name.clone();
            if call(&shared.backend, move |node| node.has_committed(&cell, origin)).await
                == Ok(true)
            {
                return Json(());
            }
        }
    };
    timeout(COMMIT_WAIT, committed).await.map_err(|_| {
        let doubt = "the note isn't committed yet; it may be once the cell has a quorum";
        Refusal(StatusCode::GATEWAY_TIMEOUT, doubt.into())
    })
}

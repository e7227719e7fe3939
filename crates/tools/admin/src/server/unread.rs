//! Bounds the memory of whole answers that their callers have yet to read.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::refusal::Refusal;

/// A caller that reads nothing for this long is cut off.
pub(super) const READER_STALL_MAX: Duration = Duration::from_secs(60);
const BYTES_MAX: u32 = 64 << 20;
/// Shorter answers fit their sockets, and an order's must never be refused once it is carried out.
const CHARGED_BYTES_MIN: u64 = 64 << 10;

struct Charged {
    answer: Bytes,
    _room: OwnedSemaphorePermit,
}

pub(super) fn room() -> Arc<Semaphore> {
    Semaphore::new(BYTES_MAX as usize).into()
}

pub(super) async fn charge(
    State(room): State<Arc<Semaphore>>,
    response: Response,
) -> Result<Response, Refusal> {
    let Some(len @ CHARGED_BYTES_MIN..) = response.body().size_hint().exact() else {
        return Ok(response);
    };
    let refusal = |why: String| Refusal(StatusCode::SERVICE_UNAVAILABLE, why);
    let _room = room.try_acquire_many_owned(len.min(BYTES_MAX.into()) as u32).map_err(|_| {
        refusal("too many long answers are still unread; ask again in a minute".into())
    })?;
    let (head, body) = response.into_parts();
    let answer = to_bytes(body, usize::MAX).await.map_err(|why| refusal(why.to_string()))?;
    Ok(Response::from_parts(head, Body::from(Bytes::from_owner(Charged { answer, _room }))))
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_answers_are_refused_while_others_lie_unread() {
        let room = room();
        let answer = |len| charge(State(room.clone()), Response::new(vec![0; len].into()));
        let first = answer(40 << 20).await;
        assert!(first.is_ok() && answer(40 << 20).await.is_err() && answer(100).await.is_ok());
        drop(first);
        assert!(answer(40 << 20).await.is_ok());
    }
}

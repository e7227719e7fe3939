//! Who is calling, whether they may, and for how long.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use jiff::Timestamp;
use qgate_config::keys::TokenRole;
use tokio::sync::watch;
use tokio::time::timeout;

use super::refusal::Refusal;
use super::shared::{Channel, Shared};

/// How often an open connection's token is compared with the clock.
const EXPIRY_CHECK_GAP: Duration = Duration::from_secs(1);

/// The token with which a connection last asked. An answer may go on for days.
#[derive(Clone, Default)]
pub(super) struct Presented(watch::Sender<Option<String>>);

impl Presented {
    /// Returns once that token has been revoked or replaced, or has expired.
    pub(super) async fn ended(&self, shared: &Shared) {
        let mut identity = shared.identity.clone();
        let is_valid = |presented: &String| {
            shared
                .identity()
                .access
                .find(presented)
                .is_some_and(|it| it.is_valid_at(Timestamp::now()))
        };
        while self.0.borrow().as_ref().is_none_or(is_valid) {
            if let Ok(Err(_closed)) = timeout(EXPIRY_CHECK_GAP, identity.changed()).await {
                return;
            }
        }
    }
}

pub(super) async fn authorise(
    State((shared, needed)): State<(Arc<Shared>, TokenRole)>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let labels = request.extensions().get::<Channel>().zip(request.extensions().get::<Presented>());
    let (&channel, Presented(in_use)) = labels.expect("the listener labels requests");
    let presented = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, presented)| presented.trim());
    let identity = shared.identity();
    let unauthorised = |reason: &str| Err(Refusal(StatusCode::UNAUTHORIZED, reason.into()));
    let granted = match (channel, presented.and_then(|it| identity.access.find(it))) {
        (Channel::Plain, _) => return unauthorised("this needs https:// and a token"),
        (Channel::Node, _) => TokenRole::Auditor,
        (_, None) => return unauthorised("this needs the token from read.token"),
        (_, Some(token)) if !token.is_valid_at(Timestamp::now()) => {
            return unauthorised("this token has been revoked, or has expired");
        }
        // Refused even for reading, so that nobody gets used to putting it in a browser.
        (Channel::Web, Some(token)) if token.role == TokenRole::Admin => {
            return unauthorised("admin.token is only for qgate's commands; use read.token");
        }
        (_, Some(token)) => token.role,
    };
    if granted < needed {
        return Err(Refusal(StatusCode::FORBIDDEN, "this needs admin.token".into()));
    }
    // A revision that ends its own sender's token is still answered.
    in_use.send_replace(presented.filter(|_| needed < TokenRole::Admin).map(str::to_owned));
    Ok(next.run(request).await)
}

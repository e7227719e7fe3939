//! The answers other than success.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};

use crate::{BackendError, ClientError};

/// An answer other than success, with a sentence for the user.
pub(super) struct Refusal(pub(super) StatusCode, pub(super) String);

impl Refusal {
    pub(super) fn no_such_cell() -> Self {
        Self(StatusCode::NOT_FOUND, "this node knows no cell of that name".into())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let challenge = (self.0 == StatusCode::UNAUTHORIZED)
            .then_some([(header::WWW_AUTHENTICATE, "Bearer realm=\"qgate\"")]);
        (self.0, challenge, self.1 + "\n").into_response()
    }
}

impl From<BackendError> for Refusal {
    fn from(error: BackendError) -> Self {
        let status = match error {
            BackendError::Refused(_) => StatusCode::BAD_REQUEST,
            BackendError::Failed(_) => StatusCode::INTERNAL_SERVER_ERROR,
            BackendError::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.to_string())
    }
}

impl From<ClientError> for Refusal {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Refused(reason) => Self(StatusCode::BAD_REQUEST, reason),
            _ => Self(StatusCode::BAD_GATEWAY, error.to_string()),
        }
    }
}

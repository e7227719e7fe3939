//! How a request to a node can fail.

use std::error::Error;
use std::io;
use std::time::Duration;

use qgate_config::KeyError;

/// Why a node gave no useful answer.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A key file on this machine can't be used.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// There was no connection, or it broke.
    #[error("{}", in_words(.0))]
    Unreachable(#[from] io::Error),
    /// The node took too long.
    #[error("no answer in time")]
    Silent,
    /// The node's key isn't the pinned one.
    #[error("the keys don't match: {0}")]
    Distrust(String),
    /// The node proved its key, and then refused the token. The text says why, if the node did.
    #[error("it doesn't accept our token{0}")]
    TokenRefused(String),
    /// The node won't do it.
    #[error("{0}")]
    Refused(String),
    /// The node failed at it.
    #[error("{0}")]
    Failed(String),
}

impl ClientError {
    pub(super) fn token_refused(reason: &str) -> Self {
        // The node says more only if it knows the token.
        let state = reason.strip_prefix("this token is").map(|state| format!(", which is{state}"));
        Self::TokenRefused(state.unwrap_or_default())
    }

    /// Whether the node proved its key, and then refused the token.
    pub fn is_token_refused(&self) -> bool {
        matches!(self, Self::TokenRefused(_))
    }
}

impl From<hyper_util::client::legacy::Error> for ClientError {
    /// Recovers what the connector said, which the pool only lends out.
    fn from(error: hyper_util::client::legacy::Error) -> Self {
        let cause = error.source().unwrap_or(&error);
        match cause.downcast_ref() {
            Some(Self::Silent) => Self::Silent,
            Some(Self::Distrust(why)) => Self::Distrust(why.clone()),
            Some(Self::Failed(why)) => Self::Failed(why.clone()),
            Some(Self::Unreachable(why)) => io::Error::new(why.kind(), why.to_string()).into(),
            _ => io::Error::new(io::ErrorKind::ConnectionAborted, cause.to_string()).into(),
        }
    }
}

fn in_words(error: &io::Error) -> String {
    use io::ErrorKind as Kind;

    match error.kind() {
        Kind::ConnectionRefused => "its admin port refuses connections".into(),
        Kind::HostUnreachable | Kind::NetworkUnreachable => "there is no route to it".into(),
        Kind::ConnectionReset | Kind::ConnectionAborted | Kind::UnexpectedEof => {
            "the connection to it broke".into()
        }
        _ => error.to_string(),
    }
}

pub(super) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, ClientError> {
    tokio::time::timeout(limit, work).await.unwrap_or(Err(ClientError::Silent))
}

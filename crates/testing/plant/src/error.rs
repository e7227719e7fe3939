//! Why a run could not be made or checked. A broken promise is a finding, not an error.

use std::io;
use std::path::Path;

/// The result of anything in this crate that can fail.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a run could not be made or checked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options or files describe no plant that can run.
    #[error("{0}")]
    Invalid(String),
    /// A file, socket or process could not be used.
    #[error("cannot {action}: {cause}")]
    Io {
        /// What was being done.
        action: String,
        /// What the system answered.
        cause: io::Error,
    },
    /// A program failed.
    #[error("{program} failed: {output}")]
    Failed {
        /// The program's command line or role.
        program: String,
        /// The end of what it printed.
        output: String,
    },
    /// The plant did not reach a state in time.
    #[error("gave up waiting for {0}")]
    TimedOut(String),
    /// SIGINT or SIGTERM ended the run.
    #[error("interrupted")]
    Interrupted,
}

/// Names the action behind an I/O error.
pub(crate) trait Context<T>: Sized {
    fn or_cannot(self, action: &str) -> Result<T>;

    fn or_cannot_at(self, action: &str, path: &Path) -> Result<T> {
        self.or_cannot(&format!("{action} {}", path.display()))
    }
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn or_cannot(self, action: &str) -> Result<T> {
        self.map_err(|cause| Error::Io { action: action.to_owned(), cause: cause.into() })
    }
}

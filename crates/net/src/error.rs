//! What can go wrong before a connection carries anything.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the {what} {}: {why}", path.display())]
    File { what: &'static str, path: PathBuf, why: String },
    #[error("{0:?} is not a user name: use 1 to 64 letters, digits and . _ - @")]
    BadUser(String),
    #[error("cannot make a credential: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("a node needs a node's credential, and this one is {0}'s")]
    NotANode(String),
    #[error(
        "a task of {user} has started this process, so it may not connect as {holder} with {}: use the task API in \
         the task itself or one of its threads, or give this process a credential of {user}", path.display()
    )]
    NotTheTasksUser { user: String, holder: String, path: PathBuf },
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot reach {address}: {source}")]
    Unreachable { address: String, source: io::Error },
    /// Trying again cannot help: the credential or the version is wrong.
    #[error("refused at {address}: {why}")]
    Refused { address: String, why: String },
    #[error("the credential of {0} has been revoked")]
    Revoked(String),
    #[error("no node of the cluster answers ({0})")]
    NoNode(String),
    #[error("the cluster has no node named {0:?}")]
    UnknownNode(String),
}

impl Error {
    pub(crate) fn file(what: &'static str, path: &Path, why: impl ToString) -> Self {
        Self::File { what, path: path.to_owned(), why: why.to_string() }
    }
}

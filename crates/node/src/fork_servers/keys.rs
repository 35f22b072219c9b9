//! Keeps the cluster's keys from the tasks of everyone but the operator, whose they are.

use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::Command;

use hopstep_ring::{ForkServer, hide_from, is_hiding_refused, lend_values};
use tracing::warn;

pub struct Keys {
    files: Vec<PathBuf>,
    /// Unknown before the first try. Once it has worked, a failure is no reason to go without.
    can_hide: Option<bool>,
    lender: Option<OwnedFd>,
}

impl Keys {
    pub fn new(files: Vec<PathBuf>) -> Self {
        Self { files, can_hide: None, lender: None }
    }

    /// The two commands are alike, as one that has been made to hide cannot be used without.
    pub fn spawn_without(&mut self, mut hidden: Command, plain: Command) -> io::Result<ForkServer> {
        if self.can_hide == Some(false) {
            return ForkServer::spawn(plain);
        }
        hide_from(&mut hidden, &self.files);
        match ForkServer::spawn(hidden) {
            Ok(mut server) => {
                self.can_hide = Some(true);
                self.lend_to(&mut server).map(|()| server)
            }
            Err(why) if self.can_hide.is_none() && is_hiding_refused(&why) => {
                let server = ForkServer::spawn(plain)?;
                warn!(
                    "every user's tasks can read this node's keys, as the machine allows it no namespace: {why}"
                );
                self.can_hide = Some(false);
                Ok(server)
            }
            Err(error) => Err(error),
        }
    }

    pub fn lend_to(&mut self, server: &mut ForkServer) -> io::Result<()> {
        let lender = self.lender.take().map_or_else(lend_values, Ok)?;
        server.set_lender(self.lender.insert(lender).try_clone()?);
        Ok(())
    }
}

//! The attempts that lead from a retried place down to a stop.

use std::sync::Arc;

use hopstep_protocol::debug::Who;

use crate::Stop;

#[derive(Clone)]
pub(super) struct Line {
    pub stop: Arc<Stop>,
    /// How many of the stop's ancestors lie above it.
    pub depth: usize,
}

impl Line {
    /// From the outermost attempt that passes the test, if any does.
    pub fn from_first(stop: &Arc<Stop>, test: impl Fn(&Who) -> bool) -> Option<Self> {
        Some(Self { depth: stop.chain().position(test)?, stop: stop.clone() })
    }

    pub fn hops(&self) -> impl Iterator<Item = &Who> {
        self.stop.chain().skip(self.depth)
    }
}

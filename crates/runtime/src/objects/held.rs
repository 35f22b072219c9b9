//! Going through the bytes that a node holds, to put the same bytes from a file in their place.

use std::sync::Arc;

use bytes::Bytes;
use hopstep_protocol::{Outcome, Spec};

use super::copies::COUNTED_BYTES;

/// The function gives `None` for bytes that are to stay.
pub struct Replacer<'f>(pub &'f mut dyn FnMut(&Bytes) -> Option<Bytes>);

impl Replacer<'_> {
    fn other(&mut self, bytes: &Bytes) -> Option<Bytes> {
        (bytes.len() >= COUNTED_BYTES).then(|| self.0(bytes))?
    }

    pub fn in_bytes(&mut self, bytes: &mut Bytes) {
        if let Some(other) = self.other(bytes) {
            *bytes = other;
        }
    }

    pub fn in_outcome(&mut self, outcome: &mut Outcome) {
        if let Outcome::Value(payload) | Outcome::Raised(payload) = outcome {
            self.in_bytes(&mut payload.bytes);
        }
    }

    pub fn in_spec(&mut self, spec: &mut Arc<Spec>) {
        if let Some(other) = self.other(&spec.call.args.bytes) {
            Arc::make_mut(spec).call.args.bytes = other;
        }
    }
}

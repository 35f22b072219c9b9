//! What a node must know of a code bundle to choose the fork server for its workers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::wire;

/// Ends a bundle that has its needs. No source text does, so 0.3.0's bundles have none.
const MARK: &[u8] = b"\0needs\0";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// From `init(runtime_env=)`.
    pub env: BTreeMap<String, String>,
    /// The top-level names of the installed libraries that the code imports anywhere. `None` if nothing may be
    /// imported ahead of the code, as it prepares the process for its libraries.
    pub libraries: Option<BTreeSet<String>>,
}

impl Needs {
    pub fn append_to(&self, bundle: &mut Vec<u8>) {
        let encoded = wire::encode_one(self);
        bundle.extend([&encoded, &(encoded.len() as u32).to_le_bytes()[..], MARK].concat());
    }

    pub fn of(bundle: &[u8]) -> Self {
        let read = || {
            let (rest, length) = bundle.strip_suffix(MARK)?.split_last_chunk()?;
            wire::decode_one(&rest[rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..]).ok()
        };
        read().unwrap_or_default()
    }
}

/// An import that a worker has begun, outside any library's own import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    pub module: String,
    /// The client's code or data asked for it, and it is not in the standard library.
    pub is_chosen: bool,
}

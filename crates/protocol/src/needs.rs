//! What a node must know of a code bundle to choose the fork server for its workers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::wire;

/// Ends a bundle that has its needs. No source text does, so 0.3.0's bundles have none.
const MARK: &[u8] = b"\0needs\0";

/// Saved jobs store this, so fields are only ever added at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// From `init(runtime_env=)`.
    pub env: BTreeMap<String, String>,
    /// The modules of the installed libraries that the code imports anywhere. `None` if nothing may be
    /// imported ahead of the code.
    pub libraries: Option<BTreeSet<String>>,
    /// The only modules of theirs that may be, if a task may prepare its process for the others.
    pub only: Option<BTreeSet<String>>,
    /// From `init(preload=)`.
    pub preload: Vec<String>,
}

impl Needs {
    pub fn append_to(&self, bundle: &mut Vec<u8>) {
        let encoded = wire::encode_one(self);
        bundle.extend([&encoded, &(encoded.len() as u32).to_le_bytes()[..], MARK].concat());
    }

    pub fn of(bundle: &[u8]) -> Self {
        let encoded = Self::split(bundle).1;
        // Bundles up to 0.5.0 have only the first two.
        let earlier =
            |_| wire::decode_one(encoded).map(|(env, libraries)| Self { env, libraries, ..Self::default() });
        wire::decode_one(encoded).or_else(earlier).unwrap_or_default()
    }

    /// What comes before the needs, and their encoding.
    pub fn split(bundle: &[u8]) -> (&[u8], &[u8]) {
        let split = || {
            let (rest, length) = bundle.strip_suffix(MARK)?.split_last_chunk()?;
            rest.split_at_checked(rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?)
        };
        split().unwrap_or((bundle, &[]))
    }

    pub fn permits(&self, import: &Import) -> bool {
        !import.is_chosen || self.only.as_ref().is_none_or(|only| only.contains(&import.module))
    }
}

/// An import that a worker has begun, outside any library's own import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    pub module: String,
    /// The client's code or data asked for it, and it is not in the standard library.
    pub is_chosen: bool,
}

/// Environment variables that code sets. `None` is for one that it removes.
pub type Variables = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_needs_of_an_earlier_release_are_read() {
        let env = BTreeMap::from([("A".to_owned(), "1".to_owned())]);
        let libraries = Some(BTreeSet::from(["pandas".to_owned()]));
        let encoded = wire::encode_one(&(&env, &libraries));
        let bundle = [b"code", &encoded[..], &(encoded.len() as u32).to_le_bytes(), MARK].concat();
        assert_eq!(Needs::of(&bundle), Needs { env, libraries, ..Needs::default() });
        assert_eq!(Needs::split(&bundle).0, b"code");
        assert_eq!(Needs::of(b"code"), Needs::default());
    }
}

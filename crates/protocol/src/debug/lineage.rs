//! The attempts that led to a marked task.
//!
//! Every task of a chain has all its ancestors. So the distant ones are sealed in segments, each of which a process
//! holds and decodes once, however many markers bring it.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex, Weak};

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Hop;
use crate::wire;

/// Only this many of a task's nearest ancestors keep their variables, or a deep recursion's markers would be huge.
const HOPS_WITH_VARIABLES: usize = 16;
const SEGMENT_HOPS: usize = 32;

/// Outermost first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    distant: Vec<Segment>,
    near: Vec<Arc<Hop>>,
}

impl Lineage {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Hop>> {
        self.distant.iter().flat_map(|segment| &segment.0.hops).chain(&self.near)
    }

    pub fn to_vec(&self) -> Vec<Arc<Hop>> {
        self.iter().cloned().collect()
    }

    pub fn push(&mut self, hop: Arc<Hop>) {
        self.near.push(hop);
        if let Some(distant) = self.near.iter_mut().nth_back(HOPS_WITH_VARIABLES) {
            Arc::make_mut(distant).frames.iter_mut().for_each(|frame| frame.variables.clear());
        }
        if self.near.len() >= SEGMENT_HOPS + HOPS_WITH_VARIABLES {
            let hops: Vec<_> = self.near.drain(..SEGMENT_HOPS).collect();
            let encoded = wire::encode_one(&hops);
            self.distant.push(Segment::find(&encoded).unwrap_or_else(|| Segment::new(hops, encoded.into())));
        }
    }

    /// Whether any of them is a retry.
    pub fn has_retry(&self) -> bool {
        self.distant.iter().any(|segment| segment.0.has_retry) || has_retry(&self.near)
    }
}

impl FromIterator<Arc<Hop>> for Lineage {
    fn from_iter<I: IntoIterator<Item = Arc<Hop>>>(hops: I) -> Self {
        let mut lineage = Self::default();
        hops.into_iter().for_each(|hop| lineage.push(hop));
        lineage
    }
}

fn has_retry(hops: &[Arc<Hop>]) -> bool {
    hops.iter().any(|hop| hop.who.may_repeat())
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Segment(Arc<Sealed>);

#[derive(Debug, PartialEq, Eq)]
struct Sealed {
    hops: Vec<Arc<Hop>>,
    has_retry: bool,
    encoded: Bytes,
}

type Segments = HashMap<Bytes, Weak<Sealed>, rustc_hash::FxBuildHasher>;

/// This process's live segments, by their encoding.
static SEGMENTS: LazyLock<Mutex<Segments>> = LazyLock::new(Mutex::default);

fn segments() -> std::sync::MutexGuard<'static, Segments> {
    SEGMENTS.lock().expect("nothing panics under this lock")
}

impl Segment {
    fn find(encoded: &[u8]) -> Option<Self> {
        segments().get(encoded)?.upgrade().map(Self)
    }

    fn new(hops: Vec<Arc<Hop>>, encoded: Bytes) -> Self {
        let sealed = Arc::new(Sealed { has_retry: has_retry(&hops), hops, encoded: encoded.clone() });
        segments().insert(encoded, Arc::downgrade(&sealed));
        Self(sealed)
    }
}

impl Drop for Sealed {
    fn drop(&mut self) {
        let mut segments = segments();
        // Another thread may have made an equal one meanwhile.
        if segments.get(&self.encoded).is_some_and(|listed| listed.strong_count() == 0) {
            segments.remove(&self.encoded);
        }
    }
}

impl Serialize for Segment {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.encoded)
    }
}

impl<'de> Deserialize<'de> for Segment {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let encoded = <&[u8]>::deserialize(from)?;
        if let Some(known) = Self::find(encoded) {
            return Ok(known);
        }
        let hops = wire::decode_one(encoded).map_err(Error::custom)?;
        Ok(Self::new(hops, Bytes::copy_from_slice(encoded)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::debug::{AttemptAt, Frame, LaunchFrame, Who};
    use crate::{PeerId, TaskId, Ticket};

    fn hop(depth: u32) -> Arc<Hop> {
        let who = Who {
            at: AttemptAt { peer: PeerId(1), ticket: Ticket(depth.into()) },
            task: TaskId { origin: 1, serial: depth.into() },
            attempt: if depth == 3 { 2 } else { 1 },
            depth,
            callers: 0,
            retry_above: None,
            fingerprint: Default::default(),
            node: "n0".into(),
            function: "chain".into(),
        };
        let frame = Frame { function: "chain".into(), file: "chain.py".into(), line: 1 };
        Arc::new(Hop {
            who,
            frames: vec![LaunchFrame { frame, call: 1, variables: vec![Default::default()] }],
        })
    }

    #[test]
    fn a_long_lineage_travels_whole_and_is_held_once() {
        let encoded = wire::encode_one(&(0..200).map(hop).collect::<Lineage>());
        let [first, second] = [(); 2].map(|()| wire::decode_one::<Lineage>(&encoded).unwrap());
        assert!(first.iter().map(|hop| hop.who.depth).eq(0..200));
        assert!(first.iter().all(|hop| hop.frames[0].variables.is_empty() == (hop.who.depth < 184)));
        assert!(first.has_retry() && !(4..200).map(hop).collect::<Lineage>().has_retry());
        assert_eq!(first.iter().zip(second.iter()).filter(|(a, b)| Arc::ptr_eq(a, b)).count(), 160);
        drop((first, second));
        assert!(segments().is_empty());
    }
}

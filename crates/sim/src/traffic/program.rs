//! What a task does. It travels as the task's arguments.

use std::time::Duration;

use hopstep_protocol::{BlobId, Call, Function, ObjectId, Options, Payload, TaskId};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::millis;

const PARENT_MS: f64 = 0.3;
/// The times that stand for Kestrel's typical and short tasks.
const TYPICAL: f64 = -1.0;
const SHORT: f64 = -0.1;
const LEAVES: [u32; 2] = [3, 4];

#[derive(Clone, Copy)]
pub enum Program {
    /// It launches so many children, each of which launches so many leaves.
    Root {
        legs: u32,
        leaves: u32,
        leaf_ms: f64,
    },
    Parent {
        leaves: u32,
        leaf_ms: f64,
    },
    /// A leaf that holds its slot, and no core.
    Sleep {
        ms: f64,
    },
    /// A negative time stands for Kestrel's, which is drawn.
    Leaf {
        ms: f64,
    },
}

impl Program {
    pub fn even_job(leaf_ms: f64) -> Self {
        Self::Root { legs: LEAVES[0], leaves: LEAVES[1], leaf_ms }
    }

    pub fn kestrel_job(rng: &mut SmallRng, is_short: bool) -> Self {
        let leaf_ms = if is_short { SHORT } else { TYPICAL };
        Self::Root { legs: (rng.random::<f64>().powf(-1.05) as u32).min(64), leaves: 2, leaf_ms }
    }

    pub fn work(self, rng: &mut SmallRng) -> Duration {
        millis(match self {
            Self::Leaf { ms: ms @ ..0.0 } => {
                -ms * ((0.7 * (1.0 - rng.random::<f64>()).powf(-0.6)).min(20.0) + 1.0)
            }
            Self::Leaf { ms } | Self::Sleep { ms } => ms,
            Self::Root { .. } | Self::Parent { .. } => PARENT_MS,
        })
    }

    pub fn children(self) -> Vec<Self> {
        match self {
            Self::Root { legs, leaves, leaf_ms } => vec![Self::Parent { leaves, leaf_ms }; legs as usize],
            Self::Parent { leaves, leaf_ms } => vec![Self::Leaf { ms: leaf_ms }; leaves as usize],
            Self::Leaf { .. } | Self::Sleep { .. } => Vec::new(),
        }
    }

    /// With that of all its descendants.
    pub fn total_work(self, rng: &mut SmallRng) -> Duration {
        self.work(rng) + self.children().into_iter().map(|it| it.total_work(rng)).sum::<Duration>()
    }

    pub fn call(self, task: TaskId, code: BlobId, table: &[ObjectId]) -> Call {
        let (index, numbers) = match self {
            Self::Root { legs, leaves, leaf_ms } => (0, [legs.into(), leaves.into(), leaf_ms]),
            Self::Parent { leaves, leaf_ms } => (1, [0.0, leaves.into(), leaf_ms]),
            Self::Leaf { ms } => (2, [0.0, 0.0, ms]),
            Self::Sleep { ms } => (3, [0.0, 0.0, ms]),
        };
        let args = Payload { bytes: numbers.map(f64::to_le_bytes).concat().into(), refs: table.into() };
        let options = Options { spread: index > 0, ..Options::default() };
        Call { task, code, function: Function { group: code, index }, args, deps: Vec::new(), options }
    }

    pub fn of(call: &Call) -> Self {
        let number = |index: usize| f64::from_le_bytes(call.args.bytes.as_chunks().0[index]);
        let (legs, leaves, leaf_ms) = (number(0) as u32, number(1) as u32, number(2));
        match call.function.index {
            0 => Self::Root { legs, leaves, leaf_ms },
            1 => Self::Parent { leaves, leaf_ms },
            2 => Self::Leaf { ms: leaf_ms },
            _ => Self::Sleep { ms: leaf_ms },
        }
    }
}

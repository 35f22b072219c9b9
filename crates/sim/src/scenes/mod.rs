//! Rare orders of events that a seed once found, played to one runtime by hand, as seeds drift with the code.

mod executor;
mod owner;

use std::time::Duration;

use hopstep_protocol::{BlobId, Call, Function, Member, PeerId, TaskId};

const NODE: PeerId = PeerId::node(1);
const CLIENT: PeerId = PeerId::guest(0xa1);
const SESSION: PeerId = PeerId::guest(0xe1);
const CODE: BlobId = BlobId([1; 16]);
const SECOND: Duration = Duration::from_secs(1);

fn call(task: TaskId) -> Call {
    let (args, deps, options) = Default::default();
    Call { task, code: CODE, function: Function { group: CODE, index: 0 }, args, deps, options }
}

fn the_node() -> Member {
    let (name, address, data_dir) = Default::default();
    Member { name, peer: NODE, incarnation: 1, address, slots: 1, pid: 0, data_dir, up: true }
}

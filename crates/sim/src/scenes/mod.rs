//! Rare orders of events that a seed once found, played to one runtime by hand, as seeds drift with the code.

mod attaching;
mod bounces;
mod children;
mod executor;
mod heirs;
mod landings;
mod last_word;
mod loans;
mod lost_holds;
mod needs;
mod owner;
mod races;
mod rivals;

use std::time::Duration;

use hopstep_protocol::{Member, PeerId};

use crate::plan::{CODE, call};

const NODE: PeerId = PeerId::node(1);
const CLIENT: PeerId = PeerId::guest(0xa1);
const SESSION: PeerId = PeerId::guest(0xe1);
const SECOND: Duration = Duration::from_secs(1);

fn the_node() -> Member {
    let (name, address, data_dir) = Default::default();
    Member { name, peer: NODE, incarnation: 1, address, slots: 1, pid: 0, data_dir, up: true }
}

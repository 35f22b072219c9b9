//! Rare orders of events that a seed once found, played to one runtime by hand, as seeds drift with the code.

mod adoptions;
mod attaching;
mod backups;
mod batches;
mod bounces;
mod bursts;
mod busy_parents;
mod cells;
mod children;
mod clocks;
mod copies;
mod cut_off_owners;
mod executor;
mod intake;
mod landings;
mod lapses;
mod last_word;
mod later_owners;
mod lent_refs;
mod light_clients;
mod loans;
mod lost_holds;
mod lost_nodes;
mod mailboxes;
mod moves;
mod names;
mod needs;
mod owner;
mod pins;
mod races;
mod rivals;
mod rushes;
mod saved;
mod slow_programs;
mod standing_catches;
mod turns;
mod unmarked;
mod warm_nodes;
mod warming;
mod wide_jobs;
mod widths;
mod work;
mod zones;

use std::time::Duration;

use hopstep_protocol::debug::{AgentMessage, AttemptAt, Clearance, Command, Debug, LaunchCommand};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Member, PeerId, TaskId, Ticket};

use crate::plan::{CODE, call};

const NODE: PeerId = PeerId::node(1);
const CLIENT: PeerId = PeerId::guest(0xa1);
const SESSION: PeerId = PeerId::guest(0xe1);
const SECOND: Duration = Duration::from_secs(1);

fn the_node() -> Member {
    let (name, address, data_dir) = Default::default();
    Member {
        name,
        peer: NODE,
        incarnation: 1,
        address,
        slots: 1,
        pid: 0,
        data_dir,
        up: true,
        ..Member::default()
    }
}

/// What a session says to a launch that is to adopt this attempt, or else to run.
fn clear(task: TaskId, adopt: Option<AttemptAt>, is_held: bool) -> Command {
    let run = Clearance::Run { is_caught: false, version: is_held.into() };
    let clearance = adopt.map_or(run, |at| Clearance::Adopt {
        at,
        version: 1,
        renames: Default::default(),
        is_caught: false,
        is_paused: is_held,
    });
    Command::Launch(Box::new(LaunchCommand::Clear(task, clearance)))
}

/// The attempt that this message is to adopt.
fn adopts(message: &Message) -> Option<Ticket> {
    let Message::Debug(debug) = message else { return None };
    if let Debug::Agent(AgentMessage::Adopt(adoption)) = &**debug { Some(adoption.ticket) } else { None }
}

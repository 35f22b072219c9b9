//! Feeds the state machines messages that no honest peer would send.
//!
//! Any bytes stand for a run of events. The property tests here and the fuzz targets both call these two
//! functions, which panic if the run makes a state machine panic or send without end.

mod choices;
mod runtime;
mod session;

use hopstep_protocol::peer::Message;
use hopstep_protocol::{Identity, Member, PeerId, Role, wire};
pub use runtime::runtime;
use serde::Deserialize;
pub use session::session;

/// Three nodes, a client and a session.
const PEERS: [PeerId; 5] = [PeerId(1), PeerId(2), PeerId(3), PeerId(1 << 63 | 4), PeerId(1 << 63 | 5)];
/// Far more than any one event has reason to cause.
const MAX_OUTPUTS: usize = 200_000;

/// A message as it was sent, or with one byte of its encoding changed.
#[derive(Debug, Deserialize)]
struct Sent {
    message: Message,
    is_whole: u8,
    damage: (u8, u8),
}

impl Sent {
    fn arrive(self) -> Vec<Message> {
        let mut bytes = Vec::new();
        wire::encode(&self.message, &mut bytes);
        if self.is_whole > 230 {
            let at = usize::from(self.damage.0) % bytes.len();
            bytes[at] = self.damage.1;
        }
        wire::decode(&bytes).map_while(Result::ok).collect()
    }
}

fn member(peer: PeerId, up: bool) -> Member {
    let (name, address, data_dir) = (format!("n{}", peer.0), String::new(), String::new());
    Member { name, peer, incarnation: 1, address, slots: 1, pid: 1, data_dir, up, ..Member::default() }
}

fn oncall() -> Identity {
    Identity { user: "ada".into(), role: Role::Oncall }
}

fn pick<T>(among: &[T], choice: u8) -> Option<&T> {
    among.get(usize::from(choice).checked_rem(among.len())?)
}

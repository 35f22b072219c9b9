//! What nodes and guests have in common.

use hopstep_protocol::Member;

use crate::link::Links;
use crate::members::Members;
use crate::peers::Peers;

pub(crate) struct Shared {
    pub links: Links,
    pub peers: Peers,
    pub members: Members,
}

impl Shared {
    /// Tells `announce` each piece of news, before the `Lost` that it may cause.
    pub fn update_member(&mut self, member: &Member, mut announce: impl FnMut(&mut Self, &Member)) {
        for news in self.members.update(member) {
            announce(self, &news);
            if news.up {
                // What was sent before its address was known went nowhere.
                self.peers.ping(news.peer);
            } else {
                self.peers.end_for_good(news.peer);
            }
        }
        if !member.up {
            self.peers.end_for_good(member.peer);
        }
    }
}

//! The latest life of every named node.

use std::collections::BTreeMap;

use hopstep_protocol::survey::CancelOrder;
use hopstep_protocol::{Member, PeerId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Members {
    /// Lives' numbers can be compared only within one.
    pub era: u64,
    /// On a node: that of its cluster.
    pub descent: crate::Descent,
    /// On a node: a life up to this `number` that it does not list is over.
    pub lives: u64,
    /// On a node: the latest, oldest first.
    pub cancels: Vec<CancelOrder>,
    by_name: BTreeMap<String, Member>,
    /// Of those that are up.
    addresses: FxHashMap<PeerId, String>,
    /// The voters of a large cluster. They are relays and gateways only when no other node will do.
    pub dedicated: Vec<PeerId>,
    draining: Vec<PeerId>,
}

impl Members {
    /// Forgets the lives that another era does not list, which must all be down.
    pub fn begin(&mut self, era: u64, is_listed: impl Fn(&Member) -> bool) {
        self.era = era;
        self.by_name.retain(|_, member| is_listed(member));
    }

    pub fn forget(&mut self, name: &str) {
        self.by_name.remove(name);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Member> {
        self.by_name.values()
    }

    pub fn named(&self, name: &str) -> Option<&Member> {
        self.by_name.get(name)
    }

    pub fn address(&self, node: PeerId) -> Option<&str> {
        self.addresses.get(&node).map(String::as_str)
    }

    /// A node that is draining is avoided too.
    pub fn is_dedicated(&self, node: PeerId) -> bool {
        self.dedicated.contains(&node) || self.is_draining(node)
    }

    pub fn is_draining(&self, node: PeerId) -> bool {
        self.draining.contains(&node)
    }

    /// Returns what is news. A name's new life ends its old one, and old news changes nothing.
    pub fn update(&mut self, member: &Member) -> Vec<Member> {
        let mut news = Vec::new();
        match self.by_name.get(&member.name) {
            Some(old)
                if old == member || (old.number, old.incarnation) > (member.number, member.incarnation) =>
            {
                return news;
            }
            Some(old) if old.peer == member.peer && !old.up => return news,
            Some(old) if old.peer != member.peer && old.up => news.push(Member { up: false, ..old.clone() }),
            _ => {}
        }
        news.push(member.clone());
        self.by_name.insert(member.name.clone(), member.clone());
        for member in &news {
            self.draining.retain(|node| *node != member.peer);
            self.draining.extend(member.is_draining().then_some(member.peer));
            if member.up {
                self.addresses.insert(member.peer, member.address.clone());
            } else {
                self.addresses.remove(&member.peer);
            }
        }
        news
    }
}

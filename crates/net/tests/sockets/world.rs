//! Nodes and guests on real sockets, each driven by a task of its own.

use std::collections::HashMap;
use std::time::Duration;

use hopstep_net::{Authority, Cluster, Credential, Event, Listener, Net, NodeAddress};
use hopstep_protocol::{GuestKind, Identity, Member, PeerId, Role, wire};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::proxy::{Flow, Proxy};

/// For what has no deadline of its own.
pub const PATIENCE: Duration = Duration::from_secs(10);

enum Order {
    Call(Box<dyn FnOnce(&mut Net) + Send>),
    Freeze(Duration),
    Close,
}

pub struct Peer {
    pub id: PeerId,
    orders: mpsc::UnboundedSender<Order>,
    events: mpsc::UnboundedReceiver<Event>,
    task: JoinHandle<()>,
}

impl Peer {
    pub fn drive(mut net: Net) -> Self {
        let (orders, mut inbox) = mpsc::unbounded_channel();
        let (outbox, events) = mpsc::unbounded_channel();
        let id = net.me();
        let task = tokio::spawn(async move {
            loop {
                tokio::select! {
                    event = net.next() => drop(outbox.send(event)),
                    order = inbox.recv() => match order {
                        Some(Order::Call(call)) => call(&mut net),
                        Some(Order::Freeze(time)) => sleep(time).await,
                        Some(Order::Close) => return net.close().await,
                        None => return,
                    },
                }
                net.flush();
            }
        });
        Self { id, orders, events, task }
    }

    pub fn tell(&self, call: impl FnOnce(&mut Net) + Send + 'static) {
        let _ = self.orders.send(Order::Call(Box::new(call)));
    }

    pub async fn ask<T: Send + 'static>(&self, call: impl FnOnce(&mut Net) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        self.tell(|net| drop(answer.send(call(net))));
        answered.await.unwrap()
    }

    pub fn freeze(&self, seconds: f64) {
        let _ = self.orders.send(Order::Freeze(Duration::from_secs_f64(seconds)));
    }

    pub async fn kill(&mut self) {
        self.task.abort();
        let _ = (&mut self.task).await;
    }

    pub fn close(&self) {
        let _ = self.orders.send(Order::Close);
    }

    /// Each number is a batch of its own.
    pub fn send(&self, to: PeerId, numbers: std::ops::Range<u32>) {
        for number in numbers {
            self.tell(move |net| net.queue(to, &number));
        }
    }

    /// Exactly these numbers come next, and no channel is lost meanwhile.
    pub async fn receive(&mut self, sender: PeerId, mut numbers: std::ops::Range<u32>) {
        while !numbers.is_empty() {
            match self.next(PATIENCE, |event| matches!(event, Event::Batch { .. } | Event::Lost(_))).await {
                Some(Event::Batch { from, bytes }) if from == sender => {
                    for number in wire::decode::<u32>(&bytes) {
                        assert_eq!(number.ok(), numbers.next());
                    }
                }
                other => panic!("{other:?} came instead of {numbers:?}"),
            }
        }
    }

    /// Skips the events that are not wanted.
    pub async fn next(&mut self, within: Duration, wanted: impl Fn(&Event) -> bool) -> Option<Event> {
        let search = async {
            loop {
                if let Some(event) = Some(self.events.recv().await?).filter(&wanted) {
                    return Some(event);
                }
            }
        };
        timeout(within, search).await.ok().flatten()
    }

    pub async fn expect(&mut self, within: Duration, event: Event) {
        assert!(self.next(within, |it| *it == event).await.is_some(), "no {event:?} within {within:?}");
    }
}

pub async fn exchange(a: &mut Peer, b: &mut Peer, numbers: std::ops::Range<u32>) {
    a.send(b.id, numbers.clone());
    b.receive(a.id, numbers.clone()).await;
    b.send(a.id, numbers.clone());
    a.receive(b.id, numbers).await;
}

pub async fn introduce(nodes: &[Peer], members: &[Member]) {
    for node in nodes {
        let members = members.to_vec();
        node.ask(move |net| members.iter().for_each(|member| net.set_member(member))).await;
    }
}

pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

pub struct World {
    pub authority: Authority,
    pub members: Vec<Member>,
    pub cluster: Cluster,
    /// By who dials, and whom.
    pub proxies: HashMap<(usize, usize), Proxy>,
}

impl World {
    /// Each of the `proxied` pairs of nodes is joined through proxies.
    pub async fn start<const N: usize>(proxied: &[(usize, usize)]) -> (Self, [Peer; N]) {
        let cluster = Cluster { nodes: Vec::new(), credential: "unused".into(), ..Cluster::default() };
        let authority = Authority::create().unwrap();
        let mut world = Self { authority, members: Vec::new(), cluster, proxies: HashMap::new() };
        let nodes = std::array::from_fn(|_| world.add_node());
        for (from, to) in proxied.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
            world.proxies.insert((from, to), Proxy::to(world.members[to].address.clone()).await);
        }
        for (from, node) in nodes.iter().enumerate() {
            for (to, mut member) in world.members.iter().cloned().enumerate() {
                if let Some(proxy) = world.proxies.get(&(from, to)) {
                    member.address = proxy.address.clone();
                }
                node.ask(move |net| net.set_member(&member)).await;
            }
        }
        (world, nodes)
    }

    /// Every node is known, to nodes and guests alike, only by the address of a proxy: `proxies[&(i, i)]`.
    pub async fn behind_proxies(ids: impl IntoIterator<Item = PeerId>) -> (Self, Vec<Peer>) {
        // Each link takes four sockets here.
        raise_file_limit();
        let (mut world, []) = Self::start(&[]).await;
        let nodes: Vec<_> = ids.into_iter().map(|id| world.add_node_as(id)).collect();
        for (index, member) in world.members.iter_mut().enumerate() {
            let proxy = Proxy::to(member.address.clone()).await;
            member.address.clone_from(&proxy.address);
            world.cluster.nodes[index].address.clone_from(&proxy.address);
            world.proxies.insert((index, index), proxy);
        }
        introduce(&nodes, &world.members).await;
        (world, nodes)
    }

    /// No node is told of it.
    pub fn add_node(&mut self) -> Peer {
        self.add_node_as(PeerId::node(rand::random()))
    }

    pub fn add_node_as(&mut self, peer: PeerId) -> Peer {
        let (listener, _) = Listener::bind("127.0.0.1:0", &self.credential("node", Role::Node)).unwrap();
        let (name, address) = (format!("n{}", self.members.len()), listener.local_addr().to_string());
        self.cluster.nodes.push(NodeAddress { name: name.clone(), address: address.clone() });
        let data_dir = String::new();
        self.members.push(Member {
            name,
            peer,
            incarnation: 1,
            address,
            slots: 1,
            pid: 1,
            data_dir,
            up: true,
            ..Member::default()
        });
        Peer::drive(Net::node(peer, listener))
    }

    pub fn credential(&self, user: &str, role: Role) -> Credential {
        self.authority.issue(&Identity { user: user.into(), role }).unwrap()
    }

    pub async fn guest(&self, user: &str, node: &str) -> Peer {
        let credential = self.credential(user, Role::Engineer);
        Peer::drive(Net::guest(&self.cluster, &credential, GuestKind::Session, Some(node)).await.unwrap())
    }

    pub fn set_flow(&self, flow: Flow) {
        self.proxies.values().for_each(|proxy| proxy.set(flow));
    }
}

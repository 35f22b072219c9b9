//! A debugged script's `shutdown`. Its connection stays, so the nodes have to be told.

use hopstep_protocol::PeerId;
use hopstep_protocol::debug::AgentMessage;
use hopstep_runtime::Runtime;
use hopstep_runtime::view::workers;

use crate::runtime::Host;
use crate::send::tell_agent;

pub(crate) fn announce_shutdown(rt: &mut Runtime<impl Host>) {
    let mut nodes: Vec<_> = rt.peers.live.keys().copied().filter(|_| rt.me.is_guest()).collect();
    nodes.sort_unstable();
    nodes.into_iter().for_each(|node| tell_agent(rt, node, AgentMessage::ShutDown));
}

pub(crate) fn end_workers_of(rt: &mut Runtime<impl Host>, client: PeerId) {
    for worker in workers::workers_where(rt, |worker| worker.profile.client == client.0) {
        workers::drain(rt, worker);
    }
}

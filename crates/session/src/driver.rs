//! The session's thread: it turns the engine between its callers and the network.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use hopstep_net::{Cluster, Event, Net};
use hopstep_protocol::{GuestKind, wire};

use crate::past::{self, Player};
use crate::shared::{LONGEST_SLEEP, Shared, State};
use crate::{Engine, Error, Options, Output, Result};

/// Returns once a node has answered.
pub(crate) fn start(options: Options) -> Result<(Arc<Shared>, JoinHandle<()>)> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(cannot_connect)?;
    let (connected, connection) = mpsc::channel();
    let serve = async move {
        match connect(&options).await {
            Ok((net, shared)) => {
                let guard = CloseOnExit(shared.clone());
                drop(connected.send(Ok(shared)));
                run(net, &guard.0).await;
            }
            Err(error) => drop(connected.send(Err(cannot_connect(error)))),
        }
    };
    let thread = thread::Builder::new().name("hopstep-session".into()).spawn(move || runtime.block_on(serve));
    let thread = thread.map_err(cannot_connect)?;
    Ok((connection.recv().map_err(cannot_connect)??, thread))
}

fn cannot_connect(error: impl ToString) -> Error {
    Error::Connect(error.to_string())
}

/// Even after a panic, no caller is left waiting.
struct CloseOnExit(Arc<Shared>);

impl Drop for CloseOnExit {
    fn drop(&mut self) {
        self.0.state.lock().close("the session's thread has failed".into());
        Player::close(self.0.clone());
    }
}

async fn connect(options: &Options) -> std::result::Result<(Net, Arc<Shared>), hopstep_net::Error> {
    let cluster = Cluster::load(&options.cluster)?;
    let credential = cluster.load_credential()?;
    let kind = if options.tool { GuestKind::Tool } else { GuestKind::Session };
    let net = Net::guest(&cluster, &credential, kind, options.node.as_deref()).await?;
    let mut engine = Engine::new(net.me(), credential.identity().clone(), net.gateway());
    net.members().for_each(|member| engine.on_member(member));
    Ok((net, Arc::new(Shared::new(engine, Player::new(options.clone())))))
}

async fn run(mut net: Net, shared: &Arc<Shared>) {
    let mut woken_by = None;
    loop {
        shared.turn(|state| {
            state.engine.set_isolation(net.isolation());
            while let Some(event) = woken_by.take().or_else(|| net.try_next()) {
                on_event(state, &mut net, event);
            }
        });
        let (outbox, due, closed) = {
            let mut state = shared.state.lock();
            (std::mem::take(&mut state.outbox), shared.next_wake(&state), state.closed.is_some())
        };
        for output in outbox {
            match output {
                Output::Send(to, message) => net.queue(to, &message),
                Output::Watch(peer, on) => net.watch(peer, on),
                Output::Shortcut(node) => net.open_shortcut(node),
                Output::ListGuests => net.ask_guests(),
                Output::Revisit(step, goal, from) => past::revisit(shared.clone(), step, goal, from),
                Output::Copy(order) => past::run_copy(shared.clone(), order),
                Output::EndRun(job) => past::end_run(shared.clone(), job),
                Output::Reply(..) | Output::Update(_) => {}
            }
        }
        net.flush();
        if closed {
            return net.close().await;
        }
        let due = due.into_iter().fold(Instant::now() + LONGEST_SLEEP, Instant::min);
        tokio::select! {
            event = net.next() => woken_by = Some(event),
            () = shared.wake.notified() => {}
            () = tokio::time::sleep_until(due.into()) => {}
        }
    }
}

fn on_event(state: &mut State, net: &mut Net, event: Event) {
    let engine = &mut state.engine;
    match event {
        Event::Batch { from, bytes } => {
            let sender = net.identity(from);
            for message in wire::decode(&bytes) {
                match message {
                    Ok(message) => engine.on_message(from, sender.as_ref(), message),
                    Err(error) => net.reject(from, error),
                }
            }
        }
        Event::Lost(peer) => engine.on_peer_lost(peer),
        Event::Suspected(peer) => engine.on_peer_quiet(peer, true),
        Event::Recovered(peer) => engine.on_peer_quiet(peer, false),
        Event::Quiet(client, quiet) if client.is_guest() => engine.on_peer_quiet(client, quiet),
        Event::Member(member) => engine.on_member(&member),
        Event::Gateway(gateway) => {
            engine.on_gateway(gateway);
            engine.check_lease();
        }
        Event::Guests(guests) => engine.on_guests(guests),
        Event::Refused(why) => state.close(format!("the cluster has ended the session: {why}")),
        _ => {}
    }
}

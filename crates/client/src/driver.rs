//! The client's thread: it turns the runtime between the mailbox and the network.

use std::pin::pin;

use hopstep_net::{Event, Net};
use hopstep_protocol::peer::Message;
use hopstep_protocol::worker::ToWorker;
use hopstep_protocol::{Identity, PeerId, WorkerId, wire};
use hopstep_runtime::{Host, Runtime, Settings};
use tokio::time::{Instant, sleep_until};

use crate::mailbox::Mailbox;
use crate::{Delivery, GIVE_UP_AFTER};

struct ClientHost {
    net: Net,
    told: Vec<ToWorker>,
}

impl Host for ClientHost {
    fn send(&mut self, to: PeerId, message: Message) {
        self.net.queue(to, &message);
    }

    fn tell(&mut self, _worker: WorkerId, message: ToWorker) {
        self.told.push(message);
    }

    fn gateway(&self) -> PeerId {
        self.net.gateway()
    }

    fn route_hint(&mut self, guest: PeerId, via: PeerId) {
        self.net.route_hint(guest, via);
    }

    fn route_to(&self, guest: PeerId) -> Option<PeerId> {
        self.net.route_to(guest)
    }

    fn identity(&self, guest: PeerId) -> Option<Identity> {
        self.net.identity(guest)
    }
}

struct Driver {
    runtime: Runtime<ClientHost>,
    /// When the client fails unless a node answers first, and why.
    failure: Option<(Instant, String)>,
}

pub(crate) async fn run(net: Net, user: &str, mailbox: &Mailbox, mut deliver: impl FnMut(Delivery)) {
    let settings =
        Settings { me: net.me(), name: "client".into(), slots: 0, user: user.into(), seed: rand::random() };
    let runtime = Runtime::new(settings, ClientHost { net, told: Vec::new() });
    let mut driver = Driver { runtime, failure: None };
    let start = Instant::now();
    let mut alarm = pin!(sleep_until(start));
    let mut messages = Vec::new();
    let mut woken_by = None;
    loop {
        let now = Instant::now();
        driver.runtime.set_time(now - start);
        while let Some(event) = woken_by.take().or_else(|| driver.runtime.host.net.try_next()) {
            driver.on_event(event, now);
        }
        let open = mailbox.take(&mut messages);
        let runtime = &mut driver.runtime;
        for message in messages.drain(..) {
            runtime.on_worker(WorkerId::CLIENT, message);
        }
        runtime.settle();
        runtime.host.net.flush();
        mailbox.set_overloaded(runtime.is_overloaded());
        if !runtime.host.told.is_empty() {
            deliver(Delivery::Messages(std::mem::take(&mut runtime.host.told)));
        }
        if !open {
            return runtime.host.net.close().await;
        }
        if let Some((_, why)) = driver.failure.take_if(|(at, _)| *at <= now) {
            mailbox.close();
            return deliver(Delivery::Failed(why));
        }

        // Waking too early is harmless, and cheaper than moving the timer on every turn.
        let timer = runtime.next_wake().and_then(|wake| start.checked_add(wake));
        let failure = driver.failure.as_ref().map(|(at, _)| *at);
        let due = timer.into_iter().chain(failure).fold(now + GIVE_UP_AFTER, Instant::min);
        if alarm.is_elapsed() || due < alarm.deadline() {
            alarm.as_mut().reset(due);
        }
        tokio::select! {
            event = runtime.host.net.next() => woken_by = Some(event),
            () = mailbox.filled() => {}
            () = &mut alarm => {}
        }
    }
}

impl Driver {
    fn on_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Batch { from, bytes } => {
                for message in wire::decode(&bytes) {
                    match message {
                        Ok(message) => self.runtime.on_message(from, message),
                        Err(error) => {
                            tracing::warn!("ending the channel to {from}: {error}");
                            self.runtime.host.net.reset(from);
                        }
                    }
                }
            }
            Event::Lost(peer) => self.runtime.on_peer_lost(peer),
            Event::Quiet(peer, quiet) => self.runtime.on_peer_quiet(peer, quiet),
            Event::Member(member) => self.runtime.on_member(&member),
            Event::Gateway(_) => self.failure = None,
            Event::Unreachable(why) => {
                let why = format!("no node has answered for {} s ({why})", GIVE_UP_AFTER.as_secs());
                self.failure.get_or_insert((now + GIVE_UP_AFTER, why));
            }
            Event::Refused(why) => self.failure = Some((now, why)),
            _ => {}
        }
    }
}

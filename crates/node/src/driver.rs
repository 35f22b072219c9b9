//! The hot loop. Each turn drains every input into the runtime, settles it, and flushes once.

pub mod seldom;

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::Poll::{self, Pending, Ready};
use std::task::{Context, ready};
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use hopstep_control as control;
use hopstep_net::{self as net, Asker};
use hopstep_protocol::worker::FromWorker;
use hopstep_protocol::{Guest, Member, PeerId, WorkerId, spool, wire};
use hopstep_ring::{CoreClaim, Urgency};
use hopstep_runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep};
use tracing::{Level, debug, enabled, warn};

use self::seldom::Seldom;
use crate::drain::{self, Cause, Drain};
use crate::host::NodeHost;
use crate::idle_watch::IdleWatch;
use crate::memory::{Look, Measurements};
use crate::metrics::{self, Scrape};
use crate::pulse::Pulse;
use crate::rings::Strain;
use crate::{Ending, RevokedList, admin};

/// While every slot is busy, the network waits this long unless a worker calls, so that batches grow.
const DOZE: Duration = Duration::from_micros(500);
/// On a home core each of the node's turns also costs its worker a switch, and the caches.
const DOZE_AT_HOME: Duration = Duration::from_micros(1500);
/// A doze that runs out is a wake-up of its own. It saves more than that only while this many tasks come in a second
/// for each slot, or batches come closer together than it lasts (journal/2861).
const LEAST_RATE_TO_DOZE: u32 = 200;
/// A step is some thirty wake-ups in a row. So for this long after a debugging message, a busy node neither dozes nor
/// waits behind its worker (journal/1202-an-alert-node-after-all.md).
#[cfg(feature = "debugger")]
const ALERT_FOR: Duration = Duration::from_millis(4);
/// An idle node wakes this often, to notice that the control group has lost its majority.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// `hopstep top` names a node that has gone this long without taking in a message.
const STALL: Duration = Duration::from_millis(500);

/// The most that one turn takes. A ring can hold 15,000.
const WORKER_MESSAGES: usize = 1024;
/// `HOPSTEP_LOG=turns=debug` logs each turn that is longer than this.
const LONG_TURN: Duration = Duration::from_millis(10);
const TURNS: &str = "turns";

/// Of this thread, so a busy machine does not show in it.
fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// What the control group has answered, for the net to pass on.
enum Answer {
    Directory(Vec<Guest>),
    Reply(Asker, Bytes),
}

pub struct Driver {
    pub runtime: Runtime<NodeHost>,
    name: String,
    pub on_member: Box<dyn Fn(&Member)>,
    pub revoked: Option<RevokedList>,
    seldom: Seldom,
    control_events: control::Events,
    scrapes: mpsc::Receiver<Scrape>,
    memory: Measurements,
    answers: JoinSet<Answer>,
    from_workers: VecDeque<(WorkerId, FromWorker)>,
    exits: Vec<(WorkerId, String)>,
    has_lease: bool,
    core_claim: CoreClaim,
    /// When the last two batches came, the latest last.
    last_batches: [Duration; 2],
    #[cfg(feature = "debugger")]
    alert_until: Option<Duration>,
    born: Instant,
    idle_watch: IdleWatch,
    pulse: Pulse,
    strain: Strain,
    cpu_judged: Duration,
    drain: Option<Drain>,
    alarm: Pin<Box<Sleep>>,
    next_turn_by: Instant,
}

impl Driver {
    pub fn new(
        mut runtime: Runtime<NodeHost>,
        name: String,
        control_events: control::Events,
        scrapes: mpsc::Receiver<Scrape>,
        memory: Measurements,
    ) -> Self {
        let born = Instant::now();
        runtime.host.born = hopstep_ring::monotonic();
        Self {
            strain: Strain::new(runtime.slots),
            cpu_judged: cpu_time(),
            runtime,
            name,
            on_member: Box::new(|_| {}),
            revoked: None,
            seldom: Seldom::default(),
            control_events,
            scrapes,
            memory,
            answers: JoinSet::new(),
            from_workers: VecDeque::new(),
            exits: Vec::new(),
            has_lease: true,
            born,
            idle_watch: IdleWatch::new(Instant::now()),
            pulse: Pulse::default(),
            core_claim: CoreClaim::default(),
            last_batches: Default::default(),
            #[cfg(feature = "debugger")]
            alert_until: None,
            drain: None,
            next_turn_by: Instant::now() + LONGEST_SLEEP,
            alarm: Box::pin(sleep(LONGEST_SLEEP)),
        }
    }

    /// One turn. It is ready only when this life is over.
    pub fn turn(&mut self, context: &mut Context) -> Poll<Result<Ending>> {
        let now = Instant::now();
        let cpu_before = enabled!(target: TURNS, Level::DEBUG).then(cpu_time);
        self.runtime.wake(now - self.born);
        self.runtime.host.control.note_turn();
        if now >= self.next_turn_by + STALL {
            self.runtime.on_stall(now - self.next_turn_by);
        }
        self.note_lease();
        let news = self.seldom.news(context);
        let mut seldom = news.as_ref().map(Context::from_waker);
        // The control group comes first: an evicted node must do nothing more.
        if let Some(Ready(ending)) = seldom.as_mut().map(|context| self.drain_control(context)) {
            return Ready(ending);
        }
        if self.strain.is_due(self.runtime.now) {
            self.judge_strain();
        }
        self.drain_net(context);
        seldom.iter_mut().for_each(|context| self.drain_memory(context));
        self.drain_workers(context);
        seldom.iter_mut().for_each(|context| self.serve_tools(context));
        if self.drain.as_mut().is_some_and(|drain| drain.is_over(&mut self.runtime, now)) {
            return Ready(Ok(Ending::Left));
        }
        self.pulse.take_if_due(&mut self.runtime);
        self.runtime.settle();
        self.runtime.host.workers.rings.flush();
        self.runtime.host.net.flush();
        if self.idle_watch.begins(now, self.runtime.progress()) {
            hopstep_ring::trim_heap();
        }

        let home = self.runtime.host.workers.doorbell().home_core();
        self.core_claim.update(home, self.runtime.now, self.runtime.keeps_one_core_busy());
        let is_alert = self.update_alert();
        let is_busy = self.runtime.arrival_rate() >= LEAST_RATE_TO_DOZE
            || self.runtime.now < self.last_batches[0] + 2 * DOZE;
        let dozes = is_busy && !is_alert && !self.has_ring_threads() && self.runtime.is_saturated();
        if dozes {
            self.runtime.host.workers.doorbell().clear();
        }
        // The net must be polled after a flush, to finish its writes and set its timers.
        let idle = !self.drain_net(context)
            && self.from_workers.is_empty()
            && self.set_alarm(context, now).is_pending()
            && self.runtime.host.workers.may_sleep(context, self.woken_by());
        if let Some(took) = cpu_before.map(|before| cpu_time() - before).filter(|took| *took > LONG_TURN) {
            debug!(target: TURNS, "a turn took {} ms of CPU, with {} objects", took.as_millis(), self.runtime.objects.len());
        }
        self.next_turn_by = if idle { self.alarm.deadline() } else { now };
        if !idle {
            context.waker().wake_by_ref();
        } else if dozes {
            let doze = if self.core_claim.has_core() { DOZE_AT_HOME } else { DOZE };
            self.runtime.host.workers.doorbell().wait(doze);
        }
        Pending
    }

    /// For what has just been read. The process may have been frozen since the turn began, and a deadline have passed.
    fn catch_up(&mut self) {
        let now = self.born.elapsed();
        if now > self.runtime.now + LONG_TURN {
            self.runtime.wake(now);
        }
    }

    fn update_alert(&mut self) -> bool {
        #[cfg(feature = "debugger")]
        if let Some(until) = self.alert_until {
            let is_alert = self.runtime.now < until;
            self.core_claim.set_alert(is_alert);
            self.alert_until = is_alert.then_some(until);
            return is_alert;
        }
        false
    }

    fn judge_strain(&mut self) {
        let rings = &mut self.runtime.host.workers.rings;
        let cpu = cpu_time().saturating_sub(std::mem::replace(&mut self.cpu_judged, cpu_time()));
        let work = cpu.saturating_sub(std::mem::take(&mut rings.spun));
        rings.set_threads(self.strain.judge(self.runtime.now, work, rings.threads() > 0));
        let workers_yield = rings.threads() > 1 && !self.runtime.has_light_client();
        self.runtime.host.workers.doorbell().home_core().set_anywhere(workers_yield);
    }

    fn has_ring_threads(&self) -> bool {
        self.runtime.host.workers.rings.threads() > 0
    }

    /// A runtime that is ticking looks by itself within a millisecond or two.
    fn woken_by(&self) -> Urgency {
        let home = self.runtime.host.workers.doorbell().home_core();
        let awake = if self.core_claim.has_core() { self.runtime.workers_at_home() } else { 0 };
        home.await_sleepers(awake);
        if awake > 0 {
            return Urgency::Now;
        }
        match (self.runtime.is_ticking(), self.runtime.is_stocked()) {
            (false, _) => Urgency::Soon,
            (true, false) => Urgency::Prompt,
            (true, true) => Urgency::Now,
        }
    }

    fn note_lease(&mut self) {
        let has_lease = self.runtime.host.control.has_lease();
        if std::mem::replace(&mut self.has_lease, has_lease) != has_lease {
            self.runtime.host.net.set_has_majority(has_lease);
        }
    }

    #[cold]
    fn drain_control(&mut self, context: &mut Context) -> Poll<Result<Ending>> {
        loop {
            let event = ready!(self.control_events.poll_recv(context));
            if let Some(ending) = ending_in(event.as_ref()).transpose() {
                return Ready(ending);
            }
            event.into_iter().for_each(|event| self.on_control(event));
        }
    }

    pub fn on_control(&mut self, event: control::Event) {
        match event {
            control::Event::Member(member) => {
                debug!("{:?} is {}", member.name, if member.up { "up" } else { "lost" });
                (self.on_member)(&member);
                self.runtime.host.net.set_member(&member);
                self.runtime.on_member(&member);
                if member.is_draining() && member.peer == self.runtime.host.net.me() {
                    self.begin_drain(Cause::Order);
                }
            }
            control::Event::Forgotten { names, lives } => self.runtime.host.net.forget(&names, lives),
            control::Event::Dedicated(nodes) => {
                self.runtime.host.net.set_dedicated(&nodes);
                self.runtime.host.workers.yielding.set(nodes.contains(&self.runtime.me));
                self.runtime.on_dedicated(nodes);
            }
            control::Event::Briefing(message) => self.runtime.on_message(self.runtime.me, *message),
            control::Event::JobAssigned(assigned) => self.runtime.on_job_assigned(assigned),
            control::Event::JobStatus(job, status) => self.runtime.on_job_status(job, status),
            control::Event::JobGivenUp(job) => self.runtime.on_job_given_up(job),
            control::Event::Lapse(lapse) => self.runtime.on_lapse(lapse),
            control::Event::Revoked(names) => self.on_revoked(names),
            control::Event::Era(era, lineage) => self.runtime.host.net.set_era(era, lineage),
            control::Event::Cancels(orders) => self.runtime.host.net.add_cancels(orders),
            control::Event::SavingWaits(notice) => self.runtime.on_saving_waits(notice),
            control::Event::Joined | control::Event::Evicted | control::Event::Failed(_) => {}
        }
    }

    /// `stored` is all that the store has, in order.
    pub fn on_revoked(&mut self, stored: Vec<String>) {
        let NodeHost { net, control, .. } = &mut self.runtime.host;
        let Some(list) = &mut self.revoked else { return net.set_revoked(stored) };
        // One at a time, as each brings this news again.
        if let Some(forgotten) = list.names.iter().find(|name| stored.binary_search(name).is_err()) {
            tokio::spawn(control.revoke(forgotten.clone()));
        }
        if let Err(why) = list.add(stored) {
            warn!("{why:#}");
        }
        net.set_revoked(list.names.iter().cloned());
    }

    pub fn begin_drain(&mut self, cause: Cause) {
        self.drain.get_or_insert_with(|| Drain::begin(&self.runtime, cause));
    }

    pub fn drain_cause(&self) -> Option<Cause> {
        self.drain.as_ref().map(|it| it.cause)
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    /// Does one round of IO and handles what it brought. False if that was nothing.
    fn drain_net(&mut self, context: &mut Context) -> bool {
        let Ready(first) = self.runtime.host.net.poll_next(context) else { return false };
        self.catch_up();
        self.on_net(first);
        while let Some(event) = self.runtime.host.net.try_next() {
            self.on_net(event);
        }
        true
    }

    fn on_net(&mut self, event: net::Event) {
        let NodeHost { net, control, .. } = &mut self.runtime.host;
        match event {
            net::Event::Batch { from, bytes } => self.on_batch(from, &bytes),
            net::Event::Lost(peer) => self.runtime.on_peer_lost(peer),
            net::Event::Quiet(peer, quiet) => self.runtime.on_peer_quiet(peer, quiet),
            net::Event::GuestsChanged => control.set_guests(net.guests()),
            net::Event::NeedDirectory => {
                let guests = control.guests();
                self.answers.spawn(async move { Answer::Directory(guests.await) });
                self.seldom.wake();
            }
            net::Event::Request { asker, identity, body } => {
                let reply = admin::answer(control, &identity, &body);
                self.answers.spawn(async move { Answer::Reply(asker, reply.await) });
                self.seldom.wake();
            }
            // The rest are for guests, or for those who watch a peer.
            _ => {}
        }
    }

    fn on_batch(&mut self, from: PeerId, batch: &Bytes) {
        self.last_batches = [self.last_batches[1], self.runtime.now];
        for message in wire::decode_shared(batch) {
            match message {
                Ok(message) => {
                    #[cfg(feature = "debugger")]
                    if matches!(message, hopstep_protocol::peer::Message::Debug(_)) {
                        self.alert_until = Some(self.runtime.now + ALERT_FOR);
                    }
                    self.runtime.on_message(from, message)
                }
                Err(error) => self.runtime.host.net.reject(from, error),
            }
        }
    }

    #[cold]
    fn drain_memory(&mut self, context: &mut Context) {
        while let Ready(Some(Look { memory, is_machine_full })) = self.memory.poll_recv(context) {
            self.runtime.host.is_machine_full = is_machine_full;
            // Values get up to half of the memory, and never the last of it.
            let files = &mut self.runtime.host.files;
            files.budget = (memory.limit / 2).min(files.in_memory() + memory.left / 2);
            spool::set_room(&files.folder, memory.left / 2);
            self.runtime.on_memory(memory);
            self.runtime.host.workers.look_at_all();
        }
        for moved in self.runtime.host.files.written(context.waker()) {
            self.runtime.on_value_moved(moved.id, &moved.from, moved.to);
        }
    }

    fn drain_workers(&mut self, context: &mut Context) {
        if let Some(spilled) = self.runtime.host.files.spilled() {
            let has_freed_heap = !spilled.moved.is_empty();
            self.runtime.on_spilled(spilled.moved, spilled.bytes);
            if has_freed_heap {
                hopstep_ring::trim_heap();
            }
        }
        // The rest of a long burst waits as if it were still in its ring, and so do the exits behind it.
        if self.from_workers.is_empty() {
            self.exits = self.runtime.host.workers.drain(context, &mut self.from_workers);
            self.strain.messages += self.from_workers.len();
            if !self.from_workers.is_empty() {
                self.catch_up();
            }
        }
        for (worker, message) in self.from_workers.drain(..self.from_workers.len().min(WORKER_MESSAGES)) {
            match message {
                FromWorker::Loading(..) => {
                    self.runtime.host.stacks.prepare(worker, &self.runtime.host.workers)
                }
                FromWorker::Pulse => self.pulse.note_answer(worker, self.runtime.now),
                _ => {}
            }
            self.runtime.on_worker(worker, message);
        }
        if !self.from_workers.is_empty() {
            return;
        }
        for (worker, how) in self.exits.drain(..) {
            self.runtime.on_worker_exit(worker, &how);
            self.runtime.host.workers.forget(worker);
        }
    }

    #[cold]
    fn serve_tools(&mut self, context: &mut Context) {
        while let Ready(Some(Ok(answer))) = self.answers.poll_join_next(context) {
            match answer {
                Answer::Directory(guests) => self.runtime.host.net.set_directory(guests),
                Answer::Reply(asker, body) => self.runtime.host.net.reply(asker, body),
            }
        }
        while let Ready(Some(order)) = self.runtime.host.stacks.poll_filled(context) {
            self.runtime.on_stacks(order);
        }
        while let Ready(Some(scrape)) = self.scrapes.poll_recv(context) {
            let _ = scrape.send(metrics::page(&self.name, &self.runtime));
        }
    }

    /// Moving a timer is dearer than waking early once, so the alarm is never put back before it rings.
    fn set_alarm(&mut self, context: &mut Context, now: Instant) -> Poll<()> {
        let wakes =
            [self.runtime.next_wake(), self.pulse.due(), self.has_ring_threads().then(|| self.strain.due())]
                .into_iter()
                .flatten();
        let wanted = wakes.filter_map(|wake| self.born.checked_add(wake));
        let longest = if self.is_draining() { drain::LOOK_EVERY } else { LONGEST_SLEEP };
        let due = wanted.fold(now + longest, Instant::min);
        if due <= now {
            return Ready(());
        }
        if self.alarm.is_elapsed() || due < self.alarm.deadline() {
            self.alarm.as_mut().reset(due);
        }
        self.alarm.as_mut().poll(context)
    }
}

/// The end of this life, if that is what the control thread's event, or its silence, means.
pub fn ending_in(event: Option<&control::Event>) -> Result<Option<Ending>> {
    match event {
        Some(control::Event::Evicted) => Ok(Some(Ending::Evicted)),
        Some(control::Event::Failed(error)) => bail!("{error}"),
        Some(_) => Ok(None),
        None => bail!("the control thread has ended"),
    }
}

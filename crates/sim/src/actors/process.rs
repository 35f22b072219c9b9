//! A worker that runs an actor or a task. Marked code may pause anywhere, and stays so until it is told to move.

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::actors::{ActorReply, ActorRequest, Letter};
use hopstep_protocol::debug::{FromTracer, OfferDebug, Paused, Reason, StopId, ToTracer};
use hopstep_protocol::worker::{Ending, FromWorker, Offer, Readiness, Reply, ToWorker, Waiting};
use hopstep_protocol::{Mint, ObjectId, Outcome, PeerId, Spec, TaskId, Ticket, WorkerId};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::programs::Run;
use super::rules::Rules;
use super::things::Kind;

pub struct Process {
    pub inbox: VecDeque<ToWorker>,
    pub output: Vec<FromWorker>,
    offer: Option<Offer>,
    is_traced: bool,
    pause: Option<StopId>,
    /// What is left to do. It stands still while it has a pause or a request.
    lines: VecDeque<Line>,
    request: Option<u64>,
    serial: u32,
    node: PeerId,
    mint: Mint,
    /// One entry for each grant.
    pub held: Vec<ObjectId>,
    /// The ref of its open `get`.
    reading: Option<ObjectId>,
}

enum Line {
    Begin(Letter),
    MayPause(Option<Ticket>),
    Get(Vec<ObjectId>),
    Act(TaskId),
    Sleep(Duration),
    Answer(Ticket, TaskId),
    Fetch,
    Return,
}

/// A task that launches nothing takes long, so that its ref travels while it is pending.
fn body(spec: &Spec, rules: &Rules, rng: &mut SmallRng) -> Vec<Line> {
    let (task, things) = (spec.call.task, &rules.things);
    let own = &things[&task];
    let may_read = |id: &ObjectId| {
        let it = &things[&id.0];
        it.kind != Kind::Actor && (it.rank < own.rank || it.needs_nothing() || !things.are_rich)
    };
    let acts = match own.kind {
        _ if !things.are_rich => 0,
        Kind::Task if own.depth_left == 0 && rng.random_bool(0.7) => {
            return vec![Line::Sleep(Duration::from_millis(1 << rng.random_range(0..10)))];
        }
        _ => rng.random_range(0..4),
    };
    let given = Line::Get(spec.call.args.refs.iter().copied().filter(may_read).collect());
    [given].into_iter().chain((0..acts).map(|_| Line::Act(task))).collect()
}

impl Process {
    pub fn new(node: PeerId, id: WorkerId) -> Self {
        let (inbox, output, offer, is_traced, pause, lines, request, serial, held, reading) =
            Default::default();
        let mint = Mint::new(node, id);
        Self { inbox, output, offer, is_traced, pause, lines, request, serial, node, mint, held, reading }
    }

    /// The ticket of the actor that it runs.
    pub fn instance(&self) -> Option<Ticket> {
        self.offer.as_ref().filter(|it| it.spec.call.options.life().is_some()).map(|it| it.ticket)
    }

    fn release_all(&mut self) {
        self.output.extend(self.held.drain(..).map(FromWorker::Release));
    }

    pub fn is_busy(&self) -> bool {
        self.offer.is_some()
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    pub fn can_run(&self) -> bool {
        self.pause.is_none() && self.request.is_none() && !self.lines.is_empty()
    }

    fn report(&mut self, message: FromTracer) {
        self.output.push(FromWorker::Debug(message.into()));
    }

    fn resume(&mut self) {
        self.pause.take().into_iter().for_each(|stop| self.report(FromTracer::Resumed(stop)));
    }

    pub fn take(&mut self, message: ToWorker, rng: &mut SmallRng, rules: &mut Rules) {
        match message {
            ToWorker::Setup { .. } => self.output.push(FromWorker::Readiness(Readiness::Ready)),
            ToWorker::Run(offer) => {
                self.is_traced = matches!(offer.debug.as_deref(), Some(OfferDebug::Marked { .. }));
                self.output.push(FromWorker::Started(offer.ticket));
                let is_actor = offer.spec.call.options.life().is_some();
                if is_actor {
                    rules.note_instance(offer.spec.call.task, offer.attempt);
                }
                rules.things.note_run(offer.spec.call.task, self.node);
                let in_values = offer.deps.iter().flat_map(|value| &value.refs);
                self.held.extend(offer.spec.call.args.refs.iter().chain(in_values));
                self.lines = [Line::MayPause(None)].into();
                self.lines.extend(body(&offer.spec, rules, rng));
                self.lines.push_back(if is_actor { Line::Fetch } else { Line::Return });
                self.offer = Some(offer);
            }
            ToWorker::Reply { request, reply, .. } if self.request == Some(request) => {
                self.request = None;
                if let (Reply::Got(outcomes), Some(id)) = (&reply, self.reading.take()) {
                    self.held.extend(outcomes.iter().flat_map(Outcome::refs));
                    if let [Outcome::Value(value)] = &outcomes[..] {
                        rules.things.note_read(id, value);
                    }
                } else if let Reply::Actors(reply) = reply
                    && let ActorReply::Mail(letters, _) = *reply
                {
                    for letter in letters {
                        let (call, spec) = (letter.ticket, letter.spec.clone());
                        self.lines.extend([Line::Begin(letter), Line::MayPause(Some(call))]);
                        self.lines.extend(body(&spec, rules, rng));
                        self.lines.push_back(Line::Answer(call, spec.call.task));
                    }
                    self.lines.push_back(Line::Fetch);
                }
            }
            ToWorker::Interrupt(ticket) => {
                self.output.push(FromWorker::Interrupted(ticket));
                if self.offer.take_if(|offer| offer.ticket == ticket).is_some() {
                    self.resume();
                    (self.lines, self.request) = Default::default();
                    let (ending, spent) = (Ending::Interrupted, Default::default());
                    self.output.push(FromWorker::Finished { ticket, ending, spent });
                    self.release_all();
                }
            }
            ToWorker::Debug(order) => match *order {
                ToTracer::Configure { session, version, .. } => {
                    self.report(FromTracer::Configured { session, version })
                }
                ToTracer::Move { stop, .. } if self.pause == Some(stop) => self.resume(),
                ToTracer::End { .. } => {
                    self.is_traced = false;
                    self.resume();
                }
                _ => {}
            },
            _ => {}
        }
    }

    pub fn run_line(&mut self, rng: &mut SmallRng, rules: &mut Rules) {
        let (Some(offer), Some(line)) = (&self.offer, self.lines.pop_front()) else { return };
        self.serial += 1;
        let (by, request, spent) = (offer.ticket, u64::from(self.serial), Default::default());
        let (attempt, task) = match line {
            Line::Act(task) | Line::Answer(_, task) => (offer.attempt, task),
            _ => (offer.attempt, offer.spec.call.task),
        };
        let Self { node, is_traced, .. } = *self;
        let (mint, held, output) = (&mut self.mint, &mut self.held, &mut self.output);
        let mut run = Run { node, by, task, is_traced, mint, held, output, rng, rules };
        let said = match line {
            Line::Begin(letter) => {
                let in_values = letter.deps.iter().flat_map(|value| &value.refs);
                self.held.extend(letter.spec.call.args.refs.iter().chain(in_values));
                rules.things.note_run(letter.spec.call.task, node);
                return rules.note_run(&letter.spec.call, attempt, is_traced);
            }
            Line::Act(_) => {
                return run.act().into_iter().for_each(|id| self.lines.push_front(Line::Get(vec![id])));
            }
            Line::MayPause(call) if is_traced && run.rng.random_bool(0.3) => {
                let (stop, (step, frames, args)) =
                    (StopId { ticket: by, serial: self.serial }, Default::default());
                self.pause = Some(stop);
                let paused = Paused { stop, reason: Reason::Hardcoded, step, frames, args, call };
                return self.report(FromTracer::Paused(paused));
            }
            Line::Get(objects) if !objects.is_empty() => {
                self.reading = objects.first().copied();
                FromWorker::Get(Waiting { by, request, objects, timeout: None, aside: false, marking: false })
            }
            Line::Sleep(time) => {
                let (objects, timeout) = (Vec::new(), Some(time));
                let waiting = Waiting { by, request, objects, timeout, aside: false, marking: false };
                FromWorker::Wait { waiting, count: 0 }
            }
            Line::MayPause(_) | Line::Get(_) => return,
            Line::Answer(call, _) => {
                let ending = Ending::Returned([run.result(attempt)].into_iter().collect());
                self.output.push(FromWorker::Actors(ActorRequest::Answer { by, call, ending, spent }.into()));
                return if rng.random_bool(0.15) {
                    self.release_all()
                };
            }
            Line::Fetch => {
                FromWorker::Actors(ActorRequest::Next { by, request, aside: false, concurrency: 1 }.into())
            }
            Line::Return => {
                let ending = Ending::Returned([run.result(attempt)].into_iter().collect());
                rules.things.note_end(task);
                self.offer = None;
                self.output.push(FromWorker::Finished { ticket: by, ending, spent });
                return self.release_all();
            }
        };
        self.request = said.request();
        self.output.push(said);
    }
}

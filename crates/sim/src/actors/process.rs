//! A worker that runs an actor or a task. Marked code may pause anywhere, and stays so until it is told to move.

use std::collections::VecDeque;

use hopstep_protocol::actors::{ActorReply, ActorRequest, Letter};
use hopstep_protocol::debug::{FromTracer, OfferDebug, Paused, Reason, StopId, ToTracer};
use hopstep_protocol::worker::{Ending, FromWorker, Offer, Readiness, Reply, ToWorker, Waiting};
use hopstep_protocol::{ObjectId, Payload, Ticket};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::rules::Rules;

#[derive(Default)]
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
}

enum Line {
    Begin(Letter),
    MayPause(Option<Ticket>),
    Get(Vec<ObjectId>),
    Answer(Ticket),
    Fetch,
    Return,
}

impl Process {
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

    pub fn take(&mut self, message: ToWorker, rules: &mut Rules) {
        match message {
            ToWorker::Setup { .. } => self.output.push(FromWorker::Readiness(Readiness::Ready)),
            ToWorker::Run(offer) => {
                self.is_traced = matches!(offer.debug.as_deref(), Some(OfferDebug::Marked { .. }));
                self.output.push(FromWorker::Started(offer.ticket));
                let is_actor = offer.spec.call.options.life().is_some();
                if is_actor {
                    rules.note_instance(offer.spec.call.task, offer.attempt);
                }
                let (read, last) =
                    (offer.spec.call.args.refs.clone(), if is_actor { Line::Fetch } else { Line::Return });
                self.lines = [Line::MayPause(None), Line::Get(read), last].into();
                self.offer = Some(offer);
            }
            ToWorker::Reply { request, reply, .. } if self.request == Some(request) => {
                self.request = None;
                if let Reply::Actors(reply) = reply
                    && let ActorReply::Mail(letters, _) = *reply
                {
                    for letter in letters {
                        let (call, read) = (letter.ticket, letter.spec.call.args.refs.clone());
                        let pause = || Line::MayPause(Some(call));
                        self.lines.extend([
                            Line::Begin(letter),
                            pause(),
                            Line::Get(read),
                            Line::Answer(call),
                        ]);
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
        // Every value names the attempt that made it.
        let value = Payload { bytes: vec![offer.attempt as u8].into(), refs: Vec::new() };
        let ending = Ending::Returned([value].into_iter().collect());
        let said = match line {
            Line::Begin(letter) => return rules.note_run(&letter.spec.call, offer.attempt, self.is_traced),
            Line::MayPause(call) if self.is_traced && rng.random_bool(0.3) => {
                let (stop, (step, frames, args)) =
                    (StopId { ticket: by, serial: self.serial }, Default::default());
                self.pause = Some(stop);
                let paused = Paused { stop, reason: Reason::Hardcoded, step, frames, args, call };
                return self.report(FromTracer::Paused(paused));
            }
            Line::Get(objects) if !objects.is_empty() => {
                FromWorker::Get(Waiting { by, request, objects, timeout: None, aside: false, marking: false })
            }
            Line::MayPause(_) | Line::Get(_) => return,
            Line::Answer(call) => FromWorker::Actors(ActorRequest::Answer { by, call, ending, spent }.into()),
            Line::Fetch => {
                FromWorker::Actors(ActorRequest::Next { by, request, aside: false, concurrency: 1 }.into())
            }
            Line::Return => {
                self.offer = None;
                FromWorker::Finished { ticket: by, ending, spent }
            }
        };
        self.request = said.request();
        self.output.push(said);
    }
}

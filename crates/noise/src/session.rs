//! A session's engine, with a user who asks anything and peers that say anything.

use std::collections::BTreeSet;
use std::time::Duration;

use hopstep_protocol::debug::{Debug, Location, Motion, Notice, Stopped};
use hopstep_protocol::peer::Message;
use hopstep_protocol::{Guest, JobId, ObjectId, PeerId, TaskId};
use hopstep_session::{CallId, CatchSpec, Engine, Inspection, Output, PointSpec, Request, StopKey};
use serde::Deserialize;

use crate::{MAX_OUTPUTS, PEERS, Sent, choices, member, oncall};

/// Its numbers for steps and questions start near 0, as the choices' do.
const ME: PeerId = PeerId(1 << 63);

#[derive(Debug, Deserialize)]
enum Event {
    Any(PeerId, Sent),
    // These two are among `Any`, but lead the furthest.
    Notice(PeerId, Notice),
    Paused(PeerId, Box<Stopped>),
    Pass(u8),
    Peer(PeerId, Fate),
    Guests(Vec<Guest>),
    Thaw(Duration),
    Ask(Ask),
    AtStop(u64, u32, AtStop),
}

#[derive(Debug, Deserialize)]
enum Fate {
    Quiet(bool),
    Gateway,
    Lost,
    Evicted,
}

#[derive(Debug, Deserialize)]
enum Ask {
    Break(Option<u32>, Location, bool),
    Remove(u32),
    Catch(String, u32, Duration),
    Attach(JobId),
    Wait(Option<Duration>),
    Pause(TaskId, Option<Duration>),
    Cancel,
    ResumeAll,
    List(Option<JobId>),
    Sessions,
    Detach(u8),
}

#[derive(Debug, Deserialize)]
enum AtStop {
    Step(Motion, Option<Duration>),
    Resume,
    Check,
    Look(Option<String>),
    Source(String),
    Describe(ObjectId),
}

pub fn session(bytes: &[u8]) {
    let mut engine = Engine::new(ME, oncall(), PEERS[0]);
    PEERS[..3].iter().for_each(|peer| engine.on_member(&member(*peer, true)));
    let (mut now, mut unanswered) = (Duration::ZERO, BTreeSet::new());
    for (event, call) in choices::values(bytes).zip((0..).map(CallId)) {
        if let Event::Pass(time) = event {
            now += Duration::from_millis(u64::from(time).pow(2));
            engine.set_time(now);
        }
        if let Some(request) = happen(&mut engine, event) {
            unanswered.insert(call);
            engine.on_request(call, request);
        }
        engine.settle();
        for (count, output) in std::iter::from_fn(|| engine.poll_output()).enumerate() {
            assert!(count < MAX_OUTPUTS, "it sends without end");
            if let Output::Reply(call, _) = output {
                assert!(unanswered.remove(&call), "{call:?} was answered twice");
            }
        }
        assert!(engine.next_wake().is_none_or(|wake| wake > now), "its driver would spin");
        // Front ends read these at any time.
        engine.stop_groups();
        engine.armed_steps();
        engine.stops().iter().for_each(|stop| _ = stop.backtrace());
    }
}

fn happen(engine: &mut Engine, event: Event) -> Option<Request> {
    let mut hear =
        |from: PeerId, message| engine.on_message(from, from.is_guest().then(oncall).as_ref(), message);
    let notice = |notice| Message::Debug(Debug::Notice(notice).into());
    match event {
        Event::Any(from, sent) => sent.arrive().into_iter().for_each(|message| hear(from, message)),
        Event::Notice(from, it) => hear(from, notice(it)),
        Event::Paused(from, stopped) => hear(from, notice(Notice::Paused(stopped))),
        Event::Pass(_) => {}
        Event::Peer(peer, Fate::Quiet(quiet)) => engine.on_peer_quiet(peer, quiet),
        Event::Peer(peer, Fate::Gateway) if !peer.is_guest() => engine.on_gateway(peer),
        Event::Peer(peer, Fate::Evicted) if !peer.is_guest() => engine.on_member(&member(peer, false)),
        Event::Peer(peer, _) => engine.on_peer_lost(peer),
        Event::Guests(guests) => engine.on_guests(guests),
        Event::Thaw(frozen) => engine.on_thaw(frozen),
        Event::Ask(Ask::Detach(200..)) => engine.detach(),
        Event::Ask(ask) => return Some(ask.request()),
        Event::AtStop(stop, frame, ask) => return Some(ask.request(StopKey(stop), frame as usize)),
    }
    None
}

impl Ask {
    fn request(self) -> Request {
        match self {
            Self::Break(id, location, temporary) => Request::SetPoint {
                id,
                spec: PointSpec { temporary, ..PointSpec::at(location) },
                doubts: Default::default(),
            },
            Self::Remove(id) => Request::RemovePoint(id),
            Self::Catch(name, count, lasts) => {
                Request::Catch(CatchSpec { count, lasts, ..CatchSpec::next(name) })
            }
            Self::Attach(job) => Request::Attach(job),
            Self::Wait(timeout) => Request::Wait { timeout },
            Self::Pause(task, timeout) => Request::Pause { task, timeout },
            Self::Cancel => Request::CancelStep(None),
            Self::ResumeAll | Self::Detach(_) => Request::ResumeAll,
            Self::List(job) => job.map_or(Request::Jobs, Request::Tasks),
            Self::Sessions => Request::Sessions,
        }
    }
}

impl AtStop {
    fn request(self, stop: StopKey, frame: usize) -> Request {
        match self {
            Self::Step(motion, timeout) => Request::Step { from: stop, motion, timeout },
            Self::Resume => Request::Resume(stop),
            Self::Check => Request::Check(stop),
            Self::Look(text) => Request::Inspect {
                stop,
                frame,
                what: text.map_or(Inspection::Locals, |text| Inspection::Eval(text.into())),
            },
            Self::Source(file) => Request::Source { stop, file },
            Self::Describe(object) => Request::Describe { stop, frame, object },
        }
    }
}

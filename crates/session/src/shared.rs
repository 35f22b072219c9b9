//! The engine behind a lock, which callers and the driver thread take in turn.

use std::collections::HashMap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::past::Player;
use crate::{CallId, Engine, Error, Output, Reply, Request, Result, Update};

/// The driver wakes this often, so a much longer gap between turns shows that the process was frozen.
pub(crate) const LONGEST_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Shared {
    pub state: Mutex<State>,
    /// Wakes the driver after a caller's turn.
    pub wake: Notify,
    pub player: Player,
    start: Instant,
}

pub(crate) struct State {
    pub engine: Engine,
    /// The outputs that need the network, which only the driver has.
    pub outbox: Vec<Output>,
    /// Why the session has ended, once it has.
    pub closed: Option<String>,
    callers: HashMap<CallId, Sender<Result<Reply>>>,
    listeners: Vec<Sender<Update>>,
    last_call: u64,
    /// Unlike `Instant`, it counts the time that the machine was suspended.
    last_turn: SystemTime,
}

impl Shared {
    pub fn new(engine: Engine, player: Player) -> Self {
        let (outbox, callers, listeners) = Default::default();
        let state = State {
            engine,
            outbox,
            closed: None,
            callers,
            listeners,
            last_call: 0,
            last_turn: SystemTime::now(),
        };
        Self { state: Mutex::new(state), wake: Notify::new(), player, start: Instant::now() }
    }

    /// One turn of the engine. Replies and updates are handed out before the lock is let go.
    pub fn turn<T>(&self, inputs: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        state.engine.set_time(self.start.elapsed());
        let gap = std::mem::replace(&mut state.last_turn, SystemTime::now()).elapsed().unwrap_or_default();
        if gap >= 2 * LONGEST_SLEEP {
            state.engine.on_thaw(gap + LONGEST_SLEEP);
        }
        let result = inputs(&mut state);
        state.engine.settle();
        state.hand_out();
        result
    }

    /// A caller's turn.
    pub fn act<T>(&self, inputs: impl FnOnce(&mut State) -> T) -> T {
        let result = self.turn(inputs);
        self.wake.notify_one();
        result
    }

    pub fn next_wake(&self, state: &State) -> Option<Instant> {
        self.start.checked_add(state.engine.next_wake()?)
    }

    pub fn listen(&self) -> Receiver<Update> {
        let (sender, receiver) = mpsc::channel();
        let mut state = self.state.lock();
        match &state.closed {
            Some(why) => drop(sender.send(Update::Closed(why.clone()))),
            None => state.listeners.push(sender),
        }
        receiver
    }
}

impl State {
    pub fn request(&mut self, request: Request) -> (CallId, Receiver<Result<Reply>>) {
        self.last_call += 1;
        let (call, (sender, receiver)) = (CallId(self.last_call), mpsc::channel());
        if self.closed.is_none() {
            self.callers.insert(call, sender);
            self.engine.on_request(call, request);
        }
        (call, receiver)
    }

    pub fn withdraw(&mut self, call: CallId) {
        self.callers.remove(&call);
        self.engine.withdraw(call);
    }

    /// Ends every call that is under way.
    pub fn close(&mut self, why: String) {
        let why = self.closed.get_or_insert(why);
        self.callers.clear();
        for listener in self.listeners.drain(..) {
            // A listener that has gone needs no farewell.
            let _ = listener.send(Update::Closed(why.clone()));
        }
    }

    pub fn closed_error(&self) -> Error {
        Error::Closed(self.closed.clone().unwrap_or_else(|| "the answer was already taken".into()))
    }

    fn hand_out(&mut self) {
        while let Some(mut output) = self.engine.poll_output() {
            if let Output::Reply(_, Ok(Reply::Stop(stop)) | Err(Error::Ambiguous { stop, .. }))
            | Output::Update(Update::Stopped(stop) | Update::Resumed(stop)) = &mut output
            {
                *stop = stop.clone().as_shown();
            }
            match output {
                Output::Reply(call, reply) => {
                    if let Some(caller) = self.callers.remove(&call) {
                        drop(caller.send(reply));
                    }
                }
                Output::Update(Update::Closed(why)) => self.close(why),
                Output::Update(update) => {
                    self.listeners.retain(|listener| listener.send(update.clone()).is_ok())
                }
                Output::Send(..)
                | Output::Watch(..)
                | Output::Shortcut(_)
                | Output::ListGuests
                | Output::Copy(_)
                | Output::EndRun(_)
                | Output::Revisit(..) => self.outbox.push(output),
            }
        }
    }
}

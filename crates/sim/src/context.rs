//! What every model shares: the clock, the agenda, the dice, the plan and the oracle.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use hopstep_protocol::debug::SessionRoute;
use hopstep_protocol::{PeerId, WorkerId};
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::oracle::Oracle;
use crate::plan::Plan;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// A peer takes its inputs.
    Turn(PeerId),
    Work(PeerId, WorkerId),
    /// Silences grow, and deadlines are checked.
    Tick,
    /// A fault begins or ends.
    Fault,
}

pub struct Context {
    pub now: Duration,
    pub rng: SmallRng,
    pub plan: Rc<Plan>,
    pub oracle: Oracle,
    pub tracing: bool,
    /// What each session's `marking()` puts on a launch.
    pub routes: Vec<SessionRoute>,
    /// The chance that a message or a worker is very late.
    pub lateness: f64,
    agenda: BTreeSet<(Duration, Event)>,
    due: BTreeMap<Event, Duration>,
}

impl Context {
    pub fn new(mut rng: SmallRng, plan: Plan, tracing: bool) -> Self {
        let (plan, lateness) = (Rc::new(plan), [0.0, 0.02, 0.2][rng.random_range(0..3)]);
        let (now, routes, agenda, due) = Default::default();
        Self { now, rng, oracle: Oracle::new(plan.clone()), plan, tracing, routes, lateness, agenda, due }
    }

    /// An event is on the agenda once, at the earliest time that was asked for.
    pub fn schedule(&mut self, event: Event, at: Duration) {
        let at = at.max(self.now);
        if self.due.get(&event).is_none_or(|due| at < *due) {
            if let Some(later) = self.due.insert(event, at) {
                self.agenda.remove(&(later, event));
            }
            self.agenda.insert((at, event));
        }
    }

    pub fn next_event(&mut self) -> Option<Event> {
        let (at, event) = self.agenda.pop_first()?;
        self.due.remove(&event);
        (self.now, self.oracle.now) = (at, at);
        Some(event)
    }

    pub fn within(&mut self, most: Duration) -> Duration {
        self.now + most.mul_f64(self.rng.random())
    }

    /// When something that is sent now arrives.
    pub fn arrival(&mut self) -> Duration {
        let is_late = self.rng.random_bool(self.lateness);
        self.within(Duration::from_micros(if is_late { 40_000 } else { 400 }))
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    pub fn choose<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        rand::seq::IteratorRandom::choose(items.into_iter(), &mut self.rng)
    }

    /// Up to one of these many milliseconds from now, so that every scale of time is tried.
    pub fn within_any(&mut self, millis: &[u64]) -> Duration {
        let most = self.choose(millis).copied().unwrap_or_default();
        self.within(Duration::from_millis(most))
    }
}

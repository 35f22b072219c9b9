//! The runtime's types, with this agent's records in them.

use hopstep_runtime::view::{executor, objects, owner, requests, saved, timers};

use crate::Agent;

/// The host of a runtime that has this agent.
pub trait Host: hopstep_runtime::Host<Agent = Agent> {}

impl<H: hopstep_runtime::Host<Agent = Agent>> Host for H {}

pub type Owned = owner::Owned<Agent>;
pub type Attempt = executor::Attempt<Agent>;
pub type Object = objects::Object<Agent>;
pub type Request = requests::Request<Agent>;
pub type Running = saved::Running<Agent>;
pub type Alarm = timers::Alarm<crate::Alarm>;
pub type Timers = timers::Timers<crate::Alarm>;

//! Paused threads, and the steps that move them: `into` down a call, and `follow` along a result.

pub(crate) mod claims;
pub(crate) mod fence;
pub(crate) mod follow;
pub(crate) mod halt;
pub(crate) mod job_steps;
pub(crate) mod needs;
pub(crate) mod permits;
pub(crate) mod releases;
pub(crate) mod stepping;
pub(crate) mod stops;
pub(crate) mod stored;

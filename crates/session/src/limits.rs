//! A session's limits and deadlines.

use std::time::Duration;

/// Past this many paused tasks, further hits are counted, reported and run on. A step's landing always stops.
pub const MAX_PAUSED: usize = 1_000;
/// The newest events that a session keeps.
pub const MAX_EVENTS: usize = 100_000;
pub const MAX_BREAKPOINTS: usize = 1_000;
pub const MAX_CATCHES: usize = 16;
/// The newest snapshots that a session keeps.
pub const MAX_SNAPSHOTS: usize = MAX_CATCHES * MAX_PAUSED;
/// The longest expression, condition, log text or location.
pub const MAX_TEXT_BYTES: usize = 64 << 10;

/// How long a catch stays set, unless the caller chooses.
pub const CATCH_LASTS: Duration = Duration::from_secs(600);
/// How long a catch waits for some node to know its function, before it says that none does.
pub(crate) const CATCH_SEEN_WITHIN: Duration = Duration::from_secs(1);
pub const MAX_CATCH_LASTS: Duration = Duration::from_secs(24 * 3600);

/// The longest that an attach then waits for all nodes. A silent one does its part when it wakes.
pub(crate) const SWEEP_WITHIN: Duration = Duration::from_secs(1);
/// How often a stop is judged again while a node that may have a retry of it owes its answer to a sweep.
pub(crate) const REVIEW_DOUBT_EVERY: Duration = Duration::from_millis(50);
/// The longest wait for the nodes to take an order of guards. A stop whose job every node has a guard for
/// waits only for one that is under way, and two more.
pub(crate) const GUARD_WITHIN: Duration = Duration::from_millis(500);
/// A step that has not landed is polled after the first of these, and then ever less often, up to the second.
pub(crate) const POLL_STEP_AFTER: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// The longest wait for a launching frame's live variables, before those of the launch are shown.
pub(crate) const LIVE_FRAME_WITHIN: Duration = Duration::from_secs(2);
/// The longest wait for `Ended`. Peers that miss it resume their tasks after the grace time.
pub(crate) const DETACH_WITHIN: Duration = Duration::from_secs(3);
/// The most tasks that are remembered as lately paused.
pub(crate) const MAX_LATELY_PAUSED: usize = 10_000;
/// The most digests of launches that are kept. A retry's repeat of an older launch waits, if one of its function is paused.
pub(crate) const MAX_SIBLING_DIGESTS: usize = 1 << 18;
/// The most kinds of work below a retry that are remembered, by job, depth, function and retry.
pub(crate) const MAX_RIVALS: usize = 1 << 16;
/// The attempts that are known to have given a ref to an actor or a saved job.
pub(crate) const MAX_LENDERS: usize = 1 << 18;
/// The most stray attempts that are remembered as dropped. The node of an older one is asked again.
pub(crate) const MAX_DROPPED: usize = 1 << 16;
/// The most lost stops that are told apart from spent ones.
pub(crate) const MAX_LOST_STOPS: usize = 10_000;
/// The most step errors that wait to be collected. Front ends that follow the updates collect none.
pub(crate) const MAX_UNCOLLECTED_ERRORS: usize = 100;
/// The longest that a stop in a job that was not yet attached waits for the attach to come down to it.
pub(crate) const ATTACH_BEFORE_SHOWING: Duration = Duration::from_secs(3);
/// How long a launch waits for a resumed orphan that may be its twin to end, or for the values that would tell.
pub(crate) const TWIN_PATIENCE: Duration = Duration::from_secs(5);
/// How long a launch waits for a relative that is in a step, which may itself wait for the launch.
pub(crate) const STEPPING_TWIN_PATIENCE: Duration = Duration::from_secs(30);
/// How long a stop waits for the end of a copy that cannot stand still.
pub(crate) const RESTLESS_COPY_PATIENCE: Duration = Duration::from_secs(2);
/// How long a running copy stands still for a task that is in a step.
pub(crate) const STEPPING_COPY_PATIENCE: Duration = Duration::from_secs(1);
/// A launch that has waited this long for a paused orphan is reported.
pub(crate) const REPORT_TWIN_AFTER: Duration = Duration::from_millis(300);

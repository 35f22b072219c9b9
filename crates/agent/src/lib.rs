//! The agent: a runtime's side of debugging.
//!
//! The runtime reaches it only through `hooks`, and it reaches the runtime only through `hopstep_runtime::view`.
//! It changes no record of the runtime's but its `debug` field. For work that no session has touched, each hook is
//! one test of a count in the `census` or of an empty `Option`, whatever is debugged beside it.
//!
//! `docs/architecture.md` follows a step and a retry through this crate. Some words that it does not define:
//!
//! | word | meaning |
//! |---|---|
//! | passive | marked only so that its retries ask the session: it is not traced, and runs with production |
//! | pace | how fast the timers that depend on something run: normally, slowly, or not at all |
//! | token | a step's id, and the route to its session |
//! | landing | the pause that ends a step |
//! | replaying | said of a retry that has yet to get back to a descendant that is paused |
//! | dormant | said of an agent none of whose tasks or attempts is of interest to a session |

mod actors;
mod adoption;
mod attach;
mod census;
mod credit;
mod holds;
mod hooks;
mod input;
mod invariants;
mod listing;
mod marking;
mod race;
mod runtime;
mod send;
mod state;
mod steps;
mod subscriptions;

use std::collections::{BTreeMap, VecDeque};

use hopstep_protocol::debug::{Halt, Paused, SessionRoute, StepId, SweepTarget};
use hopstep_protocol::{BlobId, JobId, ObjectId, PeerId, TaskId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::holds::{is_attempt_held, is_result_held};
pub use self::invariants::assert_invariants;

#[derive(Default)]
pub struct Agent {
    sessions: FxHashMap<PeerId, subscriptions::Subscription>,
    leases: subscriptions::leases::Leases,
    /// When each of the latest evictions was heard of, oldest first.
    evictions: VecDeque<(std::time::Duration, PeerId)>,
    /// Whatever may have changed its pace.
    unsettled: VecDeque<holds::Timed>,
    stalls: race::Stalls,
    stepping: steps::stepping::Stepping,
    releases: steps::releases::Releases,
    /// Pauses whose holds are still on their way up, oldest first.
    unshown: BTreeMap<u64, Paused>,
    probes: Vec<holds::showing::Probe>,
    /// Saved jobs whose owners may not have heard of a recent pause, and their users.
    unheard: FxHashMap<JobId, String>,
    /// The objects that each `follow` has armed here.
    followed: FxHashMap<(PeerId, StepId), Vec<ObjectId>>,
    /// For those that have gone on with another of a task's results: that result, and its arbiter, who decides for all.
    handed_on: FxHashMap<(PeerId, StepId), (ObjectId, PeerId)>,
    /// Steps that wait for `Armed`, and the workers that they come from.
    arming: FxHashMap<(PeerId, StepId), WorkerId>,
    /// Steps into saved jobs that are on their way here.
    coming_jobs: FxHashMap<JobId, Halt>,
    /// Who is submitting each of the jobs that are on their way here, and how late.
    submissions: FxHashMap<JobId, credit::jobs::Submission>,
    /// The function groups that each worker has loaded for marked tasks.
    warm: FxHashMap<WorkerId, FxHashSet<BlobId>>,
    /// The preforked workers that are still importing these modules.
    importing: FxHashMap<WorkerId, Vec<String>>,
    stored: steps::stored::Stored,
    claims: FxHashMap<u64, steps::claims::Claim>,
    recalls: BTreeMap<u64, attach::recall::Recall>,
    actors: actors::Actors,
    paused_resources: actors::resources::PausedResources,
    adoptions: adoption::Adoptions,
    dropped: adoption::strays::Dropped,
    stopping: adoption::strays::Stopping,
    catches: Vec<attach::catch::Catching>,
    limits: attach::limits::Limits,
    suspects: attach::slow::Suspects,
    examinations: attach::examinations::Examinations,
    copying: BTreeMap<u64, attach::copying::Copying>,
    guards: adoption::twin_jobs::Guards,
    /// The nodes that have been sent those since they last changed.
    lent_guards: FxHashSet<PeerId>,
    /// The sessions that have a `Config::sole`.
    naming_stops: Vec<PeerId>,
    reservations: attach::reservations::Reservations,
    census: census::Census,
    /// An object that has lately kept a client from forgetting its sessions.
    watched: Option<ObjectId>,
    last_name: adoption::siblings::LastName,
    /// The jobs that were swept for lately, and each one's last sweep.
    sweeps: FxHashMap<JobId, (SessionRoute, SweepTarget, u64)>,
}

impl Agent {
    /// Caps how long a job that is not a session's own stays paused here.
    pub fn set_max_hold(&mut self, limit: Option<std::time::Duration>) {
        self.limits.max_hold = limit;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Alarm {
    Fence(PeerId),
    Attach(PeerId),
    Line(TaskId),
    Releases,
    LastWord(TaskId),
    Clock(PeerId),
    Order(u64),
    Beat,
    Claim(u64),
    Show(u64),
    Unheard(JobId),
    Linger(Ticket),
    /// With no pause below it, the attempt would have missed its deadline.
    PutOff(Ticket),
    /// Its children are to hear whether it is still paused.
    PausedAbove(Ticket),
    /// A client's `await` has been held for as long as its result was late.
    LateAwait(u64),
    Cancel(Ticket),
    Orphan(Ticket),
    Kept(Ticket),
    Keys,
    Strays,
    LostReads(Ticket),
    LostArgument(TaskId),
    /// An attempt's `Verdict::LostRef` waits for news until this time.
    NewsOfLoss(TaskId, u32, std::time::Duration),
    Catches(PeerId),
    Untaken(Ticket),
    Slow,
    Examination(u64),
    Copying(u64),
    SweepTarget(JobId),
    Leases,
    Prepare(Ticket),
    /// A task that waits for a warm node looks again.
    Turn(TaskId),
    Prefork(PeerId),
    Private(u64),
    Queues,
    Release,
    /// The session has paused the job for as long as it may.
    Hold(PeerId, JobId),
    /// The job may have waited that long for the session's answer.
    Wait(PeerId, JobId),
}

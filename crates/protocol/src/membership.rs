//! Who is in the cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::PeerId;

const FIRST_QUARANTINE: Duration = Duration::from_secs(5);
const QUARANTINE_DOUBLINGS: u32 = 3;

/// The name of a set of machines that can fail together. It is empty for a node that was given none.
pub type Zone = SmolStr;

/// One life of a named node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub peer: PeerId,
    /// Counts this name's lives, from 1. A name that is known only from a backup has 0.
    pub incarnation: u64,
    pub address: String,
    /// 0 once it is draining.
    pub slots: u32,
    /// What `slots` was until then. Releases before 0.6.0 did not keep it.
    pub slots_before_drain: u32,
    /// The bytes that it has for tasks, or 0 if its release did not say.
    pub memory: u64,
    /// The most that its name had in earlier lives, if it has ever come back with less.
    pub former_size: Option<Box<FormerSize>>,
    pub pid: u32,
    pub data_dir: String,
    /// False once this life is over. It never turns true again.
    pub up: bool,
    /// Its life is over, and it said so itself.
    pub left: bool,
    /// It was evicted for its silence alone. If it is only frozen or cut off, its tasks may run on.
    pub may_run_on: bool,
    /// It left at the end of a drain, with nothing cut short.
    pub has_drained: bool,
    /// If an operator ordered that drain, it is not expected back. Its leaving then took a `number` too.
    pub retired_at: Option<u64>,
    /// Counts the lives of all names, from 1. Unlike `incarnation`, it goes on rising when a name is forgotten.
    pub number: u64,
    pub zone: Zone,
    /// The release that it runs.
    pub version: SmolStr,
    /// All but its CPUs.
    pub resources: crate::actors::Resources,
    /// It may not trace its workers, so nothing fences the code that they run again.
    pub is_unfenced: bool,
    /// It was started with `--no-vote`.
    pub never_votes: bool,
    /// The `number` that such a node took as it got a `seniority`, when too few others had one.
    pub promoted_at: Option<u64>,
    /// How many of its process's lives in a row have been evicted for silence, each soon after the last.
    pub flaps: u32,
}

/// A size that a name no longer has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerSize {
    pub slots: u32,
    pub memory: u64,
    /// Jobs that began before this `number` was given out may have counted on it.
    pub until: u64,
}

impl Default for Member {
    fn default() -> Self {
        let (name, incarnation, address, slots, pid, data_dir, up, left, number, zone, version) =
            Default::default();
        Self {
            name,
            peer: PeerId(0),
            incarnation,
            address,
            slots,
            slots_before_drain: 0,
            memory: 0,
            former_size: None,
            pid,
            data_dir,
            up,
            left,
            may_run_on: false,
            has_drained: false,
            retired_at: None,
            number,
            zone,
            version,
            resources: Default::default(),
            is_unfenced: false,
            never_votes: false,
            promoted_at: None,
            flaps: 0,
        }
    }
}

impl Member {
    pub const MAX_SLOTS: u32 = 1024;
    /// The node that carries the session of a script that has no cluster yet. It has no slots, and no other can have this name.
    pub const DEBUGGERS: &str = "(debugger)";
    /// The most senior node keeps actors' names and owns the detached ones, and the next two are its deputies.
    pub const SENIORS: usize = 3;

    /// The slots that it started with, and that its next life is likely to have.
    pub fn size(&self) -> u32 {
        self.slots.max(self.slots_before_drain)
    }

    /// The most that its name has had in this life or before, for a next life with this `number`.
    pub fn largest_size(&self, number: u64) -> FormerSize {
        let FormerSize { slots, memory, .. } = self.former_size.as_deref().copied().unwrap_or_default();
        let until = self.retired_at.unwrap_or(number).min(number);
        FormerSize { slots: slots.max(self.size()), memory: memory.max(self.memory), until }
    }

    /// It takes no more work, and leaves when it has done what it has.
    pub fn is_draining(&self) -> bool {
        self.up && self.slots == 0 && self.name != Self::DEBUGGERS
    }

    /// Whether it may be given a vote or the leadership. If not, it hands on any that it has.
    pub fn can_take_vote(&self) -> bool {
        !self.never_votes && !self.is_draining()
    }

    /// The lowest comes first. A node that gets one comes last, so the first changes only when its life ends.
    pub fn seniority(&self) -> Option<u64> {
        let rank = if self.never_votes { self.promoted_at } else { Some(self.number) };
        rank.filter(|_| self.name != Self::DEBUGGERS)
    }

    /// For how long it must answer without a gap before it joins again, if it has kept falling silent.
    pub fn quarantine(&self) -> Option<Duration> {
        let doublings = self.flaps.checked_sub(2).filter(|_| !self.up && self.may_run_on)?;
        Some(FIRST_QUARANTINE * (1 << doublings.min(QUARANTINE_DOUBLINGS)))
    }
}

/// Whose credential a connection presented.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub user: String,
    pub role: Role,
}

/// In a task's process and all that it starts: the task's user.
pub const TASK_USER_VARIABLE: &str = "HOPSTEP_TASK_USER";
/// The user of the credential that a cluster is made with.
pub const OPERATOR: &str = "operator";
/// Beside it: the authority of the task's cluster, outside which that name means nothing.
pub const TASK_AUTHORITY_VARIABLE: &str = "HOPSTEP_TASK_AUTHORITY";

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Runs jobs, and debugs their own.
    Engineer,
    /// Also attaches to others' jobs and catches live traffic.
    Oncall,
    /// Also revokes credentials and releases sessions.
    Operator,
    Node,
}

/// A connected client or session, as its gateway node reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guest {
    pub peer: PeerId,
    pub gateway: PeerId,
    pub identity: Identity,
    pub kind: GuestKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GuestKind {
    Client,
    Session,
    /// A command such as `hopstep status`.
    Tool,
}

/// A peer that has a session's work has not heard from it for the grace time. It tells the voters, who decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub session: PeerId,
    pub peer: PeerId,
    pub demand: Demand,
}

/// What that peer asks for if the session turns out to be alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Demand {
    Wait,
    /// To resume the tasks that are paused there.
    Release,
    /// To end the session, as work that only its answer can free has waited too long.
    End,
}

/// What the control group has decided about a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lapse {
    /// It has ended, everywhere and for good.
    Expired(PeerId),
    /// Nothing stays paused on this peer until it is in touch with the session again.
    Released { session: PeerId, peer: PeerId },
}

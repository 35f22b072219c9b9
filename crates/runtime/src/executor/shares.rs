//! Sharing a node's slots fairly: by user, and then by client.
//!
//! The lane that has had least lately is served first. One that has had well under its share starts a task even when
//! every slot is taken, and the kernel shares the core. So a light client never waits for a heavy one's task.
//! Nor does one whose tasks are short, as each of its hops would then take as long as the other's task.

use smallvec::SmallVec;

use crate::lanes::LaneId;
use crate::{Host, Runtime};

/// Two heavy lanes on one slot take turns, and neither falls under this part of its share meanwhile.
const LIGHT: f32 = 0.75;

/// One lane's share among those that want the same slots.
#[derive(Clone, Copy)]
pub struct Share {
    pub lane: LaneId,
    pub is_low: bool,
    /// The first of its user's lanes.
    user: usize,
    /// In that one, the sum of their usage, but for those of low priority.
    users_usage: f32,
    /// Its fair number of slots.
    slots: f32,
    /// How many it has had lately, and has now.
    recent: f32,
    pub running: u32,
    pub has_short_tasks: bool,
    /// A lane that comes before it has work and no slot.
    pub must_yield: bool,
    is_open: bool,
}

impl Share {
    pub fn is_light(&self) -> bool {
        self.recent < LIGHT * self.slots
    }

    pub fn whole_slots(&self) -> u32 {
        self.slots.ceil() as u32
    }

    /// The lane has no need to compete.
    pub fn has_all(&self, slots: u32) -> bool {
        self.slots >= slots as f32
    }

    fn usage(&self) -> f32 {
        self.recent + self.running as f32
    }
}

/// Every lane that is running or has a queue.
pub struct Shares(SmallVec<[Share; 4]>);

impl Shares {
    /// The lane to serve next, of those that are still open.
    pub fn next(&mut self) -> Option<&mut Share> {
        if self.0.len() == 1 {
            return self.0.first_mut().filter(|share| share.is_open);
        }
        // A user's first lane comes before their others.
        for index in 0..self.0.len() {
            let share @ Share { user, is_low, .. } = self.0[index];
            self.0[index].users_usage = 0.0;
            self.0[user].users_usage += if is_low { 0.0 } else { share.usage() };
        }
        let rank = |share: &Share| (share.is_low, self.0[share.user].users_usage, share.usage());
        let open = self.0.iter().enumerate().filter(|(_, share)| share.is_open);
        let first = open.min_by(|(_, a), (_, b)| rank(a).partial_cmp(&rank(b)).expect("no usage is NaN"));
        first.map(|(index, _)| index).map(|index| &mut self.0[index])
    }

    /// The lane can start no more. If it has work and is below its share, those after it leave it the next slot.
    pub fn close(&mut self, lane: LaneId, has_work: bool) {
        let Some(share) = self.0.iter_mut().find(|share| share.lane == lane) else { return };
        share.is_open = false;
        let (is_starved, is_low) = (has_work && share.running < share.whole_slots(), share.is_low);
        for other in self.0.iter_mut().filter(|other| other.lane.shares_slots_with(lane)) {
            other.must_yield |= is_starved || has_work && other.is_low && !is_low;
        }
    }
}

pub(super) fn shares(rt: &Runtime<impl Host>) -> Shares {
    let mut shares = SmallVec::<[Share; 4]>::new();
    for (lane, usage) in rt.lanes.active() {
        let is_same_user =
            |other: &Share| other.lane.shares_slots_with(lane) && rt.lanes.user(other.lane) == usage.user;
        let user = shares.iter().position(is_same_user).unwrap_or(shares.len());
        let (is_low, recent, running, is_open) = (usage.is_low, usage.recent, usage.running, usage.has_queue);
        let has_short_tasks = usage.has_short_tasks;
        shares.push(Share {
            lane,
            is_low,
            user,
            users_usage: 0.0,
            slots: 0.0,
            recent,
            running,
            has_short_tasks,
            must_yield: false,
            is_open,
        });
    }
    // Lanes are rivals if they want the same slots at the same priority.
    let field = |share: &Share| 2 * usize::from(share.lane.is_production()) + usize::from(share.is_low);
    let (mut users, mut lanes) = ([0; 4], SmallVec::<[[u32; 4]; 4]>::from_elem([0; 4], shares.len()));
    for share in &shares {
        users[field(share)] += u32::from(lanes[share.user][field(share)] == 0);
        lanes[share.user][field(share)] += 1;
    }
    for share in &mut shares {
        share.slots = rt.slots as f32 / (users[field(share)] * lanes[share.user][field(share)]) as f32;
    }
    Shares(shares)
}

//! How many jobs a client has under way while a large value of theirs is still on its way to the nodes.
//!
//! Such jobs all come to wait for the value, each in several processes. The forks would slow the transfer and push
//! work to further nodes, which would fetch the value too. So the rest wait here, where that costs nothing, and
//! afterwards go out only as fast as it takes to catch up (journal 1150).

use std::collections::VecDeque;
use std::time::Duration;

use hopstep_protocol::{ObjectId, TaskId};
use rustc_hash::FxHashSet;

use crate::agent::DebugTask;
use crate::timers::Alarm;
use crate::{Host, Runtime};

/// A smaller value has arrived before many jobs can pile up.
const LARGE_BYTES: usize = 16 << 20;
const LEAST_WINDOW: usize = 4;
/// The window starts at the number of jobs that are under way this long after a node asks. So it suits the client's rate.
const OPEN_FOR: Duration = Duration::from_millis(100);
const REFILL_EVERY: Duration = Duration::from_millis(2);
const RESIZE_EVERY: Duration = Duration::from_millis(500);
/// A node that had no room for the value never says that it has it.
const LONGEST_TRANSFER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SlowStart {
    /// Only jobs that have a ref to one of these inside their arguments count.
    values: Vec<ObjectId>,
    began_at: Duration,
    asked_at: Duration,
    window: usize,
    under_way: FxHashSet<TaskId>,
    waiting: VecDeque<TaskId>,
    resized_at: Duration,
    waiting_then: usize,
}

impl SlowStart {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }
}

/// A node has asked for a copy of this value.
pub fn note_transfer(rt: &mut Runtime<impl Host>, value: ObjectId, bytes: usize) {
    if bytes < LARGE_BYTES || !rt.me.is_guest() {
        return;
    }
    let start = &mut rt.owner.slow_start;
    if start.values.is_empty() {
        (start.began_at, start.resized_at, start.window) = (rt.now, rt.now, LEAST_WINDOW);
    }
    if !start.values.contains(&value) {
        start.values.push(value);
    }
    start.asked_at = rt.now;
    rt.timers.set(Alarm::SlowStart, rt.now + REFILL_EVERY);
}

/// Whether a task that is ready has to wait. It is then unblocked again in its turn.
#[inline]
pub(super) fn holds_back(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    !rt.owner.slow_start.values.is_empty() && joins_queue(rt, task)
}

#[cold]
fn joins_queue(rt: &mut Runtime<impl Host>, task: TaskId) -> bool {
    let (start, owned) = (&mut rt.owner.slow_start, &rt.owner.tasks[&task]);
    let is_new = owned.attempt == 1 && !owned.is_needed && !owned.debug.is_touched();
    // A task that has the value itself as an argument waits for it with no process.
    let counts = is_new && owned.spec.call.args.refs.iter().any(|id| start.values.contains(id));
    // A deadline sheds load by itself, and a wait here would use it up.
    if !counts || owned.spec.call.options.deadline.is_some() || start.under_way.contains(&task) {
        return false;
    }
    let has_room = start.waiting.is_empty() && start.under_way.len() < start.window;
    if has_room || rt.now < start.began_at + OPEN_FOR {
        start.under_way.insert(task);
        start.window = start.window.max(start.under_way.len());
        return false;
    }
    let waits = !start.waiting.is_empty() || start.values.iter().any(|id| rt.objects.is_being_copied(*id));
    start.waiting.extend(waits.then_some(task));
    waits
}

pub fn refill_window(rt: &mut Runtime<impl Host>) {
    if rt.now >= rt.owner.slow_start.resized_at + RESIZE_EVERY {
        resize_window(rt);
    }
    let (start, tasks) = (&mut rt.owner.slow_start, &rt.owner.tasks);
    start.under_way.retain(|task| tasks.contains_key(task));
    while start.under_way.len() < start.window
        && let Some(task) = start.waiting.pop_front()
    {
        if tasks.contains_key(&task) {
            start.under_way.insert(task);
            rt.owner.unblocked.push_back(task);
        }
    }
    if !start.values.is_empty() {
        rt.timers.set(Alarm::SlowStart, rt.now + REFILL_EVERY);
    }
}

fn resize_window(rt: &mut Runtime<impl Host>) {
    let (start, tasks) = (&mut rt.owner.slow_start, &rt.owner.tasks);
    start.waiting.retain(|task| {
        let is_wanted = tasks.get(task).map(|owned| owned.is_needed || owned.debug.is_touched());
        rt.owner.unblocked.extend((is_wanted == Some(true)).then_some(*task));
        is_wanted == Some(false)
    });
    let is_on_its_way =
        |id: &ObjectId| rt.now < start.asked_at + LONGEST_TRANSFER && rt.objects.is_being_copied(*id);
    let waiting = start.waiting.len();
    if waiting == 0 {
        start.values.retain(is_on_its_way);
    } else if !start.values.iter().any(is_on_its_way) && 20 * waiting > 19 * start.waiting_then {
        start.window = start.window.saturating_mul(2);
    }
    (start.resized_at, start.waiting_then) = (rt.now, waiting);
    if start.values.is_empty() {
        *start = SlowStart::default();
    }
}

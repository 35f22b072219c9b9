//! Counts and times of the attempts that have ended here, by client and function.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use hopstep_protocol::usage::{
    Activity, ClientUsage, FunctionUsage, Latency, Memory, OldTask, Received, Split, Usage, WINDOW,
};
use hopstep_protocol::{ObjectId, Tenant, Ticket};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smol_str::SmolStr;

use crate::executor::AttemptState;
use crate::{Host, Runtime};

/// The window moves in steps of this.
const PERIOD: Duration = Duration::from_secs(5);
/// Further clients and functions in one period share a row.
const MAX_ROWS: usize = 1024;
const OTHERS: &str = "(others)";
/// An answer has only the busiest clients, and as many functions.
const MAX_REPORTED: usize = 128;
/// The first this many functions have totals of their own, if their names are no longer than this.
const MAX_TOTALLED: usize = 100;
const MAX_TOTALLED_NAME_BYTES: usize = 128;
const OLD_AFTER: Duration = Duration::from_secs(5);
const MAX_OLD_TASKS: usize = 5;
/// A value that comes again after this many others counts as new.
const REMEMBERED_VALUES: usize = 1024;

#[derive(Default)]
pub struct Tally {
    /// Oldest first.
    periods: VecDeque<Period>,
    /// Of the periods that have been dropped.
    earlier: Totals,
    pub memory: Option<Memory>,
    /// When each ended, and its length. Each is shorter than those before it.
    stalls: VecDeque<(Duration, Duration)>,
    received: Received,
    latest_values: VecDeque<ObjectId>,
}

/// Since the node's start.
#[derive(Clone, Default)]
pub struct Totals(pub BTreeMap<SmolStr, (Activity, Latency)>);

struct Period {
    began: Duration,
    /// By a hash of the client and the function, so that a look-up copies no name.
    rows: FxHashMap<u64, Row>,
}

#[derive(Default)]
struct Row {
    tenant: Tenant,
    function: SmolStr,
    activity: Activity,
    latency: Latency,
}

impl Row {
    fn new(tenant: &Tenant, function: &str) -> Self {
        Self { tenant: tenant.clone(), function: function.into(), ..Self::default() }
    }
}

fn key_of(tenant: &Tenant, function: &str) -> u64 {
    FxBuildHasher.hash_one((tenant.client, function))
}

impl Totals {
    fn add(&mut self, period: &Period) {
        for row in period.rows.values() {
            let name = if self.0.contains_key(&row.function) { row.function.clone() } else { OTHERS.into() };
            let (activity, latency) = self.0.entry(name).or_default();
            activity.add(&row.activity);
            latency.add(&row.latency);
        }
    }

    /// This is settled before a function is first counted, so that no total ever falls.
    fn admit(&mut self, function: &str) {
        if self.0.len() < MAX_TOTALLED && function.len() <= MAX_TOTALLED_NAME_BYTES {
            self.0.entry(function.into()).or_default();
        }
    }
}

/// How an attempt ended.
pub struct Sample<'a> {
    pub tenant: &'a Tenant,
    pub function: &'a str,
    pub has_failed: bool,
    /// Its error began in another task.
    pub is_passed_on: bool,
    pub is_retried: bool,
    /// How long it queued and how long it ran, if its worker has said.
    pub times: Option<(Duration, Duration)>,
    pub split: Option<Split>,
}

impl Tally {
    #[inline]
    pub fn record(
        &mut self,
        Sample { tenant, function, has_failed, is_passed_on, is_retried, times, split }: Sample,
        now: Duration,
    ) {
        if self.periods.back().is_none_or(|period| now >= period.began + PERIOD) {
            self.begin_period(now);
        }
        let rows = &mut self.periods.back_mut().expect("a period has begun").rows;
        let key = key_of(tenant, function);
        let row = if rows.len() < MAX_ROWS || rows.contains_key(&key) {
            rows.entry(key).or_insert_with(|| {
                self.earlier.admit(function);
                Row::new(tenant, function)
            })
        } else {
            rows.entry(0).or_insert_with(|| Row::new(&Tenant::default(), OTHERS))
        };
        row.activity.finished += 1;
        row.activity.failed += u64::from(has_failed);
        row.activity.passed_on += u64::from(is_passed_on);
        row.activity.retried += u64::from(is_retried);
        split.inspect(|split| row.latency.split.add(split));
        if let Some((queued, ran)) = times {
            row.latency.queue.record(queued);
            row.latency.run.record(ran);
        }
    }

    #[cold]
    fn begin_period(&mut self, now: Duration) {
        while let Some(old) = self.periods.pop_front_if(|period| now >= period.began + WINDOW) {
            self.earlier.add(&old);
        }
        self.periods.push_back(Period { began: now, rows: FxHashMap::default() });
    }

    pub fn note_stall(&mut self, length: Duration, now: Duration) {
        self.stalls.retain(|(ended, longer)| now < *ended + WINDOW && *longer > length);
        self.stalls.push_back((now, length));
    }

    pub fn note_copy(&mut self, value: ObjectId) {
        self.received.copies += 1;
        if self.latest_values.contains(&value) {
            self.received.repeats += 1;
        } else {
            self.latest_values.truncate(REMEMBERED_VALUES - 1);
            self.latest_values.push_front(value);
        }
    }

    pub fn totals(&self) -> Totals {
        let mut totals = self.earlier.clone();
        self.periods.iter().for_each(|period| totals.add(period));
        totals
    }

    fn window(&self, now: Duration) -> FxHashMap<u64, Row> {
        let since = |age| self.periods.iter().filter(move |period| now < period.began + age);
        let recent = since(2 * PERIOD).next().map_or(now, |period| period.began);
        let seconds = (now - recent).as_secs_f32().max(1.0);
        let mut sums = FxHashMap::<u64, Row>::default();
        for period in since(WINDOW) {
            for (key, row) in &period.rows {
                let sum = sums.entry(*key).or_insert_with(|| Row::new(&row.tenant, &row.function));
                let per_second =
                    if period.began >= recent { row.activity.finished as f32 / seconds } else { 0.0 };
                sum.activity.add(&Activity { per_second, ..row.activity });
                sum.latency.add(&row.latency);
            }
        }
        sums
    }
}

fn busiest<K, T>(rows: FxHashMap<K, T>, activity: impl Fn(&T) -> &Activity) -> Vec<T> {
    let mut rows: Vec<_> = rows.into_values().collect();
    rows.sort_by_key(|row| std::cmp::Reverse(activity(row).weight()));
    rows.truncate(MAX_REPORTED);
    rows
}

pub fn totals(rt: &Runtime<impl Host>) -> Totals {
    rt.tally.totals()
}

fn old_tasks(rt: &Runtime<impl Host>) -> Vec<OldTask> {
    let busy = rt.workers.iter().filter(|(_, worker)| worker.runnable > 0);
    let old = busy.flat_map(|(id, _)| rt.host.started(*id)).filter(|(_, age)| *age >= OLD_AFTER);
    let old = old.filter_map(|(ticket, running_for)| {
        let call = &rt.executor.get(&ticket).filter(|it| it.is_runnable())?.spec.call;
        let (user, function) = (call.options.tenant.user.clone(), rt.blobs.function_name(call).into());
        Some(OldTask { task: call.task, user, function, running_for })
    });
    let mut old: Vec<_> = old.collect();
    old.sort_by_key(|it| std::cmp::Reverse(it.running_for));
    old.truncate(MAX_OLD_TASKS);
    old
}

pub(super) fn report_usage(rt: &Runtime<impl Host>) -> Usage {
    let mut rows = rt.tally.window(rt.now);
    for (&ticket, attempt) in rt.executor.iter().filter(|(ticket, _)| **ticket != Ticket::CLIENT) {
        let (tenant, function) =
            (&attempt.spec.call.options.tenant, rt.blobs.function_name(&attempt.spec.call));
        let row = rows.entry(key_of(tenant, function)).or_insert_with(|| Row::new(tenant, function));
        let count = match attempt.state {
            _ if attempt.waits > 0 => &mut row.activity.blocked,
            AttemptState::Running(_) => &mut row.activity.running,
            _ if attempt.worker().is_some_and(|it| rt.host.running(it) == Some(ticket)) => {
                &mut row.activity.running
            }
            _ => &mut row.activity.queued,
        };
        *count += 1;
    }
    let mut clients = FxHashMap::<u64, ClientUsage>::default();
    let mut functions = FxHashMap::<SmolStr, FunctionUsage>::default();
    for Row { tenant, function, activity, latency } in rows.into_values() {
        let client = clients.entry(tenant.client).or_default();
        (client.client, client.user) = (tenant.client, tenant.user);
        client.activity.add(&activity);
        if activity.weight() >= client.busiest.1 {
            client.busiest = (function.clone(), activity.weight());
        }
        let sum = functions.entry(function.clone()).or_default();
        sum.function = function;
        sum.activity.add(&activity);
        sum.latency.add(&latency);
    }
    // Most of a flood that a task launches waits at that task's node.
    for (client, count) in rt.owner.unsent_by_client() {
        let row = clients.entry(client).or_insert_with(|| {
            let mut tenants = rt.owner.values().map(|it| &it.spec.call.options.tenant);
            let user = tenants.find(|it| it.client == client).map(|it| it.user.clone()).unwrap_or_default();
            ClientUsage { client, user, ..ClientUsage::default() }
        });
        row.activity.queued += count as u64;
    }
    let stats = rt.stats();
    Usage {
        slots: rt.slots,
        workers: stats.workers as u32,
        paused: stats.tasks_paused,
        is_draining: rt.peers.live.get(&rt.me).is_some_and(|it| it.is_draining),
        unsent: rt.owner.unsent() as u64,
        memory: rt.tally.memory,
        stall: rt.tally.stalls.iter().find(|it| rt.now < it.0 + WINDOW).map(|it| it.1).unwrap_or_default(),
        lag: rt.balance.lag(),
        old_tasks: old_tasks(rt),
        workers_started: stats.workers_started,
        received: rt.tally.received,
        clients: busiest(clients, |row| &row.activity),
        functions: busiest(functions, |row| &row.activity),
    }
}

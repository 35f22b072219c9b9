//! The nodes' answers, summed.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use hopstep_client::{Surveyor, Tool};
use hopstep_protocol::PeerId;
use hopstep_protocol::survey::{Answer, Question, Response, Survey};
use hopstep_protocol::usage::{Activity, FunctionUsage, Histogram, Lag, Usage};
use serde::Serialize;

use crate::table::cell;

/// A client that has gone never answers, though its last tasks may still be ending.
const CLIENTS_ANSWER_WITHIN: Duration = Duration::from_millis(200);

/// Each list has the busiest first.
#[derive(Serialize)]
pub struct Report {
    pub nodes: Vec<NodeRow>,
    pub clients: Vec<ClientRow>,
    pub functions: Vec<FunctionRow>,
    /// Oldest first.
    pub old_tasks: Vec<OldTaskRow>,
    /// The times of all functions together.
    #[cfg(feature = "debugger")]
    #[serde(skip)]
    pub times: Histogram,
}

#[derive(Serialize)]
pub struct OldTaskRow {
    pub task_id: String,
    pub user: String,
    pub function: String,
    pub node: String,
    pub running_seconds: f64,
}

/// `finished` and `failed` are of the last minute.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Counts {
    pub running: u64,
    pub blocked: u64,
    pub queued: u64,
    pub finished: u64,
    pub failed: u64,
    pub per_second: f64,
}

#[derive(Default, Serialize)]
pub struct NodeRow {
    pub name: String,
    /// Its peer id, which is new whenever its totals start again.
    pub life: String,
    pub answered: bool,
    pub draining: bool,
    pub slots: u32,
    pub workers: u32,
    #[serde(flatten)]
    pub counts: Counts,
    pub paused: u64,
    pub stalled_seconds: f64,
    pub lag_ms: Option<u16>,
    pub slow: bool,
    pub memory_used: Option<u64>,
    pub memory_total: Option<u64>,
    pub workers_started: u64,
    pub values_received: u64,
    pub values_received_again: u64,
}

#[derive(Serialize)]
pub struct ClientRow {
    pub client: String,
    pub user: String,
    /// Of the tasks that are running, from 0 to 1.
    pub share: f64,
    #[serde(flatten)]
    pub counts: Counts,
    /// The one that it runs most.
    pub function: String,
    /// Where it has had tasks in the last minute.
    pub nodes: Vec<String>,
}

#[derive(Serialize)]
pub struct FunctionRow {
    pub function: String,
    #[serde(flatten)]
    pub counts: Counts,
    /// The failures in which the error began.
    #[serde(skip)]
    pub errors: u64,
    /// Those of them that had retries left.
    #[serde(skip)]
    pub retried: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub queue_p50_ms: Option<f64>,
    pub queue_p99_ms: Option<f64>,
    pub mean_ms: Option<Means>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Means {
    pub queue: f64,
    pub startup: f64,
    pub cpu: f64,
    pub waiting: f64,
}

#[derive(Default)]
struct ClientSum {
    user: String,
    activity: Activity,
    /// The weight of each function, over the nodes where it is the client's busiest.
    functions: BTreeMap<String, (u64, u64)>,
    nodes: Vec<String>,
}

impl From<Activity> for Counts {
    fn from(Activity { running, blocked, queued, finished, failed, per_second, .. }: Activity) -> Self {
        let per_second = (f64::from(per_second) * 10.0).round() / 10.0;
        Self { running, blocked, queued, finished: finished.saturating_sub(failed), failed, per_second }
    }
}

impl Counts {
    fn rank(&self) -> Reverse<(u64, u64)> {
        Reverse((self.running + self.queued, self.finished + self.failed))
    }
}

fn usage_in(answer: Option<Answer>) -> Option<Usage> {
    if let Some(Answer::Usage(usage)) = answer { Some(*usage) } else { None }
}

impl Report {
    pub fn gather(tool: &mut Tool, within: Duration) -> Result<Self> {
        let (mut nodes, mut clients, mut functions) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        let survey = Survey { question: Question::Usage, asks_nodes: true, clients: Vec::new(), within };
        let responses = tool.survey(survey)?;
        let mut old_tasks = Vec::new();
        for Response { peer, name, answer, .. } in responses {
            let usage = usage_in(answer);
            old_tasks.extend(usage.iter().flat_map(|it| &it.old_tasks).map(|old| OldTaskRow {
                task_id: old.task.to_string(),
                user: cell(&old.user),
                function: cell(&old.function),
                node: name.clone(),
                running_seconds: old.running_for.as_secs_f64(),
            }));
            nodes.push(NodeRow { life: peer.to_string(), ..NodeRow::new(name.clone(), usage.as_ref()) });
            usage.into_iter().for_each(|usage| add(&name, usage, &mut clients, &mut functions));
        }
        let usual = Lag::usual(nodes.iter().filter_map(|row| row.lag_ms.map(Lag)));
        for row in &mut nodes {
            row.slow = row.lag_ms.is_some_and(|millis| Lag(millis).is_slow_beside(usual));
        }
        // Most of a flood waits in its client.
        let busy = clients.iter().filter(|(peer, sum)| peer.is_guest() && sum.activity.weight().0 > 0);
        let busy = busy.map(|(peer, _)| *peer).collect();
        let survey = Survey {
            question: Question::Usage,
            asks_nodes: false,
            clients: busy,
            within: CLIENTS_ANSWER_WITHIN,
        };
        for Response { peer, answer, .. } in tool.survey(survey)? {
            let unsent = usage_in(answer).map_or(0, |usage| usage.unsent);
            clients.entry(peer).and_modify(|sum| sum.activity.queued += unsent);
        }
        let running = clients.values().map(|sum| sum.activity.running).sum();
        let mut clients: Vec<_> =
            clients.into_iter().map(|(id, sum)| ClientRow::new(id, sum, running)).collect();
        let mut times = Histogram::default();
        functions.values().for_each(|it| times.add(&it.latency.run));
        let mut functions: Vec<_> = functions.into_values().map(FunctionRow::new).collect();
        nodes.sort_by_cached_key(|row| {
            (row.answered, Reverse(row.counts.running + row.counts.queued), row.name.len(), row.name.clone())
        });
        clients.sort_by_key(|row| row.counts.rank());
        functions.sort_by_key(|row| row.counts.rank());
        old_tasks.sort_by(|one, other| other.running_seconds.total_cmp(&one.running_seconds));
        Ok(Self {
            nodes,
            clients,
            functions,
            old_tasks,
            #[cfg(feature = "debugger")]
            times,
        })
    }
}

fn add(
    node: &str,
    usage: Usage,
    clients: &mut BTreeMap<PeerId, ClientSum>,
    functions: &mut BTreeMap<String, FunctionUsage>,
) {
    for row in usage.clients {
        let sum = clients.entry(PeerId(row.client)).or_default();
        sum.user = cell(&row.user);
        sum.nodes.push(node.into());
        sum.activity.add(&row.activity);
        let (function, (demand, finished)) = row.busiest;
        let weight = sum.functions.entry(cell(&function)).or_default();
        *weight = (weight.0 + demand, weight.1 + finished);
    }
    for row in usage.functions {
        let sum = functions.entry(row.function.to_string()).or_default();
        sum.activity.add(&row.activity);
        sum.latency.add(&row.latency);
        sum.function = row.function;
    }
}

impl NodeRow {
    fn new(name: String, usage: Option<&Usage>) -> Self {
        let Some(usage) = usage else { return Self { name, ..Self::default() } };
        let mut activity = Activity::default();
        usage.clients.iter().for_each(|client| activity.add(&client.activity));
        Self {
            name,
            life: String::new(),
            answered: true,
            draining: usage.is_draining,
            slots: usage.slots,
            workers: usage.workers,
            counts: activity.into(),
            paused: usage.paused,
            stalled_seconds: usage.stall.as_secs_f64(),
            lag_ms: Some(usage.lag.0).filter(|millis| *millis > 0),
            slow: false,
            memory_used: usage.memory.map(|memory| memory.used),
            memory_total: usage.memory.map(|memory| memory.total),
            workers_started: usage.workers_started,
            values_received: usage.received.copies,
            values_received_again: usage.received.repeats,
        }
    }
}

impl ClientRow {
    fn new(client: PeerId, ClientSum { user, activity, functions, nodes }: ClientSum, running: u64) -> Self {
        let busiest = functions.into_iter().max_by_key(|(_, weight)| *weight);
        Self {
            client: client.to_string(),
            user,
            share: activity.running as f64 / running.max(1) as f64,
            counts: activity.into(),
            function: busiest.map(|(function, _)| function).unwrap_or_default(),
            nodes,
        }
    }
}

impl FunctionRow {
    fn new(FunctionUsage { function, activity, latency }: FunctionUsage) -> Self {
        let millis =
            |times: &Histogram, share| times.quantile(share).map(|it| it.as_micros() as f64 / 1000.0);
        Self {
            function: cell(&function),
            counts: activity.into(),
            errors: activity.failed.saturating_sub(activity.passed_on),
            retried: activity.retried,
            mean_ms: (latency.split.attempts > 0).then(|| {
                let mean = |(_, micros)| (micros / latency.split.attempts) as f64 / 1000.0;
                let [queue, startup, cpu, waiting] = latency.split.phases().map(mean);
                Means { queue, startup, cpu, waiting }
            }),
            p50_ms: millis(&latency.run, 0.5),
            p99_ms: millis(&latency.run, 0.99),
            queue_p50_ms: millis(&latency.queue, 0.5),
            queue_p99_ms: millis(&latency.queue, 0.99),
        }
    }
}

//! What a scenario has counted.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use hopstep_protocol::PeerId;
use hopstep_protocol::peer::{Message, Verdict};

use super::Scenario;

pub(super) struct Job {
    pub client: u64,
    pub due: Duration,
    pub took: Duration,
}

#[derive(Default)]
pub struct Record {
    slots: f64,
    table_mb: usize,
    seconds: u64,
    row_s: usize,
    pub(super) jobs: Vec<Job>,
    pub unfinished: usize,
    pub(super) forks: Vec<Duration>,
    pub(super) tables: usize,
    pub(super) table_bytes: usize,
    pub(super) batch: Option<u64>,
    /// When each client's tasks first and last began on each name.
    visits: BTreeMap<u64, BTreeMap<usize, Range<Duration>>>,
    /// The slots that each client has filled in each second.
    filled: BTreeMap<u64, BTreeMap<u64, f64>>,
    tasks: u64,
    children: u64,
    /// How often a child was sent to another node, less those that came back.
    sent_away: i64,
    bounces: u64,
    /// How many each peer has had, by second.
    messages: BTreeMap<(u64, PeerId), u64>,
}

fn is_in(seconds: &Range<u64>, time: Duration) -> bool {
    seconds.contains(&time.as_secs())
}

impl Record {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let slots = scenario.nodes as f64 * f64::from(scenario.slots);
        let Scenario { table_mb, seconds, row_s, .. } = *scenario;
        Self { slots, table_mb, seconds, row_s: row_s.get(), ..Self::default() }
    }

    pub(super) fn note_task(&mut self, now: Duration, client: u64, node: usize, depth: u32) {
        self.visits.entry(client).or_default().entry(node).or_insert(now..now).end = now;
        (self.tasks, self.children) = (self.tasks + 1, self.children + u64::from(depth > 0));
    }

    pub(super) fn note_use(&mut self, now: Duration, client: u64, seconds: f64) {
        *self.filled.entry(client).or_default().entry(now.as_secs()).or_default() += seconds;
    }

    pub(super) fn note_message(&mut self, now: Duration, to: PeerId, message: &Message) {
        *self.messages.entry((now.as_secs(), to)).or_default() += 1;
        match message {
            Message::Run(run) => self.sent_away += i64::from(run.spec.depth > 0),
            Message::Done { verdict: Verdict::Bounced(_), .. } => {
                (self.bounces, self.sent_away) =
                    (self.bounces + 1, self.sent_away - i64::from(!to.is_guest()));
            }
            _ => {}
        }
    }

    /// Of the jobs that were due in these seconds, but for the batch's.
    pub fn job_ms(&self, seconds: Range<u64>, quantile: f64) -> f64 {
        let jobs = self.jobs.iter().filter(|it| is_in(&seconds, it.due) && Some(it.client) != self.batch);
        let mut times: Vec<_> = jobs.map(|it| it.took.as_secs_f64() * 1e3).collect();
        times.sort_by(f64::total_cmp);
        times.get(((times.len() as f64 - 1.0) * quantile).ceil() as usize).copied().unwrap_or(f64::NAN)
    }

    /// The job p99 of the worst of these seconds.
    pub fn worst_ms(&self, seconds: Range<u64>) -> f64 {
        seconds.map(|it| self.job_ms(it..it + 1, 0.99)).fold(0.0, f64::max)
    }

    pub fn forks(&self, seconds: Range<u64>) -> usize {
        self.forks.iter().filter(|at| is_in(&seconds, **at)).count()
    }

    /// For each client but the batch's: the nodes that its tasks had reached by then, and the slots that its busiest
    /// second had filled.
    pub fn reaches(&self, until: u64) -> Vec<(usize, f64)> {
        let clients = self.visits.iter().filter(|(client, _)| Some(**client) != self.batch);
        let reach = |(client, nodes): (&u64, &BTreeMap<_, Range<Duration>>)| {
            let filled = self.filled.get(client).into_iter().flat_map(|it| it.range(..until));
            let nodes = nodes.values().filter(|it| it.start.as_secs() < until).count();
            (nodes, filled.map(|it| *it.1).fold(0.0, f64::max))
        };
        let mut all: Vec<_> = clients.map(reach).filter(|it| it.0 > 0).collect();
        all.sort_by_key(|it| it.0);
        all
    }

    /// How many nodes the batch's tasks had reached by then.
    pub fn batch_reach(&self, until: u64) -> usize {
        let nodes = self.batch.and_then(|client| self.visits.get(&client));
        nodes.into_iter().flatten().filter(|(_, it)| it.start.as_secs() < until).count()
    }

    /// The names on which some client's tasks began, and had not all stopped beginning, in these seconds.
    pub fn names(&self, seconds: Range<u64>) -> std::collections::BTreeSet<usize> {
        let visits = self.visits.values().flatten();
        let overlaps =
            |it: &Range<Duration>| it.start.as_secs() < seconds.end && it.end.as_secs() >= seconds.start;
        visits.filter(|(_, it)| overlaps(it)).map(|(name, _)| *name).collect()
    }

    /// How many copies of a table were received, on average.
    pub fn copies(&self) -> f64 {
        self.table_bytes as f64 / (self.tables * self.table_mb * 1_000_000).max(1) as f64
    }

    /// The share of all slots that the batch filled in this second.
    pub fn batch_share(&self, second: u64) -> f64 {
        let filled = self.batch.and_then(|client| self.filled.get(&client)?.get(&second));
        filled.map_or(0.0, |it| it / self.slots)
    }

    pub fn share_away(&self) -> f64 {
        self.sent_away as f64 / self.children.max(1) as f64
    }

    pub fn messages_per_task(&self) -> f64 {
        self.messages.values().sum::<u64>() as f64 / self.tasks as f64
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seconds  job p50     p99  forks  median reach  most messages  batch's share by second")?;
        for start in (0..self.seconds).step_by(self.row_s) {
            let end = start + self.row_s as u64;
            let (span, reaches) = (start..end, self.reaches(end));
            let [median, tail] = [0.5, 0.99].map(|it| self.job_ms(span.clone(), it));
            let reach = reaches.get(reaches.len() / 2).map_or(0, |it| it.0);
            let most = self.messages.iter().filter(|it| span.contains(&it.0.0)).map(|it| *it.1).max();
            let (forks, most) = (self.forks(span.clone()), most.unwrap_or(0));
            write!(f, "{start:7} {median:8.0} {tail:7.0} {forks:6} {reach:13} {most:14} ")?;
            span.filter(|_| self.batch.is_some())
                .try_for_each(|it| write!(f, " {:.2}", self.batch_share(it)))?;
            writeln!(f)?;
        }
        let reaches = self.reaches(u64::MAX);
        let over = reaches.iter().filter(|(nodes, filled)| *nodes as f64 > (4.0 * filled).max(8.0)).count();
        writeln!(
            f,
            "{} jobs unfinished; {over} of {} clients past their reach; {:.1} copies of a table; \
             {:.0}% of children away; {:.2} bounces and {:.1} messages a task",
            self.unfinished,
            reaches.len(),
            self.copies(),
            100.0 * self.share_away(),
            self.bounces as f64 / self.tasks as f64,
            self.messages_per_task()
        )
    }
}

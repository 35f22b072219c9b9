//! The cluster's load, asked for at one pace however many pages are open.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hopstep_client::Tool;
use hopstep_protocol::printable;
use serde_json::json;
use tokio::sync::watch;

use crate::status::{self, Status};
use crate::top::{Counts, Report};

/// Every engineer runs a command of their own, and each asks all nodes (journal/1263).
pub const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// It takes a connection of its own. Trouble, or a change in who answers, brings it forward.
const STATUS_EVERY: Duration = Duration::from_secs(30);
pub const HISTORY: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Overview {
    pub json: String,
    pub taken_at: Option<Instant>,
    /// Oldest first.
    pub history: VecDeque<(Instant, Sample)>,
}

/// The whole cluster at one time. Its errors and times are of the minute before.
pub struct Sample {
    pub counts: Counts,
    /// The failures in which the error began.
    pub errors: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

struct Sampler {
    tool: Tool,
    status: (Instant, Status),
    answered: usize,
}

/// Fails if the cluster cannot be reached now. Later failures are shown in the page, and mended when it is back.
pub fn start(cluster: PathBuf) -> Result<watch::Receiver<Overview>> {
    let (sender, receiver) = watch::channel(Overview::default());
    let mut first = Sampler::connect(&cluster)?;
    first.sample(&cluster, &sender)?;
    let mut sampler = Ok(first);
    thread::Builder::new().spawn(move || {
        loop {
            thread::sleep(SAMPLE_EVERY);
            let connected = sampler.or_else(|_| Sampler::connect(&cluster));
            sampler = connected.and_then(|mut it| it.sample(&cluster, &sender).map(|()| it));
            if let Err(why) = &sampler {
                sender
                    .send_modify(|it| it.json = json!({"error": printable(&format!("{why:#}"))}).to_string());
            }
        }
    })?;
    Ok(receiver)
}

fn read_status(cluster: &Path) -> Result<(Instant, Status)> {
    Ok((Instant::now(), crate::block_on(status::read(cluster))?))
}

impl Sampler {
    fn connect(cluster: &Path) -> Result<Self> {
        Ok(Self { tool: Tool::connect(cluster)?, status: read_status(cluster)?, answered: 0 })
    }

    fn sample(&mut self, cluster: &Path, overview: &watch::Sender<Overview>) -> Result<()> {
        let report = Report::gather(&mut self.tool, ANSWER_WITHIN)?;
        let answered = report.nodes.iter().filter(|node| node.answered).count();
        // As when this process has been suspended, and the cluster has given it up.
        ensure!(answered > 0, "no node answers, so this view is connecting again");
        if std::mem::replace(&mut self.answered, answered) != answered
            || !self.status.1.is_well(answered)
            || self.status.0.elapsed() > STATUS_EVERY
        {
            self.status = read_status(cluster)?;
        }
        let mut sum = Counts::default();
        for node in &report.nodes {
            sum.running += node.counts.running;
            sum.blocked += node.counts.blocked;
            sum.queued += node.counts.queued;
            sum.failed += node.counts.failed;
            sum.per_second += node.counts.per_second;
        }
        // Clients' rows also count what waits in the clients themselves.
        sum.queued = sum.queued.max(report.clients.iter().map(|it| it.counts.queued).sum());
        let millis = |share| report.times.quantile(share).map(|it| it.as_secs_f64() * 1000.0);
        let errors = report.functions.iter().map(|it| it.errors).sum();
        let sample = Sample { counts: sum, errors, p50_ms: millis(0.5), p99_ms: millis(0.99) };
        let json = json!({"top": report, "status": self.status.1}).to_string();
        overview.send_modify(|it| {
            (it.json, it.taken_at) = (json, Some(Instant::now()));
            it.history.retain(|(at, _)| at.elapsed() < HISTORY);
            it.history.push_back((Instant::now(), sample));
        });
        Ok(())
    }
}

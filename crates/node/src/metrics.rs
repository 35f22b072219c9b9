//! Prometheus metrics. Nothing is kept for them: each scrape reads the runtime's own counts.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fmt, io};

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hopstep_control::StoreSize;
use hopstep_protocol::printable;
use hopstep_protocol::usage::{Activity, Histogram, Latency};
use hopstep_runtime::{Runtime, Totals};
use prometheus_client::encoding::text::encode;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::{mpsc, oneshot};

use crate::host::NodeHost;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const BOUNDS_SECONDS: [f64; 14] =
    [0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 60.0, 600.0, f64::INFINITY];

/// A request for the page of metrics.
pub type Scrape = oneshot::Sender<String>;

/// It answers on the thread of the node's loop, so `/healthz` is silent if that is stuck.
pub fn serve(
    listener: TcpListener,
    driver: mpsc::Sender<Scrape>,
    is_ready: Arc<AtomicBool>,
) -> io::Result<SocketAddr> {
    let scrape = async move || {
        let (scrape, page) = oneshot::channel();
        let _ = driver.send(scrape).await;
        let page = page.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE);
        page.map(|page| ([(header::CONTENT_TYPE, CONTENT_TYPE)], page))
    };
    let readiness = async move || match is_ready.load(Ordering::Relaxed) {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "it has yet to join, or is leaving\n"),
    };
    let router = Router::new()
        .route("/metrics", get(scrape))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(readiness));
    let address = listener.local_addr()?;
    listener.set_nonblocking(true)?;
    tokio::spawn(axum::serve(tokio::net::TcpListener::from_std(listener)?, router).into_future());
    Ok(address)
}

#[derive(Debug)]
struct Times(Histogram);

impl EncodeMetric for Times {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let mut buckets = BOUNDS_SECONDS.map(|bound| (bound, 0));
        for (time, count) in self.0.buckets() {
            buckets[BOUNDS_SECONDS.partition_point(|bound| *bound < time.as_secs_f64())].1 += count;
        }
        let count = buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.0.total().as_secs_f64(), count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
struct Series<M>(MetricType, Vec<(Labels, M)>);

impl<M: EncodeMetric> EncodeMetric for Series<M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.1.iter().try_for_each(|(labels, metric)| metric.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        self.0
    }
}

fn register_functions(registry: &mut Registry, totals: &Totals) {
    let (mut attempts, mut failures, mut seconds, mut runs) = (vec![], vec![], vec![], vec![]);
    for (function, (activity, latency)) in &totals.0 {
        let label = ("function", printable(function));
        attempts.push((vec![label.clone()], ConstCounter::new(activity.finished)));
        failures.push((vec![label.clone()], ConstCounter::new(activity.failed)));
        for (phase, micros) in latency.split.phases() {
            seconds
                .push((vec![label.clone(), ("phase", phase.into())], ConstCounter::new(micros as f64 / 1e6)));
        }
        runs.push((vec![label], Times(latency.run.clone())));
    }
    let (counter, histogram) = (MetricType::Counter, MetricType::Histogram);
    registry.register("function_attempts", "Attempts that have ended", Series(counter, attempts));
    registry.register("function_failures", "Attempts that have failed", Series(counter, failures));
    registry.register("function_seconds", "Where attempts' time has gone", Series(counter, seconds));
    registry.register("function_run_seconds", "From an attempt's start to its end", Series(histogram, runs));
}

fn register_store(registry: &mut Registry, size: StoreSize) {
    let gauges = [
        ("store_used_bytes", "Saved jobs and their results, as the limit counts them", size.used),
        ("store_limit_bytes", "Past this, new saved jobs are refused", size.limit),
        ("store_disk_bytes", "The disk that the store's files take", size.on_disk),
        ("store_disk_free_bytes", "What is free on the store's disk", size.disk_free),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

pub fn page(name: &str, runtime: &Runtime<NodeHost>) -> String {
    let NodeHost { net, control, .. } = &runtime.host;
    let (stats, traffic, group) = (runtime.stats(), net.counters(), control.group());
    let totals = runtime.totals();
    let (mut activity, mut latency) = (Activity::default(), Latency::default());
    for (its_activity, its_latency) in totals.0.values() {
        activity.add(its_activity);
        latency.add(its_latency);
    }
    let members_up = net.members().filter(|member| member.up).count() as u64;
    let is_voter = group.voters.iter().any(|voter| voter == name);
    // A group with no spare node keeps a lost voter's place, and so has less to spare than its live nodes suggest.
    let is_up = |voter: &String| net.members().any(|member| member.up && member.name == *voter);
    let is_complete = group.complete && group.voters.iter().all(is_up);
    let gauges = [
        ("tasks_owned", "Unfinished tasks that were launched here", stats.tasks_owned),
        ("tasks_queued", "Tasks that wait here for a slot", stats.tasks_queued),
        ("tasks_alive", "Tasks that are running, blocked or paused here", stats.tasks_alive),
        ("tasks_paused", "Tasks that a debugger has paused here", stats.tasks_paused),
        ("objects", "Results and values held here", stats.objects),
        ("workers", "Worker processes", stats.workers),
        ("fork_servers", "Processes that fork workers", runtime.host.workers.servers.count() as u64),
        (
            "ring_threads",
            "Threads that help a busy node with its workers' messages",
            runtime.host.workers.rings.threads() as u64,
        ),
        ("sessions", "Debugging sessions that this node is subscribed to", stats.sessions),
        ("links", "Connections to other nodes", traffic.links),
        ("guests", "Clients, sessions and commands connected here", traffic.guests),
        ("channels", "Peers that this node exchanges messages with", traffic.channels),
        ("nodes_up", "Live nodes in the cluster", members_up),
        (
            "control_leader",
            "1 if this node leads the control group",
            (group.leader.as_deref() == Some(name)).into(),
        ),
        ("control_voter", "1 if this node votes in the control group", is_voter.into()),
        ("control_complete", "1 if the control group has all the voters it needs", is_complete.into()),
        ("control_lease", "1 if this node has lately heard from a majority", control.has_lease().into()),
        ("saved_jobs_running", "Unfinished saved jobs that this node owns", runtime.saved_jobs_running()),
        ("saving_waits", "1 if saved jobs wait for voters or for the witness", group.wait.is_some().into()),
    ];
    let counters = [
        ("tasks_finished", "Tasks that have finished", stats.tasks_finished),
        ("tasks_failed", "Attempts that raised, timed out or lost their worker", activity.failed),
        ("tasks_retried", "Attempts after a task's first", stats.tasks_retried),
        ("tasks_backed_up", "Backups of tasks whose nodes were silent", stats.tasks_backed_up),
        ("saved_jobs_finished", "Saved jobs that have ended here in any way", stats.saved_jobs_finished),
        ("saved_jobs_failed", "Saved jobs that have failed here for good", stats.saved_jobs_failed),
        ("workers_started", "Worker processes that have been started", stats.workers_started),
        ("copied_bytes", "Bytes of large values and code that have come here", stats.copied_bytes),
        ("messages_sent", "Messages sent to other peers", traffic.messages_sent),
        ("batches_sent", "Batches of messages sent", traffic.batches_sent),
        ("batches_received", "Batches of messages received", traffic.batches_received),
        ("sent_bytes", "Bytes sent", traffic.bytes_sent),
        ("received_bytes", "Bytes received", traffic.bytes_received),
        ("packets_relayed", "Packets passed on for other peers", traffic.packets_relayed),
        ("detours", "Times that a link was routed around", traffic.detours),
    ];
    let mut registry = Registry::with_prefix("hopstep");
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    #[cfg(feature = "debugger")]
    let oldest_pause = hopstep_agent::Agent::oldest_pause(runtime).as_secs_f64();
    #[cfg(not(feature = "debugger"))]
    let oldest_pause = 0.0;
    let help = "How long the task that stopped first has been paused here";
    registry.register("oldest_pause_seconds", help, ConstGauge::new(oldest_pause));
    control.store_size().into_iter().for_each(|size| register_store(&mut registry, size));
    let times = [
        ("task_run_seconds", "From an attempt's start to its end", latency.run),
        ("task_queue_seconds", "From an attempt's arrival here to its start", latency.queue),
    ];
    for (name, help, histogram) in times {
        registry.register(name, help, Times(histogram));
    }
    register_functions(&mut registry, &totals);
    let mut page = String::new();
    encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

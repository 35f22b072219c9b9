//! Prometheus metrics. Nothing is kept for them: each scrape reads the driver's own counts.

use std::io;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hopstep_runtime::Runtime;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::host::NodeHost;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A request for the page of metrics.
pub type Scrape = oneshot::Sender<String>;

pub async fn serve(listener: TcpListener, driver: mpsc::Sender<Scrape>) -> io::Result<()> {
    let scrape = async move || {
        let (scrape, page) = oneshot::channel();
        let _ = driver.send(scrape).await;
        let page = page.await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE);
        page.map(|page| ([(header::CONTENT_TYPE, CONTENT_TYPE)], page))
    };
    axum::serve(listener, Router::new().route("/metrics", get(scrape))).await
}

pub fn page(name: &str, runtime: &Runtime<NodeHost>) -> String {
    let NodeHost { net, control, .. } = &runtime.host;
    let (stats, traffic, group) = (runtime.stats(), net.counters(), control.group());
    let members_up = net.members().filter(|member| member.up).count() as u64;
    let is_voter = group.voters.iter().any(|voter| voter == name);
    let gauges = [
        ("tasks_owned", "Unfinished tasks that were launched here", stats.tasks_owned),
        ("tasks_queued", "Tasks that wait here for a slot", stats.tasks_queued),
        ("tasks_alive", "Tasks that are running, blocked or paused here", stats.tasks_alive),
        ("tasks_paused", "Tasks that a debugger has paused here", stats.tasks_paused),
        ("objects", "Results and values held here", stats.objects),
        ("workers", "Worker processes", stats.workers),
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
        ("control_complete", "1 if the control group has all the voters it needs", group.complete.into()),
        ("control_lease", "1 if this node has lately heard from a majority", control.has_lease().into()),
    ];
    let counters = [
        ("tasks_finished", "Tasks that have finished", stats.tasks_finished),
        ("tasks_retried", "Attempts after a task's first", stats.tasks_retried),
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
    let mut page = String::new();
    encode(&mut page, &registry).expect("writing to a string cannot fail");
    page
}

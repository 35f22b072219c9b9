//! A report in words and cells, for the live view and for a pipe.

use bytesize::ByteSize;

use super::report::{Counts, Means, NodeRow, OldTaskRow, Report};

/// A node that uses more of its memory than this is named in the summary.
const SHORT_OF_MEMORY: f64 = 0.9;
const MAX_NAMED_NODES: usize = 3;

pub struct Table {
    pub title: &'static str,
    pub headings: &'static [&'static str],
    pub rows: Vec<Vec<String>>,
}

/// The totals, and then whatever would make work slow.
pub fn summary(Report { nodes, clients, functions, old_tasks, .. }: &Report) -> Vec<String> {
    let total = |count: fn(&NodeRow) -> u64| nodes.iter().map(count).sum::<u64>();
    let (slots, running) = (total(|node| node.slots.into()), total(|node| node.counts.running));
    let queued = total(|node| node.counts.queued).max(clients.iter().map(|it| it.counts.queued).sum());
    let rate: f64 = nodes.iter().map(|node| node.counts.per_second).sum();
    let mut lines = vec![format!(
        "{} nodes, {running} tasks running on {slots} slots, {queued} queued, {rate:.0} ending a second",
        nodes.len()
    )];
    if let Some(worst) =
        clients.iter().max_by_key(|it| it.counts.queued).filter(|it| it.counts.queued > slots)
    {
        let (user, client, count) = (&worst.user, &worst.client, worst.counts.queued);
        lines.push(format!(
            "Work queues: {count} tasks are {user}'s, mostly {}: `hopstep cancel --client {client}` ends them",
            worst.function
        ));
    }
    if let Some(worst) = functions.iter().max_by_key(|it| it.errors).filter(|it| it.errors > 0) {
        let times = if worst.errors == 1 { "once".into() } else { format!("{} times", worst.errors) };
        let function = &worst.function;
        let flag = if worst.retried > 0 { " --retried" } else { "" };
        lines.push(format!("{function} has failed {times} in the last minute: see `hopstep failures{flag}`"));
    }
    let is_usual = |old: &OldTaskRow| {
        let median = functions.iter().find(|it| it.function == old.function).and_then(|it| it.p50_ms);
        median.is_some_and(|millis| old.running_seconds * 1000.0 < 2.0 * millis)
    };
    if let Some(OldTaskRow { task_id, function, node, running_seconds, .. }) =
        old_tasks.iter().find(|it| !is_usual(it))
    {
        lines.push(format!(
            "{function} has run for {running_seconds:.0}s on {node}: see `hopstep stack {task_id}`"
        ));
    }
    let mut name = |what: &str, test: fn(&NodeRow) -> bool| {
        let names: Vec<_> = nodes.iter().filter(|node| test(node)).map(|node| node.name.as_str()).collect();
        let (shown, more) = names.split_at(names.len().min(MAX_NAMED_NODES));
        let more = if more.is_empty() { String::new() } else { format!(" and {} more", more.len()) };
        lines.extend((!shown.is_empty()).then(|| format!("{what}: {}{more}", shown.join(", "))));
    };
    name("No answer from", |node| !node.answered);
    let longest = nodes.iter().map(|node| node.stalled_seconds).fold(0.0, f64::max);
    name(&format!("Stalled for up to {longest:.1}s in the last minute"), |node| node.stalled_seconds > 0.0);
    name("Slow, and so given little work", |node| node.slow);
    name("Short of memory", |node| {
        node.memory_used
            .zip(node.memory_total)
            .is_some_and(|(used, all)| used as f64 > all as f64 * SHORT_OF_MEMORY)
    });
    name("Tasks are paused by a debugger on", |node| node.paused > 0);
    lines
}

pub fn all(Report { nodes, clients, functions, .. }: &Report) -> [Table; 3] {
    let clients = clients.iter().map(|row| {
        let who = vec![row.user.clone(), row.client.clone(), format!("{:.0}%", row.share * 100.0)];
        [who, cells(&row.counts), vec![row.function.clone()]].concat()
    });
    let functions = functions.iter().map(|row| {
        let times = [row.p50_ms, row.p99_ms, row.queue_p99_ms].map(millis).into();
        [vec![row.function.clone()], cells(&row.counts), times, shares(row.mean_ms)].concat()
    });
    let nodes = nodes.iter().map(|row| {
        let memory = row.memory_used.zip(row.memory_total);
        let memory =
            memory.map_or("-".into(), |(used, all)| format!("{} of {}", ByteSize(used), ByteSize(all)));
        let slots = match row.answered {
            true if row.draining => "draining".into(),
            true => row.slots.to_string(),
            false => "silent".into(),
        };
        [vec![row.name.clone(), slots], cells(&row.counts), vec![row.workers.to_string(), memory]].concat()
    });
    [
        Table {
            title: "Clients",
            headings: &["USER", "CLIENT", "SHARE", "RUN", "WAIT", "QUEUE", "DONE", "FAIL", "RATE", "MOSTLY"],
            rows: clients.collect(),
        },
        Table {
            title: "Functions",
            headings: &[
                "FUNCTION",
                "RUN",
                "WAIT",
                "QUEUE",
                "DONE",
                "FAIL",
                "RATE",
                "P50",
                "P99",
                "QUEUE P99",
                "%QUEUE",
                "%START",
                "%CPU",
                "%WAIT",
            ],
            rows: functions.collect(),
        },
        Table {
            title: "Nodes",
            headings: &["NODE", "SLOTS", "RUN", "WAIT", "QUEUE", "DONE", "FAIL", "RATE", "WORKERS", "MEMORY"],
            rows: nodes.collect(),
        },
    ]
}

fn cells(counts: &Counts) -> Vec<String> {
    let whole = [counts.running, counts.blocked, counts.queued, counts.finished, counts.failed];
    whole.iter().map(u64::to_string).chain([format!("{:.0}/s", counts.per_second)]).collect()
}

fn shares(means: Option<Means>) -> Vec<String> {
    let parts = means.map_or([0.0; 4], |it| [it.queue, it.startup, it.cpu, it.waiting]);
    let whole: f64 = parts.iter().sum();
    parts.map(|part| if whole > 0.0 { format!("{:.0}", 100.0 * part / whole) } else { "-".into() }).into()
}

fn millis(time: Option<f64>) -> String {
    match time {
        None => "-".into(),
        Some(millis @ ..10.0) => format!("{millis:.2}ms"),
        Some(millis @ ..10_000.0) => format!("{millis:.0}ms"),
        Some(millis) => format!("{:.0}s", millis / 1000.0),
    }
}

// The cluster: load over time, nodes by zone, and who uses them.

const charts = { rate: new Image(), tasks: new Image(), errors: new Image(), latency: new Image() };
// Up to so many nodes are shown by name.
const MAX_NAMED_NODES = 64;

// The same element each time, which shows the old picture until the new one has come.
function chart(name, alt) {
  return Object.assign(charts[name], { alt, src: `${url("chart", name)}&at=${Date.now()}` });
}

function trouble(node) {
  if (node.state !== "up") return node.left ? "left" : "lost";
  if (!node.answered) return "silent";
  if (node.slow) return "slow";
  if (node.stalled_seconds > 0) return `stalled for ${span(node.stalled_seconds)}`;
  if (node.memory_used > 0.9 * node.memory_total) return "short of memory";
  return node.draining ? "draining" : "";
}

function square(node, isNamed) {
  const why = trouble(node);
  const kind = { "": "running", left: "left", lost: "lost", silent: "lost" }[why] ?? "unwell";
  const title = `${node.name}: ${why || `${node.running} of ${node.slots} slots busy`}`;
  const element = Object.assign(link(["cluster", node.name]), { className: `node ${kind}`, title });
  if (!why) element.style.opacity = 0.25 + 0.75 * Math.min(1, node.running / (node.slots || 1));
  return isNamed ? tag("span.named", element, link(["cluster", node.name], node.name)) : element;
}

function zones(nodes) {
  const groups = [...Map.groupBy(nodes, (node) => node.zone ?? "")].sort(([a], [b]) => a.localeCompare(b));
  const zone = ([name, its]) => tag("div", name && tag("h3", `Zone ${name}`), tag("div.nodes", its.map((node) => square(node, nodes.length <= MAX_NAMED_NODES))));
  return tag("div.columns", groups.map(zone));
}

const LOAD = {
  Running: (it) => count(it.running ?? 0),
  Waiting: (it) => count(it.blocked ?? 0),
  Queued: (it) => count(it.queued ?? 0),
  "A second": (it) => (it.per_second ?? 0).toLocaleString("en"),
};

function functionTable(functions) {
  const millis = (it) => (typeof it === "number" ? span(it / 1000) : "");
  return table(functions, {
    Function: (it) => it.function,
    ...LOAD,
    Failed: (it) => (it.failed ? link(["failures", it.function], count(it.failed)) : 0),
    p50: (it) => millis(it.p50_ms),
    p99: (it) => millis(it.p99_ms),
    "In queue": (it) => millis(it.mean_ms?.queue),
    Starting: (it) => millis(it.mean_ms?.startup),
    "On CPU": (it) => millis(it.mean_ms?.cpu),
    "In waits": (it) => millis(it.mean_ms?.waiting),
  });
}

function nodeTable(nodes, leader) {
  return table(nodes, {
    Node: (it) => it.name,
    Zone: (it) => it.zone,
    State: (it) => trouble(it) || "up",
    Control: (it) => (it.name === leader ? "leader" : it.voter && "voter"),
    Slots: (it) => it.slots,
    ...LOAD,
    Paused: (it) => it.paused,
    Memory: (it) => it.memory_total && `${count((100 * it.memory_used) / it.memory_total)}%`,
  });
}

async function clusterView(chosen) {
  const { top, status, asOf } = await ask("cluster");
  const loads = new Map(top.nodes.map((node) => [node.name, node]));
  const nodes = status.nodes.map((node) => ({ ...node, ...loads.get(node.name), draining: node.draining || loads.get(node.name)?.draining }));
  const rank = (it) => (it.left ? -1 : trouble(it) ? 1e9 : it.running + it.queued);
  const sum = (field) => count(top.nodes.reduce((total, node) => total + node[field], 0));
  const up = nodes.filter((node) => node.answered).length;
  const content = [
    tag("h1", `${up} of ${nodes.length} nodes up, ${sum("slots")} slots, ${sum("per_second")} tasks a second`),
    !status.leader && tag("p.problem", "The voters have no leader: tasks run on, but saved jobs and joins wait."),
    status.saving_waits && tag("p.problem", `Tasks and debugging work, but ${status.saving_waits.notice}`),
    tag(
      "div.columns.charts",
      tag("div", tag("h2", "Tasks a second"), chart("rate", "Tasks a second, over time")),
      tag("div", tag("h2", "Tasks", key("running"), key("waiting"), key("queued")), chart("tasks", "Tasks, over time")),
      tag(
        "div",
        tag("h2", "Failures in a minute", key("failed", "where they began"), key("waiting", "with callers")),
        chart("errors", "Failures in a minute, over time"),
      ),
      tag("div", tag("h2", "Task time over a minute", key("running", "p50"), key("queued", "p99")), chart("latency", "Task time, over time")),
    ),
    tag("h2", "Machines", key("running", "darker when busy"), key("unwell"), key("lost")),
    zones(nodes),
    chosen && nodeTable(nodes.filter((node) => node.name === chosen), status.leader),
    top.old_tasks.length > 0 && [
      tag("h2", "Oldest running tasks"),
      table(top.old_tasks.slice(0, 10), {
        Function: (it) => link(["task", it.task_id], it.function),
        For: (it) => span(it.running_seconds),
        User: (it) => it.user,
        Node: (it) => it.node,
      }),
    ],
    tag("h2", "Functions"),
    functionTable(top.functions),
    tag("h2", "Clients"),
    table(top.clients, { User: (it) => it.user, Client: (it) => it.client, Mostly: (it) => it.function, ...LOAD }),
    tag("h2", "Nodes"),
    nodeTable(nodes.toSorted((a, b) => rank(b) - rank(a)), status.leader),
  ];
  return Object.assign(content, { asOf });
}

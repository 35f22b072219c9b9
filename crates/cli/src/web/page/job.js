// One job, as a tree beside a timeline, and one task.

// As in style.css.
const ROW_HEIGHT = 24;
const ROWS_DRAWN = 120;

// Marks at round times, for a timeline of so many seconds.
function axis(length) {
  const power = 10 ** Math.floor(Math.log10(length / 5));
  const step = [1, 2, 5, 10].map((it) => it * power).find((it) => length / it <= 5);
  const [unit, size] = length < 2 ? ["ms", 0.001] : ["s", 1];
  const mark = (_, index) => {
    const element = tag("span", index ? `${Number(((index * step) / size).toPrecision(6))} ${unit}` : "0");
    element.style.left = `${(99 * index * step) / length}%`;
    return element;
  };
  return tag("span.axis", Array.from({ length: Math.floor((0.9 * length) / step) + 1 }, mark));
}

// Only the rows in sight exist, so a job of any size scrolls alike.
function tree(all, chosen, choose) {
  let tasks = all;
  const first = tasks.reduce((time, it) => Math.min(time, it.came), Infinity);
  const length = tasks.reduce((time, it) => Math.max(time, it.to), first) - first || 1;
  const row = (task, index) => {
    const stretch = (kind, from, to) => {
      const element = tag(kind);
      element.style.left = `${(99 * (from - first)) / length}%`;
      element.style.width = `${(99 * (to - from)) / length}%`;
      return element;
    };
    const element = link(
      ["job", task.job_id, task.task_id],
      tag("span", "  ".repeat(Math.min(task.depth, 20)), call(task)),
      tag("span.faint", task.node),
      tag("span.state", task.state),
      tag("span.outcome", task.error ?? task.result),
      tag("span.track", stretch("span.before", task.came, task.from), stretch("span.bar", task.from, task.to)),
      tag("span.faint", span(task.to - task.from)),
    );
    element.className = `row ${task.state} ${task === chosen ? "chosen" : ""}`;
    element.style.top = `${index * ROW_HEIGHT}px`;
    element.onclick = (event) => {
      if (event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      history.replaceState(null, "", element.href);
      choose((chosen = task));
      draw();
    };
    return element;
  };
  const rows = tag("div");
  const headings = tag("div.headings", ["Call", "Machine", "State", "Result"].map((it) => tag("span", it)), axis(length), tag("span", "Took"));
  const element = tag("div.tree", headings, rows);
  const draw = () => {
    rows.style.height = `${tasks.length * ROW_HEIGHT}px`;
    const top = Math.max(0, Math.floor(element.scrollTop / ROW_HEIGHT) - ROWS_DRAWN / 4);
    rows.replaceChildren(...tasks.slice(top, top + ROWS_DRAWN).map((task, index) => row(task, top + index)));
  };
  // The browser's own search cannot see the other rows.
  const hint = "Find by call, label, result, machine or state";
  const search = Object.assign(tag("input"), { type: "search", size: 40, placeholder: hint, ariaLabel: hint });
  search.oninput = () => {
    const text = (it) => [call(it), it.node, it.state, it.error, it.result, it.task_id, ...Object.values(it.labels)].join("\n").toLowerCase();
    tasks = all.filter((it) => text(it).includes(search.value.toLowerCase()));
    element.scrollTop = 0;
    draw();
  };
  element.onscroll = draw;
  requestAnimationFrame(() => (element.scrollTop = (tasks.indexOf(chosen) - 4) * ROW_HEIGHT));
  draw();
  const legend = [key("queued", "queued, starting or paused"), key("running", "running or finished"), key("waiting", "waiting for others"), key("failed")];
  return [tag("p", search, legend), element];
}

// A job's id can give all its tasks' stacks.
async function stackOf(id, isWholeJob = false) {
  const answer = await ask("stack", id);
  const frame = (it) => [tag("span.faint", `File "${it.file}", line ${it.line}, in ${it.function}\n`), it.source && `    ${it.source}\n`];
  const text = (frames) => frames.toReversed().map(frame);
  const rows = answer.tasks.filter((it) => isWholeJob || it.task_id === id).slice(0, MAX_ROWS);
  const stack = (row) => [
    tag("p.faint", `${row.function} on ${row.node}, pid ${row.pid}, for ${span(row.running_seconds)}, in `, link(["job", row.job_id, row.task_id], "its job")),
    tag("pre", row.error ?? text(row.frames)),
    row.threads.map((it) => [tag("h3", "Another thread"), tag("pre", text(it.frames))]),
  ];
  return { row: rows[0], shown: [rows.length ? rows.map(stack) : tag("p.faint", "It is not running."), gaps(answer)] };
}

async function logsOf(subject, view = "logs") {
  const answer = await ask(view, subject);
  const line = (it) => [tag("span.faint", clock(it.time), " "), link(["job", it.job_id, it.task_id], it.node), ` ${it.text}\n`];
  return [answer.lines.length ? tag("pre.logs", answer.lines.map(line)) : tag("p.faint", "No lines are kept."), gaps(answer)];
}

function details(task) {
  const facts = [`Task ${task.task_id}`, `attempt ${task.attempt}`, task.state, task.node, task.ended && `started after ${span(task.queued_seconds)}`, task.session && `debugged by ${task.session}`];
  return [
    tag("h2", task.function),
    tag("p.faint", facts.filter(Boolean).join(" · ")),
    tag("p", labels(task)),
    tag("pre", call(task), task.ended && `\n→ ${task.error ?? task.result}`),
    tag("h3", "Open it in the debugger"),
    command(task.ended ? `debug --job ${task.task_id}` : `debug --attach ${task.job_id}`),
    !task.ended && [tag("h3", "Stack"), part(stackOf(task.task_id).then((it) => it.shown), "p.faint")],
    tag("h3", task.task_id === task.job_id ? "Logs of the whole job" : "Logs"),
    part(logsOf(task.task_id)),
  ];
}

async function jobView(id, taskId = id) {
  let answer;
  try {
    answer = await ask("tasks", id);
  } catch (error) {
    // The id may be a child's, or that of a job which has failed, was saved, or has a silent client.
    const stacks = stackOf(id, true).then((it) => it.shown);
    return [tag("h1", `Task or job ${id}`), tag("p.faint", `It has no tree of tasks: ${error.message}`), tag("h2", "Stacks"), part(stacks, "p.faint"), matches([taskId])];
  }
  const tasks = answer.tasks.map((it) => {
    const from = it.started ?? answer.time - it.age_seconds;
    return { ...it, came: from - (it.queued_seconds ?? 0), from, to: it.ended ?? answer.time };
  });
  const chosen = tasks.findLast((it) => it.task_id === taskId) ?? (taskId === id ? tasks[0] : undefined);
  const gone = [tag("p.problem", `Task ${taskId} is not in this tree: it has ended, and was not recorded.`), matches([taskId])];
  const below = tag("div", chosen ? details(chosen) : gone);
  const nodes = new Set(tasks.map((it) => it.node).filter(Boolean));
  return [
    tag("h1", `${tasks[0].function}: job ${id}`),
    tag("p.faint", `User ${tasks[0].user} · tasks: ${count(tasks.length)} · machines: ${nodes.size}`),
    answer.missing && tag("p.problem", `Warning: ${answer.missing}.`),
    tree(tasks, chosen, (task) => below.replaceChildren(tag("div", details(task)))),
    below,
  ];
}

function taskView(id) {
  const withCommand = ({ row, shown }) => [shown, row && command(`debug --attach ${row.job_id}`)];
  return [tag("h1", `Task ${id}`), part(stackOf(id).then(withCommand)), tag("h2", "Logs"), part(logsOf(id))];
}

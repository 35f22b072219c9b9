// Failures, by function, type of error and user.

function failureInFull(row) {
  return [
    tag("p.faint", `Task ${row.task_id} of ${row.user}, on ${row.node} at ${clock(row.time)}`),
    tag("pre", `${call(row)}\n\n${row.traceback || row.error}`),
    command(`debug --replay ${row.task_id}`),
  ];
}

// `rows` are newest first. One of them is shown in full.
function failureGroup(rows, index) {
  const latest = rows[0];
  const inFull = tag("div", failureInFull(latest));
  const choose = (row) => Object.assign(tag("button", "Traceback"), { onclick: () => inFull.replaceChildren(tag("div", failureInFull(row))) });
  const tasks = new Set(rows.filter((it) => !it.retried).map((it) => it.task_id)).size;
  const retried = rows.filter((it) => it.retried).length;
  const title = [tag("strong", `${count(tasks)} × ${latest.function}`), retried > 0 && tag("span.faint", ` and ${count(retried)} that were retried,`)];
  const summary = tag("summary", title, ` ${latest.error.split("\n")[0].slice(0, 160)}`);
  const element = tag(
    "details",
    summary,
    inFull,
    table(rows, {
      "": choose,
      When: (it) => clock(it.time),
      Task: (it) => link(["job", it.job_id, it.task_id], it.task_id),
      Node: (it) => it.node,
      Attempt: (it) => `${it.attempt}${it.retried ? ", retried" : ""}`,
      Call: call,
      Labels: labels,
      Error: (it) => it.error,
    }),
  );
  return Object.assign(element, { open: index === 0 });
}

function failureGroups(rows) {
  const groups = Map.groupBy(rows, (it) => JSON.stringify([it.function, it.error.split(":")[0], it.user]));
  return [...groups.values()].sort((a, b) => b.length - a.length).map(failureGroup);
}

async function failuresView(name) {
  const answer = await ask("failures", "all");
  const own = answer.failures.filter((it) => it.function === name);
  const rows = own.length ? own : answer.failures;
  return [
    tag("h1", own.length ? `Failures of ${name}` : "Failures"),
    name && !own.length && tag("p", `No error that is kept began in ${name}. It may have passed on one of these.`),
    gaps(answer),
    !rows.length && tag("p.faint", "None are kept. An error is listed where it began."),
    failureGroups(rows),
    tag("h2", "Failed saved jobs"),
    part(savedJobs("failed")),
  ];
}

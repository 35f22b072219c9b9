// Failures, by function, type of error and user.

// `rows` are newest first.
function failureGroup(rows, index) {
  const latest = rows[0];
  const summary = tag("summary", tag("strong", `${count(rows.length)} × ${latest.function}`), ` ${latest.error.split("\n")[0].slice(0, 160)}`);
  const element = tag(
    "details",
    summary,
    tag("p.faint", `The latest, of ${latest.user}, on ${latest.node} at ${clock(latest.time)}`),
    tag("pre", `${call(latest)}\n\n${latest.traceback || latest.error}`),
    command(`debug --replay ${latest.task_id}`),
    table(rows, {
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

async function failuresView(name) {
  const answer = await ask("failures", "all");
  const own = answer.failures.filter((it) => it.function === name);
  const rows = own.length ? own : answer.failures;
  const groups = Map.groupBy(rows, (it) => JSON.stringify([it.function, it.error.split(":")[0], it.user]));
  return [
    tag("h1", own.length ? `Failures of ${name}` : "Failures"),
    name && !own.length && tag("p", `No error that is kept began in ${name}. It may have passed on one of these.`),
    gaps(answer),
    !rows.length && tag("p.faint", "None are kept. An error is listed where it began."),
    [...groups.values()].sort((a, b) => b.length - a.length).map(failureGroup),
    tag("h2", "Failed saved jobs"),
    part(savedJobs("failed")),
  ];
}

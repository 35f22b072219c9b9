// The jobs that are running, and those that were recorded.

const JOB_COLUMNS = { Call: (it) => link(["job", ...new Set([it.job_id, it.task_id])], call(it)), Labels: labels, User: (it) => it.user, Node: (it) => it.node };
const RUNNING_COLUMNS = { ...JOB_COLUMNS, State: (it) => it.state, Age: (it) => span(it.age_seconds) };
const RECORDED_COLUMNS = {
  ...JOB_COLUMNS,
  Ended: (it) => clock(it.ended),
  Took: (it) => span(it.ended - it.started),
  Result: (it) => it.error ?? it.result,
};

// `subject` is "failed", or a search's terms.
async function savedJobs(subject) {
  const { jobs, has_more } = await ask("saved", subject);
  const toRetry = jobs.filter((it) => it.state === "failed" && !it.retried_as).map((it) => it.job_id);
  return [
    table(jobs, {
      Function: (it) => link(["search", it.job_id], visible(it.function ?? it.job_id)),
      Key: (it) => tag("bdi", visible(it.key ?? "")),
      Labels: labels,
      User: (it) => it.user,
      State: (it) => [it.state, it.retried_as && [", ", link(["search", it.retried_as], "retried")]],
      Ended: (it) => it.ended_seconds_ago !== null && `${span(it.ended_seconds_ago)} ago`,
      Error: (it) => visible(it.error?.split("\n")[0] ?? ""),
    }),
    has_more && tag("p.faint", "These are the newest. `hopstep jobs --saved` lists all."),
    toRetry.length > 0 && [tag("h3", "Run those that failed again, with their effects"), command(`retry ${toRetry.join(" ")}`)],
  ];
}

function jobsView() {
  const filter = Object.assign(tag("input"), { placeholder: "Filter by user, call, label or result", size: 32 });
  const listing = async (which, columns) => {
    const [answer, { actors }] = await Promise.all([ask("jobs", which), which === "running" ? ask("actors", "all") : { actors: [] }]);
    // An actor that waits for calls would look like a job that hangs.
    const actorIds = new Set(actors.map((it) => it.actor_id));
    const jobs = answer.jobs.filter((it) => !actorIds.has(it.task_id));
    const fits = (it) => [it.user, call(it), it.result, it.error, ...Object.entries(it.labels).map((label) => label.join("="))].join(" ").includes(filter.value);
    const element = tag("div");
    const draw = () => element.replaceChildren(tag("div", table(jobs.filter(fits), columns)));
    filter.addEventListener("input", draw);
    draw();
    return [element, gaps(answer), actors.length > 0 && tag("p.faint", "Actors have ", link(["actors"], "a page of their own"), ".")];
  };
  return [
    tag("h1", "Jobs"),
    filter,
    tag("h2", "Running"),
    part(listing("running", RUNNING_COLUMNS)),
    tag("h2", "Recorded"),
    part(listing("finished", RECORDED_COLUMNS)),
  ];
}

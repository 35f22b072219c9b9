// The jobs that are running, and those that were recorded.

const JOB_COLUMNS = { Call: (it) => link(["job", ...new Set([it.job_id, it.task_id])], call(it)), Labels: labels, User: (it) => it.user, Node: (it) => it.node };
const RUNNING_COLUMNS = { ...JOB_COLUMNS, State: (it) => it.state, Age: (it) => span(it.age_seconds) };
const RECORDED_COLUMNS = {
  ...JOB_COLUMNS,
  Ended: (it) => clock(it.ended),
  Took: (it) => span(it.ended - it.started),
  Result: (it) => it.error ?? it.result,
};

function jobsView() {
  const filter = Object.assign(tag("input"), { placeholder: "Filter by user, call, label or result", size: 32 });
  const listing = async (which, columns) => {
    const { jobs } = await ask("jobs", which);
    const fits = (it) => [it.user, call(it), it.result, it.error, ...Object.entries(it.labels).map((label) => label.join("="))].join(" ").includes(filter.value);
    const element = tag("div");
    const draw = () => element.replaceChildren(tag("div", table(jobs.filter(fits), columns)));
    filter.addEventListener("input", draw);
    draw();
    return element;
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

// The jobs that are running, and those that were recorded.

function jobsView() {
  const filter = Object.assign(tag("input"), { placeholder: "Filter by user, call or result", size: 32 });
  const listing = async (which, more) => {
    const { jobs } = await ask("jobs", which);
    const columns = { Call: (it) => link(["job", it.job_id], call(it)), User: (it) => it.user, Node: (it) => it.node };
    const fits = (it) => [it.user, call(it), it.result, it.error].join(" ").includes(filter.value);
    const element = tag("div");
    const draw = () => element.replaceChildren(tag("div", table(jobs.filter(fits), { ...columns, ...more })));
    filter.addEventListener("input", draw);
    draw();
    return element;
  };
  return [
    tag("h1", "Jobs"),
    filter,
    tag("h2", "Running"),
    part(listing("running", { State: (it) => it.state, Age: (it) => span(it.age_seconds) })),
    tag("h2", "Recorded"),
    part(
      listing("finished", {
        Ended: (it) => clock(it.ended),
        Took: (it) => span(it.ended - it.started),
        Result: (it) => it.error ?? it.result,
      }),
    ),
  ];
}

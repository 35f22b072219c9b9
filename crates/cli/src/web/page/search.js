// All that the nodes have with some labels, or whose id begins so. The nodes do the search, so no listing's limit hides a match.

const WHOLE_ID = /^[0-9a-f]{16}-[0-9a-f]+$/;

// Quotes keep a value's spaces.
function termsOf(text) {
  return (text.match(/(?:[^\s"]|"[^"]*")+/g) ?? []).map((it) => it.replaceAll('"', "")).filter(Boolean);
}

function searchView(...terms) {
  return [
    tag("h1", "Search: ", terms.map((it) => tag("bdi.label", visible(it)))),
    tag("p.faint", "Each term is KEY=VALUE, a label's whole value, or the start of an id. All must hold."),
    matches(terms),
  ];
}

function matches(terms) {
  const subject = JSON.stringify(terms);
  const jobs = async (view, columns) => {
    const answer = await ask(view, subject);
    return [table(answer.jobs, columns), gaps(answer)];
  };
  const failures = async () => {
    const answer = await ask("failed", subject);
    return [answer.failures.length ? failureGroups(answer.failures) : tag("p.faint", "None."), gaps(answer)];
  };
  return [
    tag("h2", "Running"),
    part(jobs("running", RUNNING_COLUMNS)),
    tag("h2", "Recorded"),
    part(jobs("finished", RECORDED_COLUMNS)),
    tag("h2", "Saved"),
    part(savedJobs(subject)),
    tag("h2", "Failures"),
    part(failures()),
    tag("h2", "Logs"),
    part(logsOf(subject, "logged")),
  ];
}

// Who is debugging, and what they hold.

function sessionPart(session) {
  const jobs = session.jobs.slice(0, MAX_ROWS).map((id) => [" ", link(["job", id], tag("code", id))]);
  return [
    tag("h2", `${session.user} `, tag("span.faint", `· role ${session.role} · session ${session.id} · through ${session.node}`)),
    !session.answered && tag("p.problem", "It does not answer, so what it holds is not known."),
    session.answered && tag("p", jobs.length ? ["Jobs:", jobs] : "It has no job."),
    session.paused.length > 0 &&
      table(session.paused, {
        "Paused task": (it) => link(["task", it.task_id], it.function),
        Node: (it) => it.node,
        Id: (it) => tag("code", it.task_id),
      }),
    tag("h3", "An operator can end it, and resume its tasks"),
    command(`sessions --release ${session.id}`),
  ];
}

async function sessionsView() {
  const { sessions } = await ask("sessions", "all");
  const busiestFirst = sessions.toSorted((a, b) => b.paused.length - a.paused.length);
  const nobody = ({ paused }) => (paused ? tag("p.problem", `No debugger is connected, but one that has gone still has ${count(paused)} paused. Its tasks resume by themselves within 15 s.`) : tag("p.faint", "Nobody is debugging."));
  return [tag("h1", "Debugging sessions"), sessions.length ? busiestFirst.map(sessionPart) : part(absentNodes.then(nobody))];
}

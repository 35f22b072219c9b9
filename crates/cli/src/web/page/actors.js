// The live actors.

async function actorsView() {
  const answer = await ask("actors", "all");
  const restarts = (it) => `${it.restarts} of ${it.max_restarts < 0 ? "any number" : it.max_restarts}`;
  return [
    tag("h1", "Actors"),
    tag("p.faint", "Click a class for that actor's stack and logs."),
    gaps(answer),
    table(answer.actors, {
      Class: (it) => link(["task", it.actor_id], visible(it.class)),
      Name: (it) => it.name !== null && Object.assign(tag("bdi", visible(it.name)), { title: `In the namespace ${visible(it.namespace)}` }),
      User: (it) => it.user,
      Node: (it) => it.node && link(["cluster", it.node], it.node),
      State: (it) => `${it.state}${it.detached ? ", detached" : ""}`,
      "Unanswered calls": (it) => count(it.calls),
      Restarts: restarts,
      Resources: (it) => visible(Object.entries(it.resources).map((pair) => pair.join("=")).join(" ")),
      Id: (it) => tag("code", it.actor_id),
    }),
  ];
}

// The live actors.

async function actorsView() {
  const answer = await ask("actors", "all");
  const restarts = (it) => `${it.restarts} of ${it.max_restarts < 0 ? "any number" : it.max_restarts}`;
  const filter = Object.assign(tag("input"), { placeholder: "Filter by class, name, user or node", size: 32 });
  const fits = (it) => [it.class, it.name, it.user, it.node, it.actor_id].join(" ").includes(filter.value);
  const rows = () =>
    table(answer.actors.filter(fits), {
      Class: (it) => link(["task", it.actor_id], visible(it.class)),
      Name: (it) => it.name !== null && Object.assign(tag("bdi", visible(it.name)), { title: `In the namespace ${visible(it.namespace)}` }),
      User: (it) => it.user,
      Node: (it) => it.node && link(["cluster", it.node], it.node),
      State: (it) => `${it.state}${it.detached ? ", detached" : ""}`,
      "Unanswered calls": (it) => count(it.calls),
      Restarts: restarts,
      Resources: (it) => visible(Object.entries(it.resources).map((pair) => pair.join("=")).join(" ")),
      Id: (it) => tag("code", it.actor_id),
    });
  const element = tag("div", rows());
  filter.oninput = () => element.replaceChildren(tag("div", rows()));
  return [tag("h1", "Actors"), filter, tag("p.faint", "Click a class for that actor's stack and logs."), gaps(answer), element];
}

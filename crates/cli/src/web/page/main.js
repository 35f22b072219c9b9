// Shows the view that the address names after its "#".

const VIEWS = new Map(Object.entries({ cluster: clusterView, jobs: jobsView, job: jobView, task: taskView, failures: failuresView, actors: actorsView, sessions: sessionsView, search: searchView }));
const CLUSTER_EVERY_MS = 2000;
const main = document.querySelector("main");
let turn = 0;

async function show() {
  const [name = "cluster", ...words] = location.hash.split("/").slice(1).filter(Boolean);
  const mine = ++turn;
  for (const it of document.querySelectorAll("nav a")) it.ariaCurrent = it.hash === `#/${name}` ? "page" : null;
  let content;
  try {
    content = await (VIEWS.get(name) ?? (() => tag("p.problem", "There is no such page.")))(...words.map(decodeURIComponent));
  } catch (error) {
    content = tag("p.problem", error.message);
  }
  if (mine !== turn) return;
  main.replaceChildren(tag("div", content));
  // Only this view refreshes itself, as only it costs the nodes nothing.
  if (name === "cluster") setTimeout(() => mine === turn && show(), CLUSTER_EVERY_MS);
}

function go() {
  main.replaceChildren(tag("p.faint", "Asking the nodes…"));
  show();
}

addEventListener("hashchange", go);
document.querySelector("#refresh").onclick = go;
document.querySelector("#find").onchange = ({ target }) => {
  const terms = termsOf(target.value);
  if (terms.length) location.hash = link([terms.length === 1 && WHOLE_ID.test(terms[0]) ? "job" : "search", ...terms]).hash;
};
go();

// Shows the view that the address names after its "#".

const VIEWS = new Map(Object.entries({ cluster: clusterView, jobs: jobsView, job: jobView, task: taskView, failures: failuresView, actors: actorsView, sessions: sessionsView, search: searchView }));
const CLUSTER_EVERY_MS = 2000;
// The load is sampled every 5 s, so more than this is a fault.
const OLD_AFTER_MS = 15000;
const [main, age, absent] = ["main", "#age", "#absent"].map((it) => document.querySelector(it));
let turn = 0;
// The time of what the page shows, and the nodes that it lacks.
let shownAt = Date.now();
let absentNodes;

function showAge() {
  const elapsed = Date.now() - shownAt;
  age.className = elapsed > OLD_AFTER_MS ? "problem" : "faint";
  age.textContent = `As of ${clock(shownAt / 1000)}${elapsed > OLD_AFTER_MS ? `: this page is ${span(elapsed / 1000)} old.` : "."}`;
}

// Each node keeps its own records, failures and lines, so any listing lacks those of a node that is away.
function warnings({ lost, silent }) {
  const warn = (names, what) => names.length > 0 && tag("p.problem", `${what}: ${names.join(", ")}. This page lacks what was running or kept there.`);
  return [warn(lost, "Lost"), warn(silent.filter((it) => !lost.includes(it)), "Not answering")];
}

function isInUse() {
  return !getSelection().isCollapsed || main.matches(":active") || main.querySelector(":focus-visible");
}

async function show(isAgain = false) {
  const [name = "cluster", ...words] = location.hash.split("/").slice(1).filter(Boolean);
  const mine = ++turn;
  for (const it of document.querySelectorAll("nav a")) it.ariaCurrent = it.hash === `#/${name}` ? "page" : null;
  absent.replaceChildren();
  if (name !== "cluster") {
    shownAt = Date.now();
    absentNodes = ask("absent", "all");
    const unknown = (error) => tag("p.problem", `It is not known whether all nodes answer: ${error.message}`);
    absentNodes.then(warnings, unknown).then((it) => mine === turn && absent.replaceChildren(tag("div", it)));
  }
  let content;
  try {
    content = await (VIEWS.get(name) ?? (() => tag("p.problem", "There is no such page.")))(...words.map(decodeURIComponent));
  } catch (error) {
    content = tag("p.problem", error.message);
  }
  if (mine !== turn) return;
  if (!(isAgain && isInUse())) {
    const scrolls = [...main.querySelectorAll(".wide")].map((it) => it.scrollLeft);
    main.replaceChildren(tag("div", content));
    main.querySelectorAll(".wide").forEach((it, index) => (it.scrollLeft = scrolls[index] ?? 0));
    shownAt = content.asOf ?? shownAt;
  }
  showAge();
  // Only this view refreshes itself, as only it costs the nodes nothing.
  if (name === "cluster") setTimeout(() => mine === turn && show(true), CLUSTER_EVERY_MS);
}

function go() {
  main.replaceChildren(tag("p.faint", "Asking the nodes…"));
  show();
}

addEventListener("hashchange", go);
setInterval(showAge, 1000);
document.querySelector("#refresh").onclick = go;
document.querySelector("#find").onkeydown = ({ key, target }) => {
  const terms = termsOf(target.value);
  if (key !== "Enter" || !terms.length) return;
  const { hash } = link([terms.length === 1 && WHOLE_ID.test(terms[0]) ? "job" : "search", ...terms]);
  if (hash === location.hash) go();
  location.hash = hash;
};
go();

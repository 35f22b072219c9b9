// What the views share. Users' text only ever becomes text nodes.

const MAX_ROWS = 200;

function url(...path) {
  return path.map(encodeURIComponent).join("/") + location.search;
}

async function ask(...path) {
  const response = await fetch(url("api", ...path));
  if (response.status === 403) throw new Error(await response.text());
  const answer = await response.json();
  if (answer.error) throw new Error(answer.error);
  return Object.assign(answer, { asOf: Date.now() - 1000 * response.headers.get("Age") });
}

// `name` may end with classes, as in "p.faint".
function tag(name, ...children) {
  const [kind, ...classes] = name.split(".");
  const element = document.createElement(kind);
  element.classList.add(...classes);
  for (const child of children.flat(Infinity)) {
    if (child !== null && child !== undefined && child !== false) element.append(child);
  }
  return element;
}

function link(path, ...children) {
  return Object.assign(tag("a", children), { href: `#/${path.map(encodeURIComponent).join("/")}` });
}

// Each part fills itself, so that a silent node or a refusal holds up no other.
function part(content, errorTag = "p.problem") {
  const element = tag("section", tag("p.faint", "Asking the nodes…"));
  content.catch((error) => tag(errorTag, error.message)).then((it) => element.replaceChildren(tag("div", it)));
  return element;
}

// `columns` maps each heading to the function that makes its cell.
function table(rows, columns) {
  // A cell is cut at the column's width.
  const whole = (cell) => Object.assign(cell, cell.textContent.length > 40 && { title: cell.textContent });
  const line = (row) => tag("tr", Object.values(columns).map((cell) => whole(tag("td", cell(row)))));
  const headings = tag("tr", Object.keys(columns).map((it) => tag("th", it)));
  if (!rows.length) return tag("p.faint", "None.");
  return [
    tag("div.wide", tag("table", headings, rows.slice(0, MAX_ROWS).map(line))),
    rows.length > MAX_ROWS && tag("p.faint", `And ${count(rows.length - MAX_ROWS)} more.`),
  ];
}

function gaps({ silent_nodes = [], omitted, hidden, missing }) {
  return [
    missing && tag("p.problem", `Warning: ${missing}.`),
    silent_nodes.length > 0 && tag("p.problem", `No answer from ${silent_nodes.join(", ")}.`),
    omitted > 0 && tag("p.faint", `${count(omitted)} more did not fit.`),
    hidden > 0 && tag("p.faint", `${count(hidden)} of other users need the oncall role.`),
  ];
}

function count(number) {
  return Math.round(number).toLocaleString("en");
}

function span(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 2 : 0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;
}

function clock(seconds) {
  const time = new Date(seconds * 1000);
  return time.toDateString() === new Date().toDateString() ? time.toLocaleTimeString("en-GB") : time.toLocaleString("sv");
}

function call(task) {
  return `${task.function}(${task.args})`;
}

// Spells out what could hide text or reorder it.
function visible(text) {
  return text.replace(/[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, (it) => `\\u${it.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

// Each leads to all that has it.
function labels(row) {
  const terms = Object.entries(row.labels).map(([key, value]) => `${key}=${value}`);
  return terms.map((term) => link(["search", term], tag("bdi.label", visible(term))));
}

// One entry of a legend.
function key(kind, text = kind) {
  return tag(`span.key.${kind}`, text);
}

function command(words) {
  return tag("pre.command", `hopstep ${words}`);
}

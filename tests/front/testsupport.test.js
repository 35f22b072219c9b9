// The story through VS Code's own test client. editors/check runs it.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { test } = require("node:test");
const { DebugClient } = require("@vscode/debugadapter-testsupport");

const PATIENCE_MS = 30_000;
const program = path.join(__dirname, "programs", "routes.py");
const legs = path.join(__dirname, "programs", "legs.py");

function at(file, marker) {
  const lines = fs.readFileSync(file, "utf8").split("\n");
  return { path: file, line: lines.findIndex((line) => line.endsWith(`# @${marker}`)) + 1 };
}

test("a breakpoint, into the child, and out to the reader", async (t) => {
  const folder = fs.mkdtempSync(path.join(os.tmpdir(), "hopstep-"));
  const client = new DebugClient("hopstep", "dap", "hopstep");
  client.defaultTimeout = PATIENCE_MS;
  await client.start();
  t.after(async () => {
    await client.stop();
    execFileSync("hopstep", ["down", "--dir", folder]);
    fs.rmSync(folder, { recursive: true });
  });
  execFileSync("hopstep", ["up", "--nodes", "3", "--workers", "2", "--dir", folder]);

  let threadId;
  client.on("stopped", (event) => (threadId = event.body.threadId));
  await client.hitBreakpoint({ program, cluster: path.join(folder, "cluster.json") }, at(program, "launch"));

  const [child] = await Promise.all([
    client.assertStoppedLocation("step", at(legs, "leg")),
    client.stepInRequest({ threadId }),
  ]);
  const km = await client.evaluateRequest({ expression: "km", frameId: child.body.stackFrames[0].id });
  assert.equal(km.body.result, "10");
  const { threads } = (await client.threadsRequest()).body;
  assert.match(threads.find((thread) => thread.id === threadId).name, /^price_leg on n2/);

  await Promise.all([client.assertStoppedLocation("step", at(program, "read")), client.stepOutRequest({ threadId })]);
  await Promise.all([
    client.assertOutput("stdout", "total 201\n"),
    client.waitForEvent("terminated"),
    client.continueRequest({ threadId }),
  ]);
});

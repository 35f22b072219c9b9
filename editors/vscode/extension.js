const fs = require("node:fs");
const path = require("node:path");
const vscode = require("vscode");

// The setting, or else the `hopstep` of the project's Python, or else the one on the PATH.
async function findHopstep(folder) {
  const given = vscode.workspace.getConfiguration("hopstep", folder).get("path");
  if (given) return given;
  const python = await vscode.extensions.getExtension("ms-python.python")?.activate();
  const selected = python?.environments.getActiveEnvironmentPath(folder).path;
  const folders = [
    // The selection is an interpreter, or the folder of an environment.
    ...(selected ? [path.dirname(selected), path.join(selected, "bin")] : []),
    ...(folder ? [path.join(folder.uri.fsPath, ".venv", "bin")] : []),
  ];
  return folders.map((it) => path.join(it, "hopstep")).find((it) => path.isAbsolute(it) && fs.existsSync(it)) ?? "hopstep";
}

exports.activate = (context) => {
  context.subscriptions.push(
    vscode.debug.registerDebugAdapterDescriptorFactory("hopstep", {
      async createDebugAdapterDescriptor({ workspaceFolder }) {
        const command = await findHopstep(workspaceFolder);
        return new vscode.DebugAdapterExecutable(command, ["dap"], { cwd: workspaceFolder?.uri.fsPath });
      },
    }),
    vscode.debug.registerDebugConfigurationProvider("hopstep", {
      async resolveDebugConfiguration(folder, given) {
        // With no launch.json, F5 debugs the open file.
        const fallback = { type: "hopstep", request: "launch", name: "hopstep", program: "${file}" };
        const configuration = { cwd: folder?.uri.fsPath, ...(given.request ? {} : fallback), ...given };
        if (configuration.request === "attach" && !["job", "catch", "replay", "open"].some((it) => configuration[it])) {
          configuration.job = await vscode.window.showInputBox({ prompt: "The job's id, from `hopstep jobs`" });
          if (!configuration.job) return undefined;
        }
        return configuration;
      },
    }),
  );
};

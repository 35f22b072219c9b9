const vscode = require("vscode");

exports.activate = (context) => {
  context.subscriptions.push(
    vscode.debug.registerDebugAdapterDescriptorFactory("hopstep", {
      createDebugAdapterDescriptor({ workspaceFolder }) {
        const command = vscode.workspace.getConfiguration("hopstep", workspaceFolder).get("path");
        return new vscode.DebugAdapterExecutable(command, ["dap"], { cwd: workspaceFolder?.uri.fsPath });
      },
    }),
    vscode.debug.registerDebugConfigurationProvider("hopstep", {
      async resolveDebugConfiguration(folder, given) {
        // With no launch.json, F5 debugs the open file.
        const fallback = { type: "hopstep", request: "launch", name: "hopstep", program: "${file}" };
        const configuration = { cwd: folder?.uri.fsPath, ...(given.request ? {} : fallback), ...given };
        if (configuration.request === "attach" && !configuration.job && !configuration.catch && !configuration.replay) {
          configuration.job = await vscode.window.showInputBox({ prompt: "The job's id, from `hopstep jobs`" });
          if (!configuration.job) return undefined;
        }
        return configuration;
      },
    }),
  );
};

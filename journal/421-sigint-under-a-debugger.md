# SIGINT went astray under `hopstep debug`

Subject: Front ends and debugged scripts

**Found by** a model, testing 0.4.0. Ctrl-C for the prompt ran the script's own handler, and its total was 600, not 2000. A script that stopped its helper with `SIGINT` hung.

**Cause.** The script [stayed in the debugger's group, with the signal ignored](41-the-script-and-leaving.md). A handler undoes that, and children inherit it.

| option | verdict |
|---|---|
| A background group | `input()` stops it with `SIGTTIN`. Handing it the terminal then would hand it Ctrl-C too. |
| `ISIG` off | The debugger would have to read the terminal to see Ctrl-C, and would take the script's input. |
| A terminal of its own | The debugger would have to relay it, and guess whom each key is for. |
| **A session of its own** | Chosen, and later replaced (journal 456). Job control applies only to a controlling terminal, so the script still reads this one, and gets none of its signals. |

**Cost.** The script cannot open `/dev/tty`, so `ssh` or `sudo` cannot ask it for a password. Ctrl-Z reaches only the debugger.

At first a hang-up did too, which I took for harmless. The tests then left paused scripts behind for an hour, so the debugger now passes it on.

**Tests.** `test_ctrl_c_does_not_run_the_scripts_own_handler`, `test_a_scripts_subprocess_can_be_interrupted`, `test_closing_the_terminal_ends_the_script`.

# What a real editor found that the protocol tests did not

Subject: Front ends and debugged scripts

The first 47 tests of the front ends (pipes, a pty, DAP over stdio) and the story through
`@vscode/debugadapter-testsupport` passed on their first run against the real runtime. Then Helix 25.07.1, driven in
tmux, entered the remote child and did not show it: the variables were the child's, and the cursor stayed in the parent.

| try | first stop | Step Into another task |
|---|---|---|
| A `thread` event for each new task (3fa987c) | marked, but the cursor does not move | the cursor stays in the parent |
| Announce only the script, then say that it continued | not shown | cannot be asked for |
| No `thread` events | not shown | cannot be asked for |
| No `thread` events, and the first `stopped` sent twice | shown | shown |

My first guess was half right. Helix selects any thread that is announced, and moves to a stop only if none is
selected. But dropping the events made it worse, which that did not explain. Public copies of its source do: they mark
an adapter as the active one at the end of handling a stop, so the first stop finds none to act on. The `thread` event had
hidden that. So the adapter sends no `thread` events, and repeats its first stop for a client that calls itself `hx`.

After that, one Helix session went through a gutter breakpoint, Step Into across machines, Step Out to the reader, a
local Step Into, three held launches, `:into 2` and an evaluation, with the cursor on the right line each time.

Its log and source showed two more faults of ours. Every `into` printed two "Waiting for" lines although it landed at
once; they now wait 0.6 s, as in the terminal. And a breakpoint that could not be set had no `line`, which Helix's source
takes to mean the top of the file.

The VS Code extension packages to a 3 KB `.vsix`. It has not been run in VS Code.

## Command files

A file of nine lines was saved in 23 ways, and given both to `-x` and on standard input. 21 gave the same transcript.
The other two are right to differ: an empty file runs no command, and a line in colour codes is echoed with them spelled out.

## A step, as an editor feels it

From the request until the stack, scopes and variables are in, through a Python client. Twenty fresh sessions on four
local nodes, so each `stepIn` is a session's first on its node. This is a development build on one 32-core host at a load
of about 70, so it is an upper bound and no benchmark.

| request | median | worst |
|---|---|---|
| `stepIn`, to another node | 20 ms | 43 ms |
| `stepOut`, to the reader | 8 ms | 24 ms |
| `next` | 9 ms | 16 ms |

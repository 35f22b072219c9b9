# No rule for a node with no fence

Subject: Code, files and packages

**Problem.** Where ptrace is refused, an import's native code and commands destroy the client's files in each worker. Only the first option here was run, by a model's throwaway trial. The rest are reasoned.

| option | why not |
|---|---|
| Refuse a repeated import's commands, `ctypes`, `mmap` and `rmtree` | It refused 7 of 10 harmless imports and `git` at import, and four SQLite cases and all native libraries stayed silent |
| Refuse an import that the client saw write | The client sees only Python's writes, which the guards already judge. It has no more sight of native code than the worker |
| Landlock or seccomp on the importing thread | Neither can be lifted, so the task would stay bound |
| The same on a thread that is made for the import | The import's SQLite connections, `signal` calls and thread-local values would be that thread's, and any pool that it starts stays bound |
| Rehearse the import in a fork under Landlock | What it sends to servers is sent twice, and a refusal does not say whose file it was |
| Syscall User Dispatch alone, judging in the handler | It sees no command and no other thread, which are half of the known cases. It could stop native code on x86-64, but needs the tracer's whole policy inside a signal handler |
| Copy the client's files first, and put them back | The files are not known by name, can be huge, and the client writes them meanwhile |
| Run no task on such a node | It is the only one that fails closed, and it refuses every program in most containers |

So no rule both stops the loss and lets ordinary programs run. A seccomp filter that notifies the node comes nearest: it needs no ptrace, follows commands, and the node could pass every call once the import has ended. But the filter stays, so each later `open` and `write` of that worker's tasks would be a round trip to the node. It was not built.

**Tests.** Those of `tests/known_issues/test_known_unfenced.py` are still expected to fail.

# A repeated set-up is checked where it takes effect

Subject: Module state

## The problem

[An outside check](911-module-state-checked-again.md) left programs that lost rows, doubled them, or used a newer variable than the client's cache had. The checks that missed them read the program's code. Each now has a check at the call that does the harm, where the real path, statement or value is at hand. They only raise. All programs here are model-written.

| program | what is looked at | outcome |
|---|---|---|
| `os.system(f"> {PATH}")` in an import or a set-up | The command, as it starts. It may not name a file that the client has written, except after `<` or `>>` | Raises |
| Only tasks run a set-up that opens with `"w"`, and then another worker or the client does | A mark on the file | Raises; a worker's `logging` appends |
| A set-up seeds or empties a table by computed SQL, or by an ORM | Each statement, as it reaches the driver while that set-up is on the stack | Raises before the statement runs |
| `zone(); os.environ["ZONE"] = ...` | The client notes what each place in its code last found in a variable | Raises |
| A set-up catches `IntegrityError`, or removes its own `mkdtemp` | The text, as before. These two now excuse it | Right |

## Subprocesses and native code

None of these was built.

| option | why not |
|---|---|
| Copy the file first, and put it back if it has shrunk | Two workers import at once: the second copies the emptied file. And the client may have replaced it meanwhile, so putting it back loses rows |
| Give the command a scratch file in its place | `gunzip x.gz` writes beside its input |
| A lease on the file, which stops a writer | None is granted while the client has it open to write |
| Landlock | It lists what is allowed. To protect one file, its folder loses truncation, and a compiler's output needs that |
| A seccomp filter that asks a supervisor | It is the only one that sees native code. It cannot be taken off after the import, costs each later `open` of every task a round trip, and without root it needs `no_new_privs`, which breaks `sudo` in tasks |

So a command that names the file raises, even if it only reads it. Its remedy is `<` or `stdin=`. A function with parameters is no set-up here, or each cached `ffprobe(path)` would raise.
**Native code, and a command that finds the file by itself, have no fix** short of that filter. 0.5.0 loses those rows too, as it also runs imports again.

## The mark

The client never wrote this file, so its list cannot help, and a worker that wrote it may have ended.

- The file's time of change would need no mark. But a retry finds its own first attempt's output just as recent, and would raise. That was reasoned, and is now a test.
- So the sign is what a set-up does and a task does not: the file is still open when a task has returned, or code appends to what a lazy function has made. The mark is an extended attribute with the program's id, so the next run finds it stale, and nothing has to be cleaned up.
- Two workers whose first tasks overlap both open the file before either marks it. The later one raises as it ends. Its open has by then emptied the file, so that case is loud, and not harmless.

A task that opens a file with `"w"` pays a `getxattr`, a `stat`, and a Python call as it ends.

## Statements

SQLite's trace callback cannot raise. It interrupts the statement, and the task raises as it ends, whatever it has caught. An authorizer could refuse, but has no text, so `insert or ignore` would fail too. Only a database file that the client has opened is traced, and only in a state with a repeated set-up.
For servers, the `execute` of SQLAlchemy, Django, psycopg 3 and PyMySQL is wrapped. A set-up that looks first never sends its `insert`, so no guess is needed for it.
Each was tried once against PostgreSQL, but for PyMySQL, which had no server. The tests have only SQLite.
A profile function would see any Python driver, but slows every call and displaces the user's. **Computed statements through psycopg2 alone, and stores that have no SQL, have no fix**: that a call to a server destroys something cannot be seen from outside it.

## Variables

An audit hook hears `putenv`, but then has to find which set-ups have run, by going through every module. Reads are rarer and say it exactly. A set-up that sets the variable itself, as `load_dotenv` does, is forgotten as its reader.
A library's option has no such hook, short of wrapping each library's getter, and the library reads its own options without one. The manual says that a set-up uses the launch's.

## What the rule allows

`if config().read(path)` and a parser that fills a cached object leave a task with the worker's own, which is Ray's answer and line 3 of the rule. [No reading of the text tells them from `model().predict(x)`](835-what-the-rule-left-silent.md), and Python has no hook at the end of the client's set-up, where a digest could be taken. The manual now says so, and the tests assert Ray's answer.
Three needless errors stay, for the same reason: a method that is called as a statement, a setting that is read to no effect, and a file that both sides replace behind a branch. Each names a remedy.

**Tests.** `tests/runtime/test_task_state_effects.py`.

# `--code` keeps a value only if it is independent of the edit

Subject: Saved jobs and their store

A model tester's ten scripts broke [the merge](3403-a-fix-is-merged-three-ways.md): four saved a wrong answer, two repeated the effects of modules that the job never used, and four refused an ordinary fix ([3162](3162-what-the-merge-of-a-fix-misses.md)).

## Cause

The merge of values was sound. Round it stood `edits.py`, which looked for signs that a client's value was stale, such as a call of an edited function. Whatever it had no sign for was kept. And it judged a place by all the words in its path, so one fixed field condemned its neighbours.

## Options

| option | verdict |
|---|---|
| The client records which values it sets after each import | It does already (`Origin::changes`), and that is used. But it cannot say what a value was made from, which three of the four wrong answers turn on. Nor can it see `TABLE["dry"] = True` store the object that is there: 3.11 has no hook, and the watchers of 3.12 are not told of that |
| The client notes which of its functions have run | It misses constants, needs 3.12, and does nothing for stored jobs. The note would be part of the state, so each first call would start new workers |
| Run the script's own statements again, with the old code and the new | They launch jobs and send mail, a service has no such prefix, and the command line is not kept |
| Refuse whenever the client has set anything | A dry run or a DSN would bar every fix |
| **Turn the question round: keep a value only if no chain of mentions leads from the edit to a statement that can write it** | Chosen. It costs a launch nothing, and serves the jobs of older releases alike |

So the source is still read, as nothing else knows how a value was made. But no sign of staleness is looked for any more.

## The rule

Both texts are cut into statements (`_mending/statements.py`). Whatever a statement mentions, and each test round it, flows into all that it writes (`flows.py`). Defaults, bases, imports and class bodies are statements like any other. Then each place where the probes' pictures differ is judged by the statements that can write *that step of that object* (`judging.py`):

| the place | verdict |
|---|---|
| The client's code can write it, in a way that depends on the edit | Refused, whatever it holds |
| The fix changes it, and the client's code or command line can write it | Refused, unless the client's own record would have shown that |
| It differs, and the old import was seen to make it from a file or a service | Refused: nothing says which of the two readings is meant |
| Each import makes another, and the edit feeds it | The fix's |
| It differs otherwise | The client's |

Three things are observed, and no longer inferred. An audit hook in the probe gives the lines that read files and services. The modules to import follow from the job's pickles and their imports. And a function or a class that the fix has removed is refused only if the merged picture still holds it.
If the old code no longer imports, the new stands in for it, and a difference that the edit feeds is the fix's.

## Wrong guesses on the way

We ran 117 small programs, each against what its fixed version gives. The first draft gave 10 wrong answers among the first 76.

- A changed function taints what holds it only once it is called. With one kind of taint, every decorated function was refused. But a closure's *variables* are values.
- An argument affects only the result of its own call. Otherwise editing `env("RATE", 15)` condemned `env("DSN")`.
- Arguments go to their own parameters, and `subprocess.run` is not the program's `run`. Without either, an edit reached most of a long script, and five older cases were refused.
- A function that a decorator's factory returns is no handler, or every registry counts as the client's.
- `os.environ` and `decimal`'s precision travel as settings, outside the pictures. An assignment there that the edit feeds is refused.
- An `except` block depends on its `try`, and reading a `cached_property` writes.

At the end none was wrong, and one ordinary fix was refused: to a dataclass that also has a default from a variable that the node lacks.

## A second net

A model tester then broke it with fixes that the old signs had refused: a `raise` in a callee, a `return` below the write, an `except` clause, a property's setter. Control flows in more ways than the statements' guards showed.
So a client's value is now also refused if edited code can run beside a statement that writes it, or if the client saw it change and no statement is known to write it.
A function that the client reached only by `getattr` or `singledispatch` is still missed, and so is a `mock.patch` to the old default, and a logger's level.

## Cost, and what is left

Reading takes 6 s for a program of 40,000 lines, in the process that asks. A launch pays nothing.
Attributes go by their bare names, so namesakes can cause a refusal. `exec` is not followed.

The tests are in `tests/debugger/test_mended_programs.py`.

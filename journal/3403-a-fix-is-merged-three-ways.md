# `--code` saved the unfixed answer, and dropped the client's settings

Subject: Saved jobs and their store

Three model testers wrote ten programs for which `retry --code` saved a wrong value under a key, with no word. One booked 16,000 for 1,150. One lost its `DRY_RUN`, and booked for real.

## Causes

1. A job has its client's values, and a list of the changes that the client saw after each import. `--code` took that list for "what the client set". It also has what one import wrote into another module, so a fixed plugin's entry was put back. And it lacks what came from `sys.argv`, or was set before hopstep's import.
2. Only the script's functions got new bodies. A module's closure, lambda or function under a decorator with no `wraps` travels as bytecode too, with copies of its globals.
3. The script was looked for only by its bare name, and data files not at all.
4. An enum's member got all of the client's attributes, and a class lost the methods that the fix had added.

## The rule

A task imports the old code, and takes a picture of the modules' values before and after it gets the client's state. Where they differ, the client has set something. Another task does the same with the new code, and merges the three (`_mending/merging.py`):

| the client | the fix | the place gets |
|---|---|---|
| left it | anything | the new import's value |
| set it | left it | the client's |
| set it | changed it to something else | a refusal |

That task then applies the plan, **takes a fourth picture, and compares it with what it meant to get.** So a quirk in how state is restored gives a refusal and no wrong value. It also loads the job's function and arguments. All of this comes before the key moves.

A merge of values is fooled by `{"acme": 0.5} if DRY_RUN else {}`: both imports give `{}`. So the two texts are compared too (`_mending/edits.py`), and a client's value that an edited statement may feed is refused. So is one that an import begins to read, as the client's values come only after the imports. That goes by words, and errs towards refusing. It also picks the modules to import: those in the job's state, and those whose imports the edit may affect.

If there is a conflict, the old code is imported once more. A value that differs between those two imports, such as a time, is no conflict.
A mended bundle keeps the client's texts, so a second fix is merged with the original.

## What was not chosen

| option | why not |
|---|---|
| Track changes better in the client | It cannot see what happened before hopstep's import, and does nothing for the jobs that are stored |
| Decide from the texts alone | It cannot tell a plugin's write from the script's, so it must refuse every registry |
| Import all of the client's modules | A service's front would start in a worker. A module that the edit cannot affect needs no import: its writes count as the client's, and are right |
| Probe on the engineer's machine | It may lack the libraries and the files |
| Give everything the client's value, and put the fix's back | What the picture misses, such as a function inside a library's object, would run the old code |

## Wrong guesses on the way

- Taking `RATES["DKK"] = 3` for a read of `RATES` refused a client's extra key beside a fixed table.
- Each probe has its own copy of the files, so a path made from `__file__` seemed changed by both.
- Looking for the script below any parent folder took the client's own files for the fix. They now come last.

## Cost, and what is left

A check takes two tasks, or four, and the modules' imports run in each. `Answer::Code` carries the whole call.

- For a `rerun` the probes are confined. A module whose import connects cannot be checked there, and is merged in the old way, with a notice.
- Arguments stay as the client made them.
- A data file that is edited in place, and that an import reads, looks like the client's setting. Its name is printed among the kept values.

The tests are in `tests/debugger/test_mended_programs.py`.

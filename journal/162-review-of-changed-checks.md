# A review of the checks that 0.4.0 changed

Subject: Tests and their reviews

This review is model-made. Its author wrote none of these changes and none of the product, and read only the diffs of tests and of the simulation.
The question for each was whether it is as strict as before, or differs only where a promise has changed.

| change | verdict |
|---|---|
| 661a1c9, cfb87b9, 7ef663d: tests and scenes that took a stall out of a race are gone | Follows promise 4, but for one. The test that a freeze during set-up is no head start checked that a fault is *not* taken out. The fault run then lost that race, and 4468e7a mended it |
| 661a1c9: any harm to the fast task's machines excused a lost race | Too wide, as was the rule of 9a6996b before it. 278c4c5 counts only harm after the launch and outside the pause |
| 9f4fe62: a call with other arguments, or another value of a ref, gives `relaunched` and waits | Follows promise 3. The answers and the counts of runs are still asserted, and one count is stricter |
| 9f4fe62, b388c61: about 65 tests of offers, aliases, audits and of a node giving up on a session are gone | Their mechanisms are gone. They were judged by name only, and not matched one by one with the new ones |
| b388c61: the simulated network never ends a session's channel by silence | It follows the design. So only real processes show that the real network does the same: the fault run's cuts and `--resets` |
| 22d5300: tests of sharing ask for `shares_process=True`, and no worker passes between sessions | Follows promise 7. The default is covered by `test_process_state.py` |
| 22d5300: the test that a node keeps an empty worker for a step is gone | That worker would have passed between sessions. Only the benchmark now guards a step's time on a busy node |
| 963c015: a module that only a run-time string names stays at home | Intended, with an upgrade step, and the refusal is tested |
| 13468de: the very next worker no longer has numpy | The same checks run once the server is warm, on more generators |
| 98d58e2: `job(id)` of a plain job raises at `result()` | As strict. `job.cancel()` needs it |
| fe7709d: a dotted name keeps its first parts | The old expectation was the fault |
| 65f2a77: two kinds of second copy are excused, and counted apart | **Not as strict, and no promise has changed.** Both break promise 3, and are listed as [known breaks](../docs/promises.md) |
| 65f2a77: a race is not judged in a replaced attempt that nobody reads | Promise 4 is about what a job returns |
| 65f2a77: a `follow` of a saved result may wait | Against promise 2. bdeddb9 took the excuse out |
| 1299b89: the old rules for copies and breakpoints give way to the new ones | Stricter: the excuses for a lost channel and for unknown ancestors are gone |
| A timer may stand still while a launch below a retry waits for a paused task of its function, and 5 s more | Follows promise 3. It is loose: it does not ask whether that launch was in fact held |
| The simulation suspects a node after 375 ms, from 1 s | It matches the real detector. No rule changed |
| New wording of `relaunched`, a column for the user, ids in two tests of the engine and one of failures | As strict |
| a5baa06: an adopted task may read its adopter's ref after a raise, as after a fault | A raise leads to the same adoption, so the excuse is the old one. Two tasks can see two values under one id, though no client can. The two seeds were not run again |
| 4d5b2cc: a scene looks past a report of load | As strict about what it tests |
| 1894f44: two tests of a reused key let the first job expire between `submit` and `result` | The retention is 4 s there, so that is right. The first test now also checks whose value it gets, but lets any `ObjectLostError` pass |

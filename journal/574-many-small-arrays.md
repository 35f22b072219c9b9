# Many small arrays refused every launch

Subject: Module state

**Found by** a model, testing from outside. It worked on 0.4.0. A module loaded 300 MB as 75 arrays, and each launch raised, as the state was over 256 MiB.

**Cause.** An unchanged array is only compared with the worker's if it is over 8 MiB, and each was weighed alone.

**Fix.** If such pieces take over 256 MiB together, that limit falls to 16 KiB.

A lower total would send less. But a piece that differs on the node then raises where today it travels, so only programs that were refused are changed. The first fix had 160 MiB, and a model found that it refused 170 MiB of random arrays.

**What is left.** Built-in data in small pieces, such as a string in each of many globals, still travels.

**Test.** "many arrays that are large together", in `tests/runtime/test_task_state_modules.py`.

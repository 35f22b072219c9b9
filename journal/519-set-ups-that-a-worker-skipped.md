# A worker skipped set-ups that the client had made

Subject: Module state

**Found by** a model, testing from outside. Once the client had called a cached `get_logger()`, tasks' lines never reached its file, which was new in this release. And a `started` flag travelled without its thread, so tasks waited for ever.

**Cause.** The mark that a set-up is done is module state, and travels. Its effect on the process does not.

**Fix.** These marks stay at home, beside [those of cached set-ups](505-a-cached-set-up-ran-twice.md):

- a getter's logger. The worker calls the getter as its module is filled, or its level would replace the client's;
- a cached constant, where the function returns nothing else, calls a library and changes none of the program's state;
- a flag that a function reads and sets to `True`, if that starts a thread, or calls a library's `register`, `add`, `set`, `config`, `init` or `install` function, and sets nothing else that travels.

| option | verdict |
|---|---|
| Any flag beside any call of a library | `if not done: shutil.rmtree(OUT)` would run again in each worker |
| Run the getter in the worker, and still give the client's value | The same, and a model would load twice |

**It caused two bugs,** which models found in reading and testing it. An `init(rate=1)` that also set logging up ran again, and overwrote the client's rate: a flag now travels if its function sets anything else that does. And `config.enable_debug()` has the same shape, and its setting stayed at home. A flag that other code reads now travels: "setting that is set like such a flag".

**What is left.** A set-up of a library that gives a computed value, or whose call has another name.

**Tests.** From "cached logger" to "flag that is set after", in `tests/runtime/test_task_state_modules.py`.

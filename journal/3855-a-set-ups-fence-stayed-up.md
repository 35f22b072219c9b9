# A set-up's fence stayed up

Subject: Code, files and packages

**Found by** a model tester. 200,000 calls of a getter took 5 s of CPU in a task, and under 0.5 s on 0.7.0.

**Cause.** Each call is fenced until the set-up's flag changes. A flag in a `threading.local` was looked for on its class, so it never did. And a function whose set-up is on a path that tasks do not take stays fenced by design.

**Fix.** The thread's own attributes are read. Later threads run the set-up with no fence, as it has passed once.

**Left open:** the second case, at about 25 µs a call in a debug build. None of these was built.

| option | verdict |
|---|---|
| Drop the fence after some calls | The set-up would then destroy rows unfenced, and a loss is worse than a wait |
| Skip it for arguments that have skipped the set-up before | Other state may decide, and ids never repeat |
| Compile a `with` round the set-up | [2421](2421-set-ups-behind-the-fence.md) rejected it, as it moves the offsets that the guards use |
| Run a copy that traps at the set-up, and then start again fenced | What comes before the set-up would run twice |

**Tests.** `test_no_call_pays_once_it_has_filled_a_threads_own_object`. `test_calls_that_skip_a_set_up_stop_paying_for_its_fence` is expected to fail.

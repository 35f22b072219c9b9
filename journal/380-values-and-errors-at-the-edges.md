# Yielded values, false exceptions, and an alarm during pickling

Subject: Pickles, errors and a script's values

**Found by** a model, testing the client from outside.

**A generator with `num_returns=3` that refilled one buffer gave its last contents three times.** The worker made a tuple of the values, and pickled them afterwards. Each is now pickled as it is yielded, which also frees it.

**`ref.future().result()` gave `None` for a task that had failed**, if its exception was false, as one with a `__len__` can be. Before 3.13 `concurrent.futures` tests the exception's truth. Our future now raises it itself.

**A signal handler's `TimeoutError` came out of `.remote()` as "TypeError: could not pickle".** Every exception during pickling was rewritten so, to name the call. Now only the types that pickling itself raises are, and any other keeps its type and gets a note.
A handler that raises a bare `ValueError` or `RuntimeError` is still misread, as `ctypes` and `multiprocessing` refuse to be pickled with those.

**Tests.** `test_each_yielded_value_is_as_it_was_at_its_yield`, `test_a_future_raises_an_error_that_is_false` and `test_a_signal_handlers_error_is_not_taken_for_a_pickling_error`.

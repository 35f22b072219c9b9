# Four untrue things at a record's stop

Subject: Records and copies

A model tester found these in 0.7.0.

| what happened | cause | fix |
|---|---|---|
| A reopened task launched a closure with `rate=9`, got the result for `rate=2`, and `differs` was `None` | A tape had a launch's name and arguments only | It also has a nested function's variables and defaults, as far as they are small data, dates, decimals or plain objects of those |
| After `into` an earlier child, the backtrace gave the parent's present line as the launch | A parent's frames were reused for any child | They are reused only for the child whose launch the session came through |
| `datetime.now() > expires` was true at the prompt, and false in the task | Expressions were passed over by the tape | They get the task's last reading, or its start. In a sandbox the clock runs on from there, or a wait would never end. `strftime` with no time still reads today's |
| A function from the prompt kept `rate = 5` after `rate = 7` | An input brought only the names in its text | It also brings those that their functions mention, and renews those functions' globals |

A digest of the closure's pickle would have been simpler. But a worker's pickles hold random editions, so every such run would differ.
Older tapes lack the new entry, and are compared as before. A recorded task pays one Python call for each nested function that it launches, and other tasks nothing.

The tests are the last four of `tests/debugger/test_true_records.py`.

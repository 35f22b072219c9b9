# A script's cached settings were made afresh in a task

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it. After `get_settings().dry_run = True`, a task found it false.

**Cause.** A script's cached function travelled with an empty cache.

**Fix.** One with no parameters takes its value along, if that is a container or an object of the program's that holds only data: up to 100,000 objects, of which a library's pickle to 1 MiB. Launches already watched that value.

To send every value would have broken programs that run today. A connection cannot be pickled, a model is large, a generator's copies draw alike, and a logger arrives without the handlers that making it adds.

**What is left.** Those are made afresh, and so are the entries of a function with parameters, so a change to one is missed.

**Test.** `test_a_scripts_cached_settings_are_the_clients_and_its_connections_the_workers`.

**It caused a bug,** which a model found in testing the change. A getter that also set a library up no longer ran in the worker. Its first call there now runs it, as before, and gives the client's value in place of the new one.
`test_a_scripts_cached_getter_still_sets_a_library_up` shows it.

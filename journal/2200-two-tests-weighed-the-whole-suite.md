# Two tests weighed the whole suite

Subject: Tests and their reviews

**Found by** CI. `test_a_backup_gets_through_a_slow_link` carried 5,323,811 bytes, where it allows 5 MiB. `test_a_full_store_refuses_jobs_and_loses_none_with_its_leaders_disk` had 18 jobs accepted, where it wants over 20. Both passed by themselves.

**Cause.** A client sends all its loaded modules, and pytest loads every test file. A saved job stores that code. The tests' source had grown from 1.96 to 2.02 MB. The backup of a 3 MiB result then passed 5 MiB, and the code took half of a store of 4 MiB.

**Wrong guesses.** They first failed within 30 s of each other on a loaded machine, so the load was blamed: a piece that was sent twice, and a false refusal for saves in flight. Neither was tried. A second run missed by nearly the same amounts, which no race would do. With `-k`, which loads every file and runs only these, the backup's test failed with no other test beside it.

**Fix.** Both are marked `alone`, so their client has no other test's code. Their limits and work are unchanged. The other tests that count bytes on a link are marked so too, or send their code first.

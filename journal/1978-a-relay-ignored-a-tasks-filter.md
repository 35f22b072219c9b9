# A relay ignored a task's filter

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. A task gave each root handler a filter that hid a secret, and the secret was printed.

**Cause.** The relay's `handle` ran none of its own filters.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[secret]`.

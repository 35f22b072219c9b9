# A relay had no stream

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. `logging.root.handlers[0].stream.flush()` raised in a task.

**Cause.** The relay stood for a `StreamHandler` and was not one.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[stream]`.

# A record's text was made in the client

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. An argument's `__str__` read the task's data, and the record was lost.

**Cause.** The client formatted the record, and did not have that data.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[text]`.

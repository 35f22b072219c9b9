# A logged object was finalised in the client

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. Its `__del__` removed a folder that the task still used.

**Cause.** The client unpickled the record's arguments, and then dropped its copies.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[finaliser]`.

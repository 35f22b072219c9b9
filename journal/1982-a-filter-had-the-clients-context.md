# A filter had the client's context

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. A filter tagged records with a context variable's default, though the task had set it.

**Cause.** The filter ran in the client.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[context]`.

# A large argument lost its record

Subject: Code, files and packages

**Found by** a model that tried [1971](1971-other-handlers-got-no-records.md)'s fix. A short record with an argument of 80 MB showed nowhere.

**Cause.** The argument travelled whole, and the record was dropped on the way.

**Fix.** Relays are gone ([1977](1977-relayed-records-are-undone.md)).

**Test.** `test_a_record_for_a_subclass_is_filtered_and_formatted_in_its_task[large]`.

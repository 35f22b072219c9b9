# Records of pools and exit handlers vanished

Subject: Code, files and packages

**Found by** a model that tried [1558](1558-records-go-to-the-clients-filters.md) with a lock or a context variable in a formatter.

**Cause.** Such a formatter has no pickle, so its records go to the client. Only a thread of a live task can send one.

**Fix.** A handler that prints has a spare pickle, with new locks, which serves only where nothing can be sent. A formatter's context variables are new too, and so have their defaults. A filter's are not replaced, as that could change its verdict. To print with a plain formatter would show what the program's own hides.

**Left.** A filter with a context variable, and a logger's filter with no pickle: `test_a_pools_record_passes_a_filter_that_only_the_client_has`.

**Test.** `test_a_record_that_cannot_reach_the_client_is_filtered_and_printed`.

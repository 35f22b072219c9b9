# A retry waited beside an idle node

Subject: Scheduling, retries and cancelling

A model tester killed a task's node while the only other one was out of descriptors for 3 s. That node could not start a worker, and so declined the retry. A task that every live node has declined waits up to five minutes for a lost one, and nothing ever asked the live ones again.

A failed start is now forgotten each time that such a task looks for a node, which is every 2 s. A refusal for memory or for a package's version is still kept, as asking again would not change it.

The test is `a_retry_asks_again_a_node_that_could_not_start_it`.

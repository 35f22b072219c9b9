# What an absent client had sent outlived its cancel

Subject: Restarts, backups and recovery

**Found by** a model that tested [1529](1529-cancels-are-stored.md). A client's link was down as it launched 50 tasks and a saved job. `cancel --user` succeeded. The link came back 7 s later, and they ran.

**Cause.** They were already in the connection, and so arrived before the client could hear the order. The nodes' bar had ended after 5 s.

**Fix.** Nodes bar a client that did not answer until it says that it has heard, which it does after all that it had sent. A client that has just heard also refuses its own waiting `submit`.

**What failed.** If the order was not stored, the client never said so, and stayed barred for two minutes. I had taken that for a fair cost, and a model that tested the fix did not. The command now takes such a bar back (`test_a_cancel_that_is_not_stored_leaves_no_client_barred`), unless it is killed first.

**Test.** `test_what_a_client_sent_before_it_heard_of_a_cancel_does_not_run`.

# A fast client waited for a slow one's upload

Subject: Links and clients

**Found by** a model, testing from outside. Two clients shipped the same 5 MB of code, the first over 1 Mbit/s. The second one's task waited for that upload.

**Cause.** A node asked for each blob once, at the owner of the first task to need it.

**Fix.** While a blob is late, the node asks the owner of one more client's waiting task each second, and takes the copy that is whole first. Each source has its own tree of copies.

| other option | verdict |
|---|---|
| Change to the other source | It may be the slower one, and what has come is lost. |
| Have the second client send it whole | Its link would carry a copy for every node. |
| Take pieces from any source into one copy | A node would be in two trees with one state, and could stall both. |
| Ask every owner at once | Nested tasks have many owners, and clients that start together share their code in well under a second. |

**Cost.** Code that takes over a second to come may be uploaded by each client that waits for it, as if their code differed.

**Test.** `test_a_fast_client_does_not_wait_for_a_slow_ones_upload_of_the_same_code` in `tests/runtime/test_task_slow_links.py`.

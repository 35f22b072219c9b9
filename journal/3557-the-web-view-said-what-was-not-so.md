# The web view said what was not so

Subject: Operating and security

**Found by** a model tester in Chromium. A search said "None." beside a lost node. A page that was 30 s old stood as current. A link led to another task, and an earlier failure had a later one's traceback.

**Cause.** Each listing had its own way to say what it lacked, or none. A node that has been evicted is not asked, so it was never "silent".

| option | verdict |
|---|---|
| Add the lost nodes and a time to each answer | Reasoned. Ten answers in three crates, and the next listing would forget it |
| **The page's frame says both, for every view** | Built. It asks once for the nodes that are lost or silent, and counts the age of what is shown |

That costs a status and one round of the nodes for each page that is opened.

The smaller ones:

| what happened | cause |
|---|---|
| An id of a child, or of a failed or saved job, found nothing | Only the tree was asked. The page now falls back to stacks and a search |
| A draining node was "up" for 21 s | Only the status knew, which is read every 30 s |
| An engineer's search counted all of others' failures as hidden | They were counted before the filter |
| "0 of 6 nodes up" after the view was suspended | Its connection had been given up, and it took that for the cluster's state |
| Large integers and most of numpy's had no digits | They were not decoded |
| Hindi and Thai became escapes | Rust's `char::escape_debug` escapes every combining mark |
| One long argument hid the later ones | The whole call was cut at its end. The longest argument is now cut first |

**Left.** The commands do not yet name an evicted node. A job of over 10,000 live tasks is listed in part with no warning, and an actor's running call counts as queued.

**Tests.** The last six of `tests/front/test_web.py`, and the last two of `crates/pickled/tests/pickles.rs`.

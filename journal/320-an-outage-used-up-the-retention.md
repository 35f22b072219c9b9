# An outage used up the retention

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside. Two of three voters were frozen, or dead, for longer than `--retention`. Nothing could be read meanwhile. When they
came back every result was deleted, and its key ran again. With the default, an outage of a day did that, and a shorter one took its length off each result.

**Cause.** [The group's clock](150-the-groups-clock.md) had one origin for each term, on the assumption that a leader with no majority loses its term. In openraft it keeps it.

**Fix.** The clock runs for at most 1.5 s after a majority last confirmed the leader, which the sweep asks for each second. That also covers a leader that is itself frozen, or a laptop that sleeps.

| option | verdict |
|---|---|
| Cap the step between commits | An idle cluster commits only once a minute, so the cap would have to be that long. |
| Drop the origin when a commit fails | A commit with no majority does not fail. It waits. |
| Count nothing of a step that is too long | On a slow machine results might never expire. |
| **Confirm with a read index, and cap the step** | Chosen. It writes nothing. |

**Cost.** One more round of heartbeats a second. An outage still counts for up to 1.5 s.

**Test.** `test_an_outage_does_not_count` in `tests/control/test_retention.py`.

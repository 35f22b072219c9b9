# The group's clock

Subject: Saved jobs and their store

## The problem

Results were stamped and swept by the leader's wall clock. A clock that read a year ahead for two seconds deleted every result and
freed every key, so `submit` with an old key ran the job again and gave another answer. And results are swept in the order of
saving, so one that was stamped a year ahead kept all later ones for a year. A preloaded shim on one node showed the first; the
second was found by reading.

## Options

| option | verdict |
|---|---|
| Ignore a step of the wall clock that the monotonic clock does not show | A new leader, or a restart, has nothing to compare with. Not built. |
| The median of the voters' wall clocks | One time server moves them all, and a cluster may have one voter. Not built. |
| Expire only when wall time and counted time both say so | A stamp from the future still blocks the sweep, and the wall clock then adds nothing. Not built. |
| **Count time in the log** | Chosen. |

The clock is one row of the state: the latest time that any command has carried. A new leader commits `StartClock`, which also makes
sure that it has applied all earlier entries, reads that row, and adds its own boot-time clock from there. While any result is kept,
an idle leader writes the time every minute, or every sixteenth of the retention if that is less.

So the clock can only be slow. It loses the time for which there was no leader, and at most a minute at each change of leader. A
cluster that was off for a week keeps its results for the rest of their day. Nothing on a machine tells a week off from a clock that
is a week wrong, and keeping a result too long is the harmless error.

## Format 1

Its stamps are wall times that may be anything, and its log may still hold commands that carry them. Those apply as they always did,
up to the first `StartClock`. That notes the last serial, and results up to it count as saved at that moment: they get a whole
retention time from the upgrade. No row is rewritten but the few that say when code was last used.

The cost is one log entry for each term, and one small row written with each batch.

# Cut, idle, slow and one-way links stopped saving

Subject: Saved jobs and their store

**Found by** models, testing 0.4.0 and the work after it.

| how it showed | cause | fix |
|---|---|---|
| A voter that was cut only from the leader hung on every `submit` | It relayed through the first voter that it heard, which could be itself | It picks among the others by chance, anew after each failure |
| Behind a firewall that forgets idle connections, the first `submit` after a quiet spell hung | The connection was used again, with no time limit | The group's connections have TCP keepalive, and end after 10 s with nothing acknowledged. One for orders is not used again after 5 s idle, which covers proxies too |
| With 8 Mbit/s at the leader, one job of 4 MB was never saved, nor any after it | An append had a fixed time for its size, and then started again from nothing | The follower sends an empty frame each second while bytes arrive, and only silence ends the call |
| A node whose port nobody could reach stayed up, and its share of the tasks failed | Heartbeats go only outwards | The leader connects to a joiner's address first. The joiner waits, and says why |

For the slow link, doubling the limit after each timeout also works, but sends the entry three times. Leaving it all to TCP would hang behind a proxy that takes data and drops it.

A port that is closed after its node has joined, with open connections spared, is still not noticed.

**A wrong turn in the tests.** Their proxy first found a connection's owner with `psutil`, which reads every socket of the machine. Under load that took so long that the cluster did not form.

**Tests.** `tests/control/test_saving_goes_on.py` has one for each row.

# More than eight batches shut a light client out

Subject: Memory

**Found by** a model that tested da515c39 from outside. Beside 16 batches, another client's empty call had not ended after 40 s.

**Cause.** A node's report listed eight long queues. The others counted against every client, so the light one saw no room and sent nothing.

| option | verdict |
|---|---|
| List every long queue | Reports grow with the clients, and judging them all is cubic. Not built |
| Sum the rest | A batch that is in the sum would not see its own queue, and would send without end. Not built |
| Let a client with few tasks always send | A ninth batch would still starve. Not built |
| **Sum the rest, but for the queues that the receiver adds to** | Built |

The call now waits 0.04 s at most, in one run.

**Test.** `test_a_light_client_is_served_beside_sixteen_batches`.

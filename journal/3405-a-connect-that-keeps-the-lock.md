# A copy could not reach PostgreSQL through psycopg 3

Subject: Records and copies

A model tester's copy connected with psycopg's binary build. The connect failed after 3 s, a stop then said "about to connect", and `allow` gave `OperationalError`.

**Cause.** A stop needs Python's lock, and psycopg keeps it in `PQconnectStart`. So the held call could only be refused, and the stop came once it had been.

| option | verdict |
|---|---|
| Wrap psycopg's `connect`, and ask first | It is a guess by a library's name, and must work out libpq's addresses itself |
| Let the engineer allow an address ahead | It needs a new command, and the first try still fails |
| Answer `EINPROGRESS`, and connect the socket later | A poll of a socket that is not connected returns at once, and libpq then writes to it |
| **Answer `EINPROGRESS`, with one end of a pair in the socket's place** | Chosen. The caller writes into the pair, and waits without the lock. Once allowed, a thread connects the real socket and relays |

This is done only for a stream that does not block, and only after 0.5 s without the lock (`python/src/debug/confined/relay.rs`). A step closes the pair, so the caller sees a dropped connection. A call that has been refused no longer makes a stop.

**Cost:** the stop is just after the call, in the library's frame. That one connection's `getpeername` gives no address. It was tried by hand against PostgreSQL 18, over TCP and a socket file, with and without asyncio.

A `follow` that came to its own task's effect waited behind that pause for ever. The stop now lands it.

**Tests:** `test_psycopg_sends_nothing_until_it_is_allowed` and `test_a_follow_lands_at_the_tasks_own_effect`.

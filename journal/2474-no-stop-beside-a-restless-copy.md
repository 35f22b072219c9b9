# No stop beside a copy that cannot stand still

Subject: Adoption and second copies

## The problem

A failed attempt's child stands still while the retry's is paused. One that had a file lock, a connection, a pool or a shared process ran on beside the stop, with no event.
To park it [failed other jobs](1620-a-copy-that-had-started.md).

## The rule

The copy's tracer says that it is *restless*, ahead of the answer that the stop already waits for. The stop then waits two seconds for the copy to end or to stand still, and is otherwise passed.
A model-made study proposed this, and had not tried it. It costs that stop, and says so.

A copy with other threads is restless only until its own thread comes to a line. To refuse for any thread would have cost the stops beside every heartbeat, which most of the existing tests have.
So a copy whose own thread has parked can still work on another, as the paused task itself can.

Production's second job with other arguments is still not known to be a copy ([1023](1023-a-new-key-is-no-proof.md)).

## A seed

One of 20,000 fresh seeds had a copy move beside a stop, where none had before c4ba149a's work was merged back. That work's quick test at an attempt's arrival looked only for guards on saved jobs.
So a copy that came to a node after the stop had been named there was never asked about. It has a scene of its own now.

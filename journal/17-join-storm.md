# The join storm

Subject: Membership and draining

**Problem.** On dd38193, `hopstep up --nodes 800` admitted 157 nodes in 4 s and then none for 220 s, with all 32 cores busy.
A restart of 100 nodes in one process took 7 to 20 s, where their first start took 2 to 3 s.

**What I had guarded against** was the roster going to everyone on every join, and so pushes are deltas, paced at 4,000 a
second. That never showed in a profile.

**What it was.** `perf` put about three quarters of all CPU in P-384 arithmetic. Two causes multiplied:

1. The certificate library makes P-384 keys by default, and `ring` is slow at that curve.
2. Each joiner asked 16 contacts in parallel, each of which sent it to the leader, and it tried again within 250 ms. The
   leader's listener drops its oldest handshake past 1,024, so none finished.

**Fix** (92d06e6, and Ed25519 keys in `net`). A contact holds a join until it knows a leader. A joiner asks one leader once at a
time, tries later contacts after quadratically growing delays, and backs off by a random share of how long the answer took.

| | before | after |
|---|---|---|
| `up`, 800 processes | did not finish | 7.1 s |
| `up` after `down`, 800 processes | not tried | 6.3 s |
| restart of 100 nodes in one process | 7 to 20 s | 2 s |

Both changes went in together, so their shares were not measured, and the host's load differed between runs.

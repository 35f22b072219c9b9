# Sixty catches kept every node busy

Subject: Scale

**Problem.** On 300 nodes, 60 catches doubled the nodes' CPU, and one took 7 s to set.

A catch goes to every node, and each treated it as marked work. It subscribed, fetched the breakpoints, and then pinged the session every 3 s through two relays. That is sessions times nodes. And while a session waited for the nodes' answers, it probed each four times a second. On a busy cluster the probes delayed the answers.

## Changes

- A node that has only a catch starts at rest, as one does whose marked work is long over. It gets no edits, and pings once a minute. A match wakes it.
- The session's gateway stays awake. It reports a dead session as before, and the expiry reaches every node. A new gateway wakes at the question that the session puts to it. If both die together, the others take 75 s, but [the first unanswered match](407-a-dead-debuggers-catch.md) suspends the catch everywhere.
- A session probes more slowly by 0.24 s for each 32 peers that owe it an answer, down to once a second.

Sending catches down the backbone as one list would make setting one cheap for the session too. But each node checks the asker's role itself, and would have to trust another's word. Not built.

## Figures

150 idle nodes and 60 sessions on four cores, development builds, on a busy host, one run each. The two changes were not timed apart.

| | before | after |
|---|---|---|
| 60 catches at once: median, slowest | 4.25 s, 13.5 s | 0.57 s, 1.56 s |
| the nodes' CPU for those and 60 listings of jobs | 123 s | 31 s |
| the median node's share of a core: calm, then with the catches | 1.40%, 2.16 to 2.36% | 1.71%, 1.99% |
| detach: median | 0.65 s | 1.61 s |

So the catches added 0.27 points, against 0.75 to 0.95. The aim is 0.2, and this run cannot show it: the calm figure itself moved by 0.3 between the two runs. An optimised build and 300 nodes have not been run. Why the detach was slower was not found.

**Tests.** `crates/sim/src/scenes/standing_catches.rs`. The seeds treat every node as a gateway, so they do not cover a node at rest.

# An evicted leader admitted itself

Subject: Membership and draining

**Found by** a model that repeated `test_a_node_whose_port_is_closed_later_is_evicted`, which failed in 7 of 40 runs under load. The leader was listed as up for about 7 s after its eviction.

**Wrong guesses.** An earlier change took it that the followers only learnt late, and made the test wait for them. The next guess was that `status` waited 5 s for the lost node. Timing each call ruled that out, and the node's log showed it serving again 0.6 s after its eviction.

**Cause.** A leader whose port was shut committed its own eviction, and restarted before any election was due. Raft lets a restarted leader go on leading, and a leader does not try its own port before it admits itself. So this could repeat without end, and each time the node was given work that could not reach it.

**Fix.** A leader that is condemned first hands on its leadership. Its successor evicts it, and tries its port when it asks to join. If the hand-over has not happened in 2 s, it goes on as before.

| option, not built | verdict |
|---|---|
| Wait out an election before restarting | It delays every evicted node, or needs the node to know that it led |
| Do not restore the leadership | It could still win the election |
| Try its own port before admitting itself | A lone node behind NAT could never start |

**Test.** The same one, with its limit unchanged. It now also checks that the node does not serve a second time.

**It hands over only to a majority of the others.** A model shut the leader's port beside a dead voter. No successor could get a vote, and the leader stayed in the hand-over. Saving stops in that scene with or without this fix, as two of three voters are out of reach. It goes on once the port opens, which a script showed, and no test does.

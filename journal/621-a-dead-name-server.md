# One dead name server stopped a cluster

Subject: Links and clients

**Found by** a model, testing from outside. Nodes advertised host names, and the first of two name servers was down, so each look-up took 5 s. After a leader's death or a power cut no saved result could be read,
and after the power cut the nodes advised `--accept-data-loss`. And while names could not be looked up at all, `submit` hung on a node that had been idle for 5 s, as it drops such a connection to the leader. 0.4.0 kept that.

**Cause.** Each dial looked the name up afresh, within a limit of 1 to 4 s, and an answer that came later was thrown away.

**Fix.** A process keeps each name's last answer, also a late one. If a look-up fails, or has not ended after 250 ms, a dial tries that address. Only a success there counts, as the node may have moved.

**Not changed.** A name that a process has never found still fails its dial. The check of ports still uses only fresh answers, for the reason in [700](700-a-name-outage-evicted-sound-nodes.md).

**Cost.** While look-ups are slow, a new connection takes 250 ms longer, and a process's first to each name takes one look-up.

**Tests.** The two in `crates/net/src/tcp.rs`, which have a slow look-up in place of the system's, and `test_jobs_are_saved_while_the_leaders_name_cannot_be_looked_up`.

**The first try missed the leader's knock at a joining node,** which had a look-up of its own. The tester's power cut showed that: one node served, and the rest could not join. Only that script checks it.
For the first 5 s after such a start, a node still prints its advice for voters that do not answer.

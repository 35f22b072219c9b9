# Far voters never compared their stores

Subject: Restarts, backups and recovery

**Found by** a model tester. A cluster worked over round trips of 300 ms, but never formed again after a power cut. Each voter said that the others did not answer, and offered a token.

**Cause.** A voter had 1 s to connect, shake hands and answer, which takes about four round trips.

**Fix.** After 250 ms with no answer, the asker times a plain connection to that address, and allows six times that on top. A longer fixed limit would have slowed every round that has a frozen or absent node in it.
A round trip of over 750 ms is still too long.

**Test.** `test_a_power_cut_heals_over_round_trips_of_300_ms`, which needs root and `/dev/net/tun`.

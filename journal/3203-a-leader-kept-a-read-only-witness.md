# A leader kept a witness that it could only read

Subject: Restarts, backups and recovery

**Found by** a model tester. Only the leader's mount of the witness turned read-only. Nobody took over, and saving had not resumed after 45 s.

**Cause.** A leader hands on only if it cannot reach the witness while another voter can, and that check only read.

**Fix.** The check also makes a temporary file beside the mark.

**Test.** `test_a_leader_whose_mount_is_read_only_hands_on`.

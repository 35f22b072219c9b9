# A job that was refused for room was stored

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside. The link to the leader was reset while a large job was saved. `submit` raised `RefusedError`, the key hung, and the job ran after a restart.

**Cause.** The second try was charged for the room of the first, and was refused with a read that came before the first had committed.

**Fix.** A node takes no refusal for a save whose earlier try got no answer. It asks again beside a claim, which goes through the log. The first try has then been applied, or can no longer be.

**Test.** `test_a_save_that_is_sent_again_is_not_refused_for_the_room_of_its_first_try`.

# The flipped bit in a store of 0.5.0

Subject: Restarts, backups and recovery

**Found by** a model, and left open in [801](801-one-bit-of-the-header.md).

**How it showed.** With bit 0 of byte 9 flipped in a file that 0.5.0 wrote last, the store opened as whole, without its last commit.

**Cause.** After a commit of two phases, redb trusts that bit and never looks at the other slot.

**Fix.** As the header is read, a sound slot that counts is compared with the other. If it is the older, redb is shown the header of a crash after a commit of one phase, and so checks the newer commit and takes it if it is whole.
A real crash between the two phases looks the same, and its commit was never acknowledged, so either outcome is right there. To call the file damaged would have refused an only voter after such a crash.
The checksum of the slot that counts is checked first, or one flipped bit in its number would have had redb fall back to the older commit.

**Cost.** It knows four offsets of redb's file format 3.

**Test.** `in_the_log_of_a_killed_node_of_an_earlier_release` flips every bit of such a header. It makes the commit as 0.5.0 did, with today's redb.

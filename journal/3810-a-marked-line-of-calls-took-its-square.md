# A marked line of calls took its square

Subject: Holds, timeouts and races

**Found by** a model tester. 8,000 marked calls of one actor, each with a ref as its argument, kept their node busy for over a minute, with no pause. Unmarked they took 2 s.

**Cause.** I first guessed at a hold that had been left behind. A log of each look showed the mailbox stopped for a moment for every call, as the debugger prepared it. Each time, all the calls that waited for room in that mailbox were stopped and started again.

**Fix.** A line of over 256 calls with no pause in it rests for 20 µs a call between looks. A pause ends the rest at once. So only the debugger's own brief stops are sampled, where each used to be counted, and a hold for a twin or a catch can reach 8,000 waiting calls 160 ms late.

Changing only the affected caller's calls would not have helped, as the mailbox is ahead of every caller.

The tester's job then gave its answer, and production's slowest call took 0.1 s. It still took 21 s in a development build, and I did not trace the rest.

**Test.** `brief_stops_of_a_mailbox_do_not_each_cost_the_calls_that_wait_for_it`.

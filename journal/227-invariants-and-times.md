# 227. Invariants, times, and failures by type

Subject: The code's structure, and its reviews

**Invariants.** The simulation checked promises, which break long after the state does. The owner, the executor, the objects and the agent now each list
what is true between turns, and the simulation checks that after every turn. 8,000 seeds took 82 core-seconds with the checks and 77 without, one run each
on a busy machine. Production checks none, as each check visits every record.

All but one held as first written. The wrong guess was "work that the debugger has touched has no backup", which failed in 7 of 8,000 seeds: a task
can get a record after its backup has started. The promise is about marked tasks, and that form held in 30,000 seeds and 8,000 storms.
So the invariants found no fault in the code. They are there for the changes to come.

**Times.** Those that depend on each other are in `protocol/src/timing.rs`, with their relations as compile-time assertions. Every relation held.
Two have no margin: an attach's waits add up to exactly the promised 5 s, and a node keeps an orphan exactly as long as its session looks for it.
Moving all of some 280 durations there was rejected, as most mean nothing away from their code.

**A lost ref was recognised by its text.** It shared `Failure::Lost` with an unknown job, and the message's first word told them apart. Both are in stores that
0.3.0 wrote, under one number. A migration would have had to read the text once more. Instead that number now means `Missing`, "gone for good", and
a lost ref has a new one. That is true of an old lost ref too, since its owner cannot outlive the upgrade. A client gets the same error as before. A task that reads
such a stored value now gets that error too, where it used to be retried in vain.

The terminal also chose a hint by the start of an exception's text. The tracer now says whether the line was not understood.

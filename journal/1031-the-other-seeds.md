# The seeds that were not second copies

Subject: The simulation and fuzzing

Of the 36 in [the full count](886-a-full-count.md), [1030](1030-the-only-copy.md) has 15. A model traced the other 21 at d67ae994. Ten are mended, each cause with a test that fails without its fix. Eleven are left, and the oracle still counts them, though some no longer fail under their numbers.

## Mended

| seeds | cause | fix |
|---|---|---|
| 800235190 | **A lost ref, with or without a debugger.** A saved job went to the node that had made one of its refs. That node still withheld its own copy for a receipt, and dropped it when the later owner was evicted | The stored value replaces a withheld one |
| 800360341 | A false timeout. An argument that nobody had timed counted as delayed by no fault, so 26 s of an outage became the task's work | It counts as delayed as much as its reader, as in a wait |
| 1800174132 | A false timeout. A task waited 30 s for a saved job with no leader, and its adopter was charged for that | Time with no lease is a fault's, in a wait for a saved job |
| 800848643, 1800094747 | A late result met its deadline. A retry on its way to a pause is charged no more than its lost attempt took, which cut an adopted child's 3 s to under 0.1 s | An adopted result's time is charged whole |
| 800643555, 1800275003, 1800050748 | A timeout did not fire. A twin job's task waited out 5 s after a resume, though the paused task had ended | The node says when it ends |
| 800374586 | The same. A leftover's launch waited for a call that its own parent had made before | Siblings are looked for on both sides |
| 1800065889 | The same. A launch that had only waited as a possible twin kept its timers stopped | Not once another launch stands in that place |

During the pause itself, a twin job's task of the paused function still waits, even if it is another call. Its executor cannot tell. The oracle allows that only for launches that ask the session, so it can still count one.

## No fix: a stall beside a wait that nothing reports

In 800142684, 800106545, 1800047798 and 1800021936, 3 s of work went on through a stall of its machine, and an adopter was charged less than its deadline of 1 s.
The simulated work is like a wait for an outside service. An answer that came at the start of the stall and one that came at its end leave the same traces on the frozen machine.
So any rule is wrong for one of them, and the other mistake is a false timeout. The outcome is one that a quicker service would give. The known issues keep the row.

## Where the oracle or the generator seems wrong

| seeds | argument |
|---|---|
| 5800036716, 5800008892, 5800118965, 5800025826 | Nothing was held, and the first two have no session. A chain of about 20 tasks takes over 0.5 s in messages, which is the generator's whole margin. A margin that grew with the chain would be as strict |
| 5800109969 | The same with 11 tasks and a pause. The pause lasted 0.47 s and was credited with 0.476 s. The job's own time was 5.52 s against 5.5 s |
| 800243757 | The quick racer's machine froze for 1.4 s just after its resume, and a fault may decide a race. The oracle takes the freeze to be within that script's pause, but that pause is an earlier attempt's, on an evicted node |
| 800069956 | The paused task's parent crashed. Its retry cancelled the call and returned, so nothing waits for the pause, as the session says. The oracle still links the client's wait to it, through a `get` of three refs that is open for the other two |

## Fresh seeds

Before the last two fixes of 1030, 50,000 storms from 1,810,000,000 and 60,000 plain seeds from 810,000,000 had one failure, the second copy that 1030 lists last.
At 8f64fc5a, which lacks only the briefing, 60,000 storms, 30,000 plain and 20,000 timed seeds had two. At 0dd58a82, 25,000 storms, 25,000 plain and 10,000 timed seeds had none. These samples are too small to show a rate.

| seed | cause |
|---|---|
| 5820005640 | The generator's margin again. Without its pause the job took 10.57 s against 10.5 s |
| 1820010340 | A cancelled task that is recalled runs on for a moment, and its `submit` is refused. The simulated worker takes any refused `submit` for a wrong answer |

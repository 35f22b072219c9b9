# `hold=` stopped at the job's edge

Subject: Attach, catch and a session's life

**Found by** a model tester, in two scripts.

**How it showed.** A caught task's own actor, or a job that it submitted, came to a breakpoint, and `hold=2` never freed production's caller.
And if a caught saved job's submitter was retried, the second job waited five seconds past the hold, or until a frozen debugger's session expired.

**Cause.** Pauses were counted by job, and an actor or a submitted job is a job of its own. The guard that holds a second job outlived the hold, as it does a resume.

**Fix.** The marker names the job that has sponsored such work, and its pauses count against that one. Only debugged work sponsors: a passive marker must not, or a
later catch in the submitted job would lose its own limit. When the time is up, each node drops that job's guards by itself.

**Cost.** A job shares one allowance with its actors and submitted jobs.

**Tests.** `tests/debugger/test_hold_beyond_the_job.py`.

# An expression in place had no limit

Subject: Looking at values

**Found by** a model, testing 0.4.0. `len([k for k in rates if rates[k] > 900])` froze its task for minutes, past the detach. As a catch's condition, the like made each production
call take 12 s or more. `[text.upper() for line in lines]` built 2.5 GB in the job's process, and the node ended another job's task for it.

**Cause.** Each lookup checked all of the dict's keys for user code, with a fresh budget, and nothing counted bytes.

**Fix.** One budget for the whole expression: a million steps, where 16 bytes of text are a step. It is spent before the work. A dict or set is checked once.
Past it, a stop's or a breakpoint's expression runs in the copy, which has limits of time and memory. A catch does not match, and says why.

A limit of time was the other option. A catch would then miss a call whenever its worker lost the CPU, and time cannot stop one large allocation.

**Cost.** A catch can still cost each call a million steps. A condition that reads over 16 MB of text now forks.

**Tests.** The first three of `tests/tracer/test_tracer_harmless.py`.

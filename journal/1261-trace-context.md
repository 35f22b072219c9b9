# Trace context travels in a call's rare options

Subject: Operating and security

**Problem.** A task's OpenTelemetry spans began new traces.

| where it could travel | verdict |
|---|---|
| In the pickled arguments | No format would change. But a retried parent has a new span, so its call would differ from the paused child's, which would then run twice. Not built |
| In `env_vars` | Each span would get a process. Not built |
| A field of every call | A byte on the wire and more to copy, for all programs. Not built |
| **In the box of process options, which most calls lack** | Built. Adoption's key leaves out the span and keeps the baggage, which code may compute with |

Saved jobs and tapes store it. With no parent, a run from a record would draw a trace id that the task never drew.

Both ends use W3C's propagators, as `set_global_textmap` acts only in the client. The worker's import is skipped if the version check would refuse it, or a program that traces only in its client would begin to fail.

A launch from a client, in µs of its thread's CPU time. Each is a median of seven rounds of 2,000, in three runs of a development build on a busy host:

| no OpenTelemetry | imported, with no span | in a span |
|---|---|---|
| 2.0 to 2.1 | 2.4 to 2.6 | 9.0 to 9.2 |

The first includes one look into `sys.modules`, which was not timed apart.

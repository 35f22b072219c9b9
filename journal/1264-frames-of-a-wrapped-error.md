# The frames of a wrapped error

Subject: Looking at values

**Problem.** After `raise RuntimeError(...) from error`, the stop had only the handler's frame. The variables that explain the failure are in the first error's.

| option | verdict |
|---|---|
| Put the cause's frames in the backtrace | Either frame 0 is no longer where the task raised, or `up` no longer leads to the launcher. Not built |
| End the stop and make another | Holds and adoption would see a resume, for what is only a look. Not built |
| **`exceptions N`, as in pdb, which changes only the session's view of the stop** | Built. The tracer keeps nothing: each question names the error and the frame |

An editor reads a stack only at a stop, so the adapter tells it of the same stop again. The members of an `ExceptionGroup` are not listed.

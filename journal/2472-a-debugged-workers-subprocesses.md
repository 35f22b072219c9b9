# A debugged worker's subprocesses

Subject: Attach, catch and a session's life

## The problem

A subprocess ends with its worker, and an unused worker lasts a minute. A detach ended the session's workers at once, and a catch ended the production worker that it had traced.
So a server that one task had left for later ones was gone, even if it was another job's.

## Options

Only the last was built.

| option | verdict |
|---|---|
| End the worker, and leave its subprocesses to the fork server for a minute, as a model-made study advised | The worker's exit handlers and finalisers would still close their pipes, or end them. The fork server would need to know whose each is, and when that client leaves |
| Keep every such worker for a minute | Sixty sessions would keep memory that nothing uses |
| **Keep a worker that has a subprocess, and give it no task** | Taken. It ends by the rules of an unused one: after a minute, when its client leaves, or when memory is short |

A session's idle worker that has a subprocess is not reaped while the session lasts, as a pause may be all that keeps its job away. No test waits out that minute.
An idle production worker is still reaped during a pause of an attached job, as its node does not know whose pause that is.

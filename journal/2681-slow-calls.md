# A slow call is found by its node, and looked at as it runs

Subject: Attach, catch and a session's life

**The problem.** In a model's trial of 0.6.0, one order in 400 was slow, and no command led to it. Another hung in a regular expression. `stack` named the line,
but `pause` never landed, and nothing showed the order.

## Finding it

| option | cost to a quick call | verdict |
|---|---|---|
| Test each call as it starts, and set a timer | That of any catch, and a timer | Not built. It also misses the call that is already stuck, which is the usual case |
| **One alarm on the node, which reads the workers' seats** | None: no offer names the catch | Chosen |

The alarm is set for when the oldest call will be due, and no later than the limit, as no new call can be due sooner. A condition is tested only then, on the function's frame.

A seat's time includes loading, so a cold worker's import would spend the catch on a quick call. The worker knows when it called the function, and says `Early`.

## Seeing its arguments while native code has Python's lock

| option | verdict |
|---|---|
| Show objects' fields from the pickle, on the node | The first plan. It would bring back [the leak of what a repr hides](820-secrets-that-a-repr-hides.md) |
| Take py-spy's text for the variables | It shows the contents of a subclass of `str`, which is one of those leaks. Only its names are shown |
| Write the arguments out as each call starts | Every call pays, and descendants are of any function |
| Unpickle them in another worker | It needs a slot when all may be stuck, and runs imports |
| Signal the thread, and fork in the handler | It would cover all native code. But a real signal cuts a system call short in production, and the copy may start inside `malloc` |
| **Trip Python's flag for a signal, and send none** | Chosen. A regular expression checks that flag, and the handler only lends the lock, for 250 ms at most |

So one thread looks at every call in the same way, whether it sleeps, waits, loops or matches. None of the other options was built.

Native code that never checks for signals still keeps the lock. The node then reads the stack from outside, and the arguments from the pickle, as a listing would.
It reads after 150 ms, as the call may end, but waits 1.5 s for the worker's better answer.

## What failed

- **Every user's `repr` was missing at first.** A forked copy is killed when the *thread* that forked it ends, and this one ended at once. It now waits for its copy.
- From outside, arguments were first named by their places. py-spy leaves out a parameter that has been deleted, so a later one's name could go to its value. A name is now given only if the frame's value agrees.
- The worker's thread that reads the node's messages takes Python's lock for every other debugging message. Behind a regular expression it would never read the next, so this one gets its own thread.

## Limits

- A call of an actor has no parent in its records, so it is not among a snapshot's children.

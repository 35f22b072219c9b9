# The rest of the web view

Subject: Operating and security

**Problem.** In a model-made trial, the first page charted neither errors nor latency, a timeline had no axis, a stack had no text, and no page listed actors or sessions. A caller's count of failures led to "None are kept".

| part | choice | passed over |
|---|---|---|
| A stack's source | The node takes each line from the task's code bundle, on the thread that reads stacks. Only a file that was not shipped is read from its disk | The viewer's files, or the node's file of the same path: either may be another version, and a wrong line is worse than none. The worker cannot be asked, as it may hold the GIL |
| Errors and latency | The sums that `top` already gets, every five seconds. They cost the nodes nothing more | History in the nodes. So a chart still begins when the command does, and each point covers a minute |
| Time in the queue | A record has its stay on the node and its run, each by one clock. The difference is drawn before the bar | The time of the launch, which is by another machine's clock |
| Failed saved jobs | The newest 200, under the failures and in a search, with the command that retries them | A button. The view only reads |

**Wrong guesses, seen in screenshots.** The axis of latency was linear, and a median of 0.1 ms lay flat under a p99 of 180 ms, so it is logarithmic. A table with labels ran off the page, and now scrolls.

**Left.** `stack` and `logs` take no shortened id and no actor's name. The search box takes the start of an id, and the page of actors links to each one's logs.

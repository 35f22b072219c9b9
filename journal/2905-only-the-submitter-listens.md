# Only the submitter listens

Subject: Code, files and packages

**Problem.** A saved job [uses its copy of a handler](2560-a-saved-jobs-records.md) only if no client would get the record. [A model-made trial](2940-an-outside-trial-under-faults.md) lost records to two that would not:
a submitter that had been killed, whose channel lasts 15 s more, and a program that only waited for the result, and had no such handler.

| option | verdict |
|---|---|
| Ask each waiting client whether it has the handler | The answer needs its Python, which may be busy, and a killed client never gives one. Each record would wait 5 s |
| Have the client confirm each record, and use the copy if it does not | The task must wait for that, or outlive it |
| **Count only the submitter, and ask its gateway whether it is connected** | Chosen, and the only one built |

The copies are of the submitter's handlers, so no other client is known to have them. Its gateway sees a killed process's connection close at once. That is one more round trip for such a record, which was not timed.

The trial's note feared that a reader with the same handler would double the record. It does not: a record is sent only for the handlers that no copy has served.
So a restarted service that waits for its predecessor's job no longer gets such records itself. It still gets those for which there is no copy.

**Left.** A record is lost if it is on its way as the submitter dies, or if the submitter's machine has vanished and its connection is still open.

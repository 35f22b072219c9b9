# Three hangs that the new seeds found

Subject: Actors and resources

**Found** by 20,000 of [the new seeds](3650-tasks-and-actors-that-call-in-the-simulation.md). None was seen on real processes.

| what hung | cause | fix |
|---|---|---|
| `kill` of a dead client's actor | Its handle had been read as lost but still had a lender. The order waited for a search, which began afresh for ever, as there was a lender | It goes to that lender |
| Calls of a dead client's actor | Two nodes had stood in for the client, and each turned to the other, as a task of another client had named it | A node that is asked for a loan by its own lender takes the ref for lost |
| A client's result that held a call's ref | The client had turned to the actor's node, and asked for the title but not again for the value. No answer comes once the value exists | It asks for both |

**Test.** `refs_keep_their_values_on_more_seeds`, where each broke a rule before.

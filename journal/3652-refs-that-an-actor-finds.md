# An actor lost the refs that it had found, or was waiting for

Subject: Actors and resources

**Found** by [the new seeds](3650-tasks-and-actors-that-call-in-the-simulation.md) and by reading. An actor still lost a ref with a node that had only passed it on, in spite of [3278](3278-an-actor-lost-a-ref-with-a-bystander.md).

| the ref | cause | fix |
|---|---|---|
| Was in a value that the actor read, or in a call's result | Only arguments were asked about | Those are asked about too |
| Was awaited already | A borrower cannot turn while a value is on its way | The client is kept as the second owner, and it turns once it has read the value |
| Was in a constructor's arguments, or in a will | The question waited for the constructor's return, and a will names one client | It is asked on arrival |
| Had come to the passing node from another actor | That node had become its owner, and had forgotten the first | It names the first actor's node, which still has the ref if the actor has kept it |

**Cost.** One message for each such read of another node's refs.

**Test.** `test_an_actor_keeps_a_ref_without_the_node_that_passed_it_on`.

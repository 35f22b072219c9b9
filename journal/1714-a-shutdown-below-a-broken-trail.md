# A shutdown missed work below a node that had left

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code and then staged it. A task whose parent and grandparent had ended still ran 26 s after `shutdown()`. The grandparent's node had been drained.

**Cause.** A client's departure went only along trails. A cancel has a way round a broken one, and a departure had none.

**Fix.** Whoever meets a broken trail or a silent node has every node told (`DepartedAfter`). A client asks one node to do that, as it has no channel to most.
The message names the client's last job, and stands for the earlier ones too. A list of the jobs whose trails broke would grow for as long as the client lives. Naming just the client would end the new jobs of a debugged script, which keeps its connection across a `shutdown`.

Telling the client of the next trails, as nodes are told, would have mended the drain alone, and not two nodes that are lost together.

**Tests.** `test_a_shutdown_reaches_below_nodes_that_have_left`, and `test_an_end_reaches_below_an_attempt_that_crashed[shutdown]`.

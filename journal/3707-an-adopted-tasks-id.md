# Giving an adopted task its new id failed

Subject: Adoption and second copies

An adopted task keeps its old `task_id`, so a parent that compares that with its ref gets another answer.

I had the node tell the worker the new id, and `current()` give it unless the task had already read the old one. The stop still has the old id, since the engineer has seen it.
So the id that a task reports was no longer its stop's, and `test_a_paused_quote_is_adopted_by_callers_on_other_nodes` failed. Every check of a landing compares those two.
My own test of the parent's comparison failed too, and I did not find out why. The change is undone. A fix must rename the stop as well, in every front end.

# Which branch a retry has replaced

Subject: Adoption and second copies

**Found by** the simulation (1011796 and 1002031048 at 7fa9dcc3), and by a model's earlier test. All three came after an attach.

| how it showed | the guess behind it |
|---|---|
| A leftover was shown as a stop beside the retry's call | The rival's parent had ended, and another task of that function was taken for it |
| A leftover ran on beside a stop | It had another time and another turn, so it was taken for another branch's |
| A stop was refused beside another branch's retry | Both had come by way of the same functions |

**Cause.** The session guessed a task's ancestors from functions and turns. [1022](1022-what-no-design-takes-out-of-a-pause.md) said that production could not afford to record them. That had ceased to be true, as each call carries its ancestors' ids for cancels.

**Fix.** Two calls can be copies only if a retry above one is of a task in the other's lineage, and is not above both. That rule, `Descent::may_be_replaced_by`, replaces both guesses.
Past eight retries in a line, or at a depth that the lineage leaves out, the answer is yes.

**Tests.** `test_a_task_whose_parent_has_ended_stops_beside_another_branchs_retry`. In crates/session, `a_parentless_task_is_refused_only_for_a_retry_of_a_task_that_launched_it` and `a_parentless_task_stands_still_in_the_retried_branch_and_in_no_other`.

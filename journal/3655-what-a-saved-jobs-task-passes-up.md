# What a saved job's task passes up

Subject: Refs and large values

A task that raises [passes its unread children up](2920-a-raising-tasks-children.md) by one ref of each. Three bugs came of that choice.

| found by | how it showed | cause |
|---|---|---|
| A model | A job that returned the raiser's ref stored the children's results too, and could be refused for their size | That ref was a result |
| A model tester | A job succeeded while a grandchild ran, which a power cut then lost | The child had returned that in its second result, or had none and raised |
| A model tester | The same, after `return confirm.remote([book.remote()])` | The join left `book` out, as the result led to it. Then `confirm` ended, and it no longer did |

**Fix.** A child goes up by a private end, which has no value but the ends of the tasks that its results lead to. A value passes children up too, if its task has asked to join.

**Tests.** `test_a_raisers_children_add_nothing_to_a_saved_result`, `test_a_saved_job_waits_for_a_raisers_grandchild`, and the scene `a_child_goes_up_with_a_value_that_led_to_it_through_a_task_that_has_just_ended`.
The first replaces an expected failure that made 897 MiB. It checks that 30 MiB do not reach the store.

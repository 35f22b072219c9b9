# An editor's target went by a bare name

**Found by** a model: on a line that launched `price` and `sea_price`, an alias of another `price`, Step Into Target on the first landed in the second. The second matched nothing.

**Cause.** The editor sent the last word of what the source calls, and that was compared with each launched function's own name.

**Fix.** It sends the whole dotted name, which the frame evaluates. Only if that gives no function does the last word count. Evaluating the last word alone, as was first proposed, would take the frame's `price` for `rail.price`.

**Test.** `test_step_into_target_enters_a_function_under_any_name`, of which three cases fail without it.

**It brought two bugs,** which another model found and which are open. A function whose `__name__` was set by hand is missed, and a comprehension's variable is taken for the frame's of that name: `test_step_into_target_enters_a_function_from_a_factory` and `test_step_into_target_enters_a_comprehensions_function`.

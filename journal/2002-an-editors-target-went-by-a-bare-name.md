# An editor's target went by a bare name

Subject: Front ends and debugged scripts

**Found by** a model: on a line that launched `price` and `sea_price`, an alias of another `price`, Step Into Target on the first landed in the second. The second matched nothing.

**Cause.** The editor sent the last word of what the source calls, and that was compared with each launched function's own name.

**Fix.** It sends the whole dotted name, which the frame evaluates. Only if that gives no function does the last word count. Evaluating the last word alone, as was first proposed, would take the frame's `price` for `rail.price`.

**Test.** `test_step_into_target_enters_a_function_under_any_name`, of which three cases fail without it.

## It brought two bugs

Another model found both.

| how it showed | cause | fix |
|---|---|---|
| Of two functions from one factory, each with its own `__name__`, the step entered neither | The target had become the code's full name, which they share. So do two functions under a decorator with no `wraps` | A remote function is now known by that name and by its tasks' name, both read as a launch reads them. That also covers an alias of a method or of `f.options(...)` |
| With `way = air` in the frame, the target of `[way.remote(2) for way in [sea]]` entered `air` | The frame evaluated a name that the statement binds | A name that `for`, `lambda` or `:=` binds in the statement is not evaluated. It counts as a function's own name, as before the first fix |

The tests are `test_step_into_target_enters_a_function_from_a_factory` and `test_step_into_target_tells_two_functions_apart`. Each case fails without the fix.

**Still open,** as in 0.5.0: unless such a variable has its function's name, the step matches nothing and stops after the line (`test_step_into_target_enters_a_comprehensions_function`).
Matching any launch of the statement was rejected on reading, as an empty comprehension would land in the other function. A whole fix needs each launch's column, and was not tried.

Two functions with both the same code and the same name, such as two lambdas, still give a choice between their launches. An object of the program's own that has a `.remote` goes by the first fix.

**That repair has a cost,** which a third model found and which is open. A name counts as bound in the whole statement, so with `way = sea` the target of `way.remote(sum(way for way in xs))` enters nothing. 0.5.0 missed it too, and it never enters the wrong task: `test_step_into_target_enters_an_alias_that_an_inner_scope_reuses`.

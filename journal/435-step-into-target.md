# Step Into Target entered another function

Subject: The marker, steps and `follow`

**Found by** a model, testing 0.4.0. It chose "price_leg (remote)" and landed in `toll`.

**Cause.** A name that came twice in a line was targeted by its place in the text, as if that were its index among the launches. A comprehension before it shifts that.

**Fix.** Each name is offered once, and targeted by name. If it launches several, they are held and listed with their arguments, which takes one more choice.

**Test.** `test_step_into_target_enters_the_function_that_it_names`.

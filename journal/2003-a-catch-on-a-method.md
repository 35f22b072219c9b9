# A catch on a method

**Found by** a model: for a task that is a bound method, a condition never matched, and said "price has no parameter km".

**Cause.** Arguments were bound only for plain functions.

**Fix.** A method's function gets its object and the arguments. Under a decorator, which may change them, the condition still fails with that notice.

**Test.** `test_a_catch_sees_the_parameters_of_a_method`, which fails without it.

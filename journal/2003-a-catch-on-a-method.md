# A catch on a method

Subject: Attach, catch and a session's life

**Found by** a model: for a task that is a bound method, a condition never matched, and said "price has no parameter km".

**Cause.** Arguments were bound only for plain functions.

**Fix.** A method's function gets its object and the arguments. Under a decorator, which may change them, the condition still fails with that notice.

**Test.** `test_a_catch_sees_the_parameters_of_a_method`, which fails without it.

## It brought a bug

Another model found that `km > 5` no longer matched `price.remote(km=9)` if the method takes `**extras`. Before, a method's condition saw exactly the call's keywords, and now it saw only the parameters.

Such a method's keywords now lie over a copy of its globals, so a condition may say `km` or `extras['km']`. A parameter comes first, and a snapshot shows only parameters. The copy is made for each call with keywords that a catch tests, and its cost was not measured. A plain function's condition must say `extras['km']`, as it always had to.

The test is `test_a_catch_sees_the_extra_keywords_of_a_method`, whose `km` case fails without the fix.

**That repair has a cost,** which a third model found and which is open. A keyword hides a global or a built-in of its name, so `extras['km'] > LIMIT` misses `price.remote(km=900, LIMIT=1000)` in silence: `test_a_keyword_hides_no_global_from_a_catch`. To put the keywords under the globals would break `km > 5` where `km` is also a global, so that was not tried.

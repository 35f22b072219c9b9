# A pool lost a result to another value's error

Subject: Actors and resources

**Found** by a model tester. If the function raised for a waiting value, `get_next` lost the result that it had just taken, and the other values never ran.

**Fix.** The next call is made before the result is taken off, so the error costs only its own value.

**Test.** `test_a_value_whose_call_raises_costs_no_other_result`.

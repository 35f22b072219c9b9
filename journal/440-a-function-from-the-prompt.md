# A function from the prompt showed old values

Subject: Looking at values

**Found by** a model, testing 0.4.0. After a step, a function that it had defined at the prompt still summed the list as it was before.

**Cause.** The engineer's names are kept as pickles, and a function's pickle holds the globals that it uses, which here are the frame's variables.

**Fix.** As a name is loaded, each function from the prompt in it gets the frame's names anew. The unpickler's memo lists them, so methods and lambdas in containers are covered.
A name that the present frame lacks keeps its last value.

**Test.** `test_a_function_from_the_prompt_sees_the_frame_as_it_is_now`.

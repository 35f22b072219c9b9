# The string `"named"` in a global failed every task

Subject: Code, files and packages

**Found by** a model, with SQLAlchemy as the program's own package ([831](831-following-code-in-rust.md)). The error was `TypeError: argument list must be a tuple`.

**Cause.** A global's string is pickled as a call of `_restore.named`, so that it stays one object. Python interns that function's name, so it was such a string too. The function was then pickled inside its own pickle, and the two memos fell out of step. The first guess was a global that held the empty tuple. A trace of the pure Python unpickler showed the cause.

**Fix.** That one string goes by value. A query with SQLAlchemy as the program's package now gives its answer. Its first launch took 49 s on an overloaded machine, and it raises `StateError` if the client has made an engine first.

**Test.** `test_a_global_may_hold_the_name_of_one_of_our_functions`.

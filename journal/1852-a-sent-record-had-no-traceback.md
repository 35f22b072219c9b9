# A record that went to the client had no traceback

Subject: Code, files and packages

**Found by** a model, as what [1572](1572-a-formatter-in-the-client-had-no-exception.md) left. The frames came as a note after the exception, and its cause was missing.

**Cause.** Neither has a pickle. The record also came with `exc_text`, so a `formatException` that hides secrets was never called.

**Fix.** Each exception of the chain travels as a task's own error does, with its frames' places. The client makes a real traceback from generators that never start, whose code has that file, name and span. So even the carets are the plain call's. `exc_text` is kept only if the exception cannot be loaded.

**Left.** The frames have no variables.

**Test.** `test_a_formatter_in_the_client_gets_the_plain_calls_traceback`.

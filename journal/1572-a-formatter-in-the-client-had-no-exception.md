# A formatter in the client had no exception

Subject: Code, files and packages

**Found by** a model, with [1571](1571-records-of-pools-and-exit-handlers-vanished.md). A JSON formatter wrote `null` for a task's traceback.

**Cause.** A sent record had `exc_text` alone, and the formatter read `exc_info`.

**Fix.** The exception travels too, with its frames' text as a note.

**Left.** Its cause does not: `test_a_formatter_in_the_client_gets_an_exceptions_cause`.

**Test.** `test_a_formatter_in_the_client_gets_the_exception_and_its_frames`.

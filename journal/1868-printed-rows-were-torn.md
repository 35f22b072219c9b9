# Rows that tasks printed to one file were torn

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. 42 of 320,000 were cut into each other.

**Cause.** `print` writes a row in pieces. A buffer filled between two, and another worker appended before the rest came.

**Fix.** A shared text file's full buffer is written only up to its last line break. Buffering by lines would have been one call, but would tear the records of several lines that a program writes and then flushes.

**Left.** A line that is longer than the buffer, and a file that the client or a task opens with `"a"`, outside a worker's import.

**Test.** `test_a_shared_files_buffer_writes_only_whole_lines`.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md).

The whole run also failed `test_a_modules_file_is_written_as_the_client_exits`, which passes without this fix. The wrapper's weak reference to its buffer was probably cleared before the last flush.

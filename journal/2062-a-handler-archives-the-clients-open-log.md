# A worker's exit handler archives the client's open log (open)

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. With loguru's `compression`, a worker's end compressed and removed the log. The client's later rows went to the removed file.

**Cause.** A handler may remove a file that it has read, as its rows would otherwise be saved twice.

**What failed.** A file that the client has open for writing was spared. No row was lost then, but the earlier ones were archived twice. A program that merges its parts, and had been right, got the client's row twice too. So it was taken out.

**Test.** `test_a_handler_that_archives_leaves_the_clients_open_file` is expected to fail.

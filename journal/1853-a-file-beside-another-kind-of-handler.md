# A log file lacked tasks' records beside another kind of handler

Subject: Code, files and packages

**Found by** a model, as what [1691](1691-a-logger-with-no-level-sent-no-handlers.md) left.

**Cause.** A logger with no level sent all its handlers or none. Stand-ins for only some would stop a set-up that says `if not log.handlers` from adding the rest.

**Fix.** Such a logger's list of handlers leaves the stand-ins out of its length. `logging` still finds them, as it iterates.

**Test.** `test_the_file_of_a_logger_with_no_level_and_another_kind_of_handler_has_a_record`.

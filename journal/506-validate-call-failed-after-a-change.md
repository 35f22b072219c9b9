# `validate_call` failed after a change to any global

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. Once the client had set `pricing.RATE`, a task that called a `@pydantic.validate_call` function of that module raised.

**Cause.** pydantic's wrapper holds the module's globals, to look annotations up. The digest went into them, so the wrapper counted as changed, and its copy cannot be loaded.

**Fix.** A digest stops at a module's dict, as it did at a module.

**Test.** "function that pydantic checks, after a change", in `tests/runtime/test_task_state_modules.py`.

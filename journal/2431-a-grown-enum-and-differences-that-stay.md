# An enum may gain members, and six differences that stay

Subject: Code, files and packages

**The problem.** After a script added a member to its enum, the members in its earlier saved results equalled none of the new ones. [1896](1896-differences-that-stay.md) had matched classes by name alone, which changed what a saved object's methods gave.

**Fix.** The reader takes the digest of its own enum as if that had only the saved one's members, in their order. If that is the saved digest, every old member has its value and its methods, so the reader's class serves. Nothing new is stored, so it holds for results that earlier releases saved. A member that has gone or has another value still makes another class.

**Test.** `test_a_saved_result_is_of_the_scripts_enum_that_has_gained_members`.

A model read these again, and built nothing for them. Each keeps its row and its expected failure.

| difference | the idea | why not |
|---|---|---|
| A result holds a stand-in | Let it load, in the client, as the object that it stands for | It would have to name that object. A client that makes one for each request would then start workers for each. To raise instead breaks what the manual allows |
| Equal closures share what a library writes | Put the closure's number in the call, and not in the pickle, so that nodes keep one copy | It is a real fix, and a change to how calls name functions, which stored jobs and adoption rest on. To list `heappush` and its like is a guess by name |
| A late `__del__` | None beyond [526](526-a-late-finaliser.md)'s four | |
| A computed seed of 65 to 128 bits | Raise | The system's own seeds look the same, so every unseeded generator would raise |
| A `partial` with arguments by position; a cache that read a library's option | Find in the source who assigns it, or what the cache reads | Both are new guesses about module state |
| A late import undoes another thread's change | Raise if a place changes while other threads run | The import's own change looks the same, and is right today |

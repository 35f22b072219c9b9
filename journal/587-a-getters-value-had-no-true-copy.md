# A cached getter's value had no true copy

Subject: Module state

**Found by** a model, testing from outside. All five were new since 0.4.0, and showed once the client had called the getter.

| its value | in a task |
|---|---|
| a `numpy.memmap` | writes were lost in silence |
| a `requests.Session` with an attribute of the program's | the attribute was gone |
| a `jinja2.Template` | it could not be loaded, so all the module's tasks failed |
| a model of 300 MB | the launch raised |
| the path of a download | the node had no such file |

**Cause.** A getter's value travelled whenever it could be pickled.

**Fix.** The worker runs the getter, as in 0.4.0, if the value holds a mapped file, an object whose library's `__new__` needs arguments that its pickle lacks, or one whose library's `__getstate__` drops a public attribute that the library never sets. It does so too past 224 MiB for the module, and for a cached path that exists for the client and not for it.

| option | verdict |
|---|---|
| Send no library's object | A frame, a fitted model or a session's header that the client has changed would be lost in silence |
| Load a copy in the client, and compare | The copy's `__setstate__` and `__del__` would act in the client |
| Count any attribute that a pickle drops | Every session drops its pool, and makes it again |

**Cost.** The client's changes to such a value are missed. A getter's value is pickled once more for each state. A path that is only used as a name is computed again on the node.

**What is left.** A value whose load fails in another way, such as Pillow's default font.

**Tests.** "value that" and "value whose", and `test_a_cached_download_is_made_where_it_is_missing`, in `tests/runtime/test_task_state_set_ups.py`.

**The rule for paths was undone, with its test, and that bug is open.** A model showed that a run's folder and a file's name from `sys.argv` were computed anew in each worker, in silence. A missing download at least raises.
It also showed that one mapped file loses the client's changes to all of the value, and that a `requests` response counts as losing an attribute, so its request is repeated. Both are as in 0.4.0, and without those rules its programs go wrong in silence. They are listed.

# A script's `NewType` failed its task

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it. One in an annotation was enough. So was a `ParamSpec`, and from 3.13 a `TypeVar` lost its default.

**Cause.** Their own pickle is a name in `__main__`, which a worker lacks. cloudpickle mends that only for a `TypeVar`, and only its older keywords.

**Fix.** One that cannot be imported is made anew from its parts. It has an id, as a class does, so each process has one.

**Test.** `test_a_scripts_new_types_and_type_variables_travel`.

# Three things of a script's that did not travel rightly

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has the first two.

| what | cause | fix |
|---|---|---|
| On 3.11 a `TypedDict` that derives from another failed in the task | Its only recorded base is `dict`, which its metaclass refuses | That base is left out |
| A `singledispatch` function or method could not be pickled | It caches by weak references | It is made anew, and what was registered is registered again |
| After `default_rng().spawn(2)` every worker drew the same numbers | Relatives share their entropy, which [looked like](375-the-same-random-numbers.md) the program holding its seed | The collector counts the relatives. Two with one spawn key are deliberate copies, and stay so |

**Tests.** `test_a_derived_typed_dict_travels`, `test_a_scripts_single_dispatch_travels_with_what_is_registered`, and `test_workers_draw_different_numbers_unless_the_program_chose_a_seed`.

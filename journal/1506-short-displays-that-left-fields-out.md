# Displays that run no code left fields out

Subject: Looking at values

**Found** by a model that tested da515c39. A snapshot lacked a pydantic model's extra and computed fields. `describe` showed a time with no fraction and no zone.

**Cause.** Both imitate a `repr`, and each imitated only its commonest form.

**Fix.** Such a model is left to the copy, which calls the real one. A time is shown with both.

**Test.** `test_a_snapshot_has_all_of_a_models_fields` and `test_a_described_time_has_its_fraction_and_zone`.

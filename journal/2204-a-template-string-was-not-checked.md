# An import's template string was not checked

Subject: Code, files and packages

**Found by** a model, testing from outside on Python 3.14. A module ran `execute(t"delete from t where a > {n}")` through psycopg 3.3. Each worker's import ran it again, and deleted the client's rows with no error.

**Cause.** The check takes text, bytes or an object with `as_string`. A template is none of those, and what it cannot read it lets pass.

**Fix.** psycopg renders the template, and the check judges that text. Another model found that this fails for a value with only a binary form, so the statement passed again. Its fixed parts are then judged, joined with `%s`. That hides names and pieces of SQL that are filled in, so it comes second.

**Left.** With such a value, a `delete` in a nested template still passes, and a nested `select` is refused.

**Test.** `test_an_imports_template_string_leaves_the_rows`.

# Credentials that stayed valid

Subject: Operating and security

**Found by** a model, testing 0.4.0 from outside.

*`credentials create` kept the old keys.* It refused a folder with a `cluster.json`. With that file removed it said that it had written the credentials, and the leaked `node.pem` still got in. It shared
with `up` a function that makes only what is missing. It now refuses a folder that holds any of the three. Overwriting was rejected: a slip would destroy a live cluster's authority.

*`revoke` of a fingerprint in capitals* said "Revoked" and barred a user of that name. A fingerprint is now put in lower case.

**Tests.** `test_create_never_keeps_old_credentials` and the next, in `tests/cluster/test_access.py`.

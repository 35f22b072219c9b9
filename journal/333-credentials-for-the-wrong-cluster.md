# Credentials for the wrong cluster

Subject: Operating and security

**Found by** a model, testing from outside.

*`up` made a second authority* when `authority.pem` and `operator.pem` had been moved out of the tasks' reach, and the nodes refused all that it issued. It makes one only in a folder with no credential, and otherwise says which file to put back.

*`HOPSTEP_CREDENTIAL` locked a script out of its own embedded node.* That node's cluster file now says that it is embedded, and the variable does not apply to it. The mark is in the file because the script, its session and `hopstep debug` each read it for themselves.

**Tests.** The last two in `tests/cluster/test_access.py`.

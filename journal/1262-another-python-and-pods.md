# Another Python for a client, and nodes as pods

Subject: Operating and security

## `py_executable`

**Problem.** All engineers had to share the nodes' packages.

| option | verdict |
|---|---|
| The node starts that Python directly | A missing file or another release of hopstep looks like a crash, and uses up retries. A check in the node would block its loop. Not built |
| Load the node's hopstep into that Python | A pool's new interpreter would not find it. Not built |
| **The fork server starts as usual, tries the other Python, and replaces itself** | Built. It costs two more starts of Python for each server |

The path is one of the client's variables, which already keep fork servers apart and are stored with saved jobs. So no format changes.
A server that cannot change stays, and its workers call their tasks unfit, as for a package's version. It is then outdated, so an environment that is installed later is found.

With the Python on two of six nodes, 2,850 tasks all gave results, in one run. They included nested ones, some with no retries, and 700 during which one of the two nodes was killed. The path was started eight times in all.

## The StatefulSet

A pod's command cannot know that it runs for the first time. `first-start` in a secret could not be deleted, and a founding job of its own would need the pod's disk.
So `hopstep-0` always has `--found`, and relies on the rule that an empty founder waits for every listed node. That needs pods to start in parallel, and to be in DNS before they are ready.

Reading the credential's loader showed that it would refuse a secret's file, which the group can read. The pod copies it to memory.

The manifest passed `kubernetes-validate --strict` for 1.37. `hadolint` had one warning for the container file: that a `pip install` pins no version. Neither file was run as a container.

# A loopback name opened every interface

Subject: Operating and security

A model reviewer found that [2981](2981-names-and-containers.md)'s rule contradicts the manual's "a node listens on loopback unless you give it another address". A node that was listed by its host name on Debian listened on public interfaces too, and nobody had asked for that.

Now it listens where the name says. If it lists a node that is not on loopback, it could never be reached there, so it refuses to start and names the two options. A lone node starts, and prints the same advice.

Picking the interface that leads to the other nodes was the other option. It is a guess on a machine with several, and clients on that machine would still look the name up as loopback.

The price is one flag on such machines. The manual's systemd unit and the manifests already have it.

**Tests.** `test_a_node_whose_own_name_is_loopback_opens_no_other_interface`, `test_such_a_node_is_refused_if_it_lists_another_machine`.

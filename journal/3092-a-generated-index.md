# A generated index, and the old names

Subject: The code's structure, and its reviews

**Problem.** The journal's front page was a list of 1,166 entries that was kept by hand, with 12,400 words. Every new entry had to edit it, and it did not say which decisions still held.
A model-made review also found that its table of renames was out of date.

| option | verdict |
|---|---|
| Sort the files into folders by kind | Not built. Source comments, tests and the manual name entries by their paths |
| Guess each subject from the title's words | Not built. Many titles name a symptom, and the subjects had already been chosen |
| A file that maps numbers to subjects | Not built. It is the same hand-kept list, and every new entry would edit it |
| **A `Subject:` line in each entry, and a script** | Chosen. A test fails if the index differs from what the entries give |

The subjects are those of the old index, and are model-labelled. Its "Key decisions" were no subject, so those entries were given one, and two subjects are new: records and copies, and actors. They were
01, 02, 03, 130, 120, 200, 128, 129, 32, 09, 15, 800, 830, 855, 895, 686, 1300, 2400, 1303, 1160, 1161, 2660, 2661, 2760, 2904, 2761, 2762, 1170, 1250, 1270, 1271, 2510, 2923, 2511, 2512.
The old index left "(open)" off the titles of 672, 702, 718 and 750. The new one shows each title as it is.

The entries have no line for their status. Judging 1,166 of them would have meant reading each against the code, so the front page names only the current decisions and the replaced designs that are known.

## Old and new names

Entries use the names of their time. These were renamed at some time. Some of the old words, such as *stray*, *heir*, *title*, *seat* and *witness*, have since come back with other meanings.

| in older entries | now |
|---|---|
| haunt | warm node |
| heirloom, heir | returned ref, later owner |
| estate, bequeath, succession | transfer, `transfer_refs`, owner chain |
| a loan's standing, title | `Provenance`, `Original` |
| stray | parentless task |
| urge | `poll_step` |
| spare | preforked worker |
| spared voters | dedicated voters |
| an offer's seat | offer cell |
| a voter's seat, seating | `RaftNode`, `RaftMembership` |
| tempo, habits | arrival rate, blocking history |
| a peer's lag | round trip |
| an object's holds, stranded, spoilt | `ref_count`, ownerless, broken |
| seal (of a saved job's values) | gathering |
| mishap, manner | `AttemptEnd`, `CancelMode` |
| errand | `PeerWait` in the session, callback elsewhere |
| leash, courier | core pin, callback thread |
| witness, rota, desk, post, shelf | detector, schedule, leader, supervisor, subtable |
| a store that is a witness | a sealed store, which has a say |

In the entries, a *twin* is a second copy of a paused task, a *stray* is most often a task whose parent has ended, and a *storm* is a simulation seed with many faults.

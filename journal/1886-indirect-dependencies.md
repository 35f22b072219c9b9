# An indirect dependency had another version

Subject: Module state

**Found by** a model, as what [1554](1554-versions-that-were-not-compared.md) left.

**Cause.** Only the packages that the program names were compared.

**Fix.** The client follows `Requires-Dist`, less those with a marker. At first it left out only extras, and a model that read the fix saw that a package for Windows alone would count. If a node has another major version of any, the package that the program names is refused there. To refuse the dependency's own import would miss a preloaded library, which has made it already. The list is a new part at the bundle's end, so a stored job has none and runs as before.

**Left.** Minor versions, and first numbers from 20 up. certifi, attrs and cryptography raise those as a matter of course, and two installs a month apart would refuse each other.

**Test.** `test_a_far_version_of_a_dependency_is_refused`, whose minor case is expected to fail.

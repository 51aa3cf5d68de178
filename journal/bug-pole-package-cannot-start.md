# The pole's package could not start its agent

**Found by** a reviewer model, which followed the manual: `pip install deploy/pole`, then `polefuse pole`. The agent exited at every
start with `FileNotFoundError` for `planner/networks.safetensors`. Release 0.2.0 shipped like that.

**Cause.** The build hook follows the command's imports, and added data files from a hand-written list that had only the bundles.
The one test compared requirement lists and never built a wheel.

**Fix.** The hook ships every data file that lies beside a shipped module.

**Test.** `tests/pole/test_distribution.py` builds both wheels, installs each into a directory outside the checkout, and runs its
agent until it uploads. It also compares the full wheel's files with the source, and plays a scenario from it. It failed with the
error above. It installs without an index, so it uses the development environment's dependencies; the older test checks that the
pole's requirements are exactly what its modules import.

**Cost.** About 20 s of tests, and `hatchling` as a development dependency.

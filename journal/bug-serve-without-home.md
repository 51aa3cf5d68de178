# A node without a home directory started, but ran no replica

This was a reviewer model's lead. With `NUMBA_CACHE_DIR` set, but neither `HOME`, `CACHE_DIRECTORY` nor an entry for the user, as in some containers, looking up the directory of the host records
raised an exception at each start of a replica.

`serve` now exits at once, and names the variables to set. Running without host records would silently give up the recognition of snapshots. Without `NUMBA_CACHE_DIR`, the command already
ends at its start, with a traceback that names `HOME`. `test_node_without_a_home_directory_is_refused_at_its_start` in `tests/server/test_supervisor.py` shows the first case.

# The kernel cache

A power failure shortly after compilation left empty cache files, and Numba then raised `EOFError` at
every start of a node or pole. A full or read-only cache directory stopped them too.

Catching those exceptions around Numba's cache was the small fix. It would still load a file with a
zeroed block in its machine code, and two processes that add signatures at once can overwrite each
other's index. Syncing each file would not help against a full disk.

The cache now has one checksummed file per kernel and signature, and no index. A damaged file is a
miss, and a failed write is ignored. The name covers the source, the library versions, the processor
and bounds checking, but no path or modification time. We had not planned the resulting gain: a cache
can be copied to servers with the same processor. Three-node groups that received one started in 5 to
10 s, where release 0.1.0 compiled for 87 to 117 s on the same kind of 2-core VM, simulator included.

"""The supervisor, its workers and their event loops.

A node is a supervisor and one worker process per core. Workers talk to each other over TLS and
encrypted datagrams. Each has a low-priority process that copies and scrubs history.

A worker runs all its replicas on one event loop with one timer. It wakes when a frame's uploads are
due, when a peer's datagrams arrive and when a vote is on disk. The poles' socket never wakes it.
Instead, compiled loops read, authenticate and log all waiting uploads at once, and seal and send
grants in the same way. They call the OpenSSL library that Python links; with an interpreter that
hides it, they call the slower `cryptography` package. Votes are written asynchronously, and threads
do the other disk work, so a slow disk does not stop the loop. Every frame leaves a trace of its
stages.

The phases of sectors are multiples of 20 ms. Sectors that one worker may have to fuse get different
phases, and its other sectors share them unless they have over 150 poles.
"""

# A frozen data volume blocks the whole worker

**Found by** a tester model, on real processes.

**Symptom.** During `fsfreeze`, as for a volume snapshot, the node answered no status, health check or read.

**Cause.** The event loop called `io_submit`, which waits for the thaw in spite of `RWF_NOWAIT`.

**Fix.** A thread makes that call, without the GIL. The completion still reaches the loop through its eventfd. The tester's script now sees a stalled disk, and its reads succeed.

**Cost.** One thread per replica, and one wake-up per vote. On a busy machine, a write took 654 to 740 us of CPU time instead of 640 to 717. In two runs each of 8 intersections,
the median latency was 42.3 ms twice, against 42.0 and 48.1. A saturated worker, where the thread waits for the GIL, was not measured.

**Not checked.** A frozen cache directory. The loop stores the host record through a memory mapping, which could block too.

**Test.** `test_frozen_file_system_blocks_no_read`.

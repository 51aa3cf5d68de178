# Compilation time

A first `make run` took six minutes, and a server's first start five, with one log line.

## Where the time went

A node's kernels took 417 CPU-seconds in one process, measured by timing Numba's passes exclusively.

| Step | Seconds |
|---|--:|
| LLVM module passes | 115 |
| Machine code generation | 104 |
| Lowering to LLVM IR, in Python | 65 |
| Type inference | 33 |
| LLVM function passes | 27 |
| Printing and parsing the IR | 19 |
| Garbage collection, spread over the other rows | 22 |

One kernel, `calibrate_frame`, took 215 s. Every internal kernel is inlined, so it became one huge
function, on which LLVM's time grows faster than linearly. My first guess, Numba's own overloads of
NumPy functions, was wrong: about 2,000 requests for those took only 18 s.

## Changes

| Change | Own gain |
|---|---|
| An internal kernel gets no module passes and no machine code. Only its caller's are ever run. | 66 s: 34 of module passes, 32 of code generation |
| Higher thresholds for the garbage collector while compiling | 13 s |
| No pass manager for a mere declaration | Not measured alone |
| Groups of kernels compile in child processes, one per core, the longest first | On two cores, everything else hides behind fusion |
| A lock per cache entry | Nodes and test workers that start together compile a kernel once |
| A load parses a kernel's bitcode only if another kernel is compiled against it | 1.3 s of each start, by the profile |

The frame path's speed did not change measurably. In two runs of `benchmarks/sector_stages.py` with the
cores swapped, fusion took 4.60 and 4.32 ms before, and 5.01 and 3.91 ms after. The interpreted stages
moved by the same factors, because the machine was busy.

The simulator already forked five compiling processes at once. On two cores that gave the longest group
a third of a core at first, and a warm start paid for five forks. A start now first tries its warm-up
with compilation forbidden, and starts the jobs only at a miss. The jobs are new interpreters, not forks,
because a fork that outlived its node would keep the node's ports and the lock on its data directory.

## Result

With calibration's searches moved out of its kernel, `make run` from a fresh clone with empty caches took 4 min 15 s on two cores
of a busy machine: 57 s to install, about 160 s to compile, and 35 s to run. The aim of three minutes is missed.

On Python 3.14 and 3.15 a starred tuple in a `for` statement builds a list, which an internal kernel cannot allocate. conda's
interpreters also lack `os.memfd_create`, so the node calls the C library's.

## A second look

All kernels of a run take 280 CPU-seconds, half of them fusion's, so the two cores are already balanced and splitting fusion gains
nothing there. The profile is flat: lowering 51 s, module passes 44, type inference 39, code generation 36, function passes 25, and
printing IR 17. I guessed that functions are often compiled again for literal arguments, but such repeats take 16 s. No kernel takes over 6 s by itself.
Only less compiled code, or a shorter installation, can reach the aim. `make run` therefore installs without byte-compiling, since it imports few of the modules.
That gained little: with two more dependencies and more kernels, a fresh clone on a busy machine again took 4 min 15 s, of which 52 s were the installation and 168 s the compilation.

## A third look

On two cores of an idle AMD EPYC VM, `make run` took 211, 232 and 224 s. The first run needed 5 s for the virtual environment, 29 s for pip, 5 s for imports,
about 112 s for the jobs, **28 s on one core for the kernels that no job reached**, and 32 s to play the scenario. Those kernels had accumulated in coverage, the planner's feedback and takeovers.

| Change | Own gain | Kept |
|---|---|---|
| The node's whole warm-up is a job too, and runs beside the pole's. Calibration has a job of its own, so that fusion ends earlier, and jobs run in their listed order. | The serial part falls from 28 s to 2 s, which should save half of the difference. It cannot grow again. | Yes |
| No garbage collection in the jobs | 8% of the planner's job in simultaneous runs. Whole runs took 197, 280 and 237 s, the last two with steal, and the third was invalid. | No: fusion's job grew from 830 to 1,630 MB, and `serve --prepare` runs beside a node. |
| No machine code or C wrappers for Numba's own helper functions, patched in the job only | None: 49.4 against 47.2 CPU-seconds | No |
| Huge pages and a larger top pad for `malloc` | None: 47.6 against 47.2 | No |

What remains is CPU time. Numba's lowering and LLVM take two thirds of it, in about 1,000 functions, and both cores are busy throughout.

The final source was timed only on a busy VM, so the gain of a whole run is unmeasured. `make run` took 293 and 286 s there, and the second run was invalid.
`make test` took 14 min 33 s: 82 s to install, 234 s to compile, 249 s for the unit tests and 307 s for those with a cluster, of which one failed after a timeout of 60 s.

## Restarts

Importing and loading the kernels took 3.5 s on a busy machine, and now takes 2.1.

| Change | Own gain |
|---|---|
| The benchmark had run without cached bytecode, which no installed node does | About 0.5 s |
| Hashing the sources compared `Path` objects 180,000 times, and read each file once per importer | About 0.3 s |
| No garbage collection during imports | About 0.3 s |
| A load no longer fills the compiler's registries | About 0.25 s and 8 MB. Numba still imports `scipy.linalg`, for 0.2 s, when it restores a kernel's environment |

A node is then ready 2.6 to 3.1 s after its process starts, with three nodes sharing one core.

## Rejected

- **Shipping the kernels' signatures,** so that each could be compiled alone. The list would go stale
  with each change of a record's layout. The warm-up stays the only definition of what is needed.
- **Patching Numba's code generator for the whole process.** It would also change the compilation of a
  user's encoder. `pipeline_class` confines the change to our kernels.

## Measurements at 8e5d2e8b or earlier, from the manual

### Pole agent

`pip install deploy/pole` takes 355 MB of disk. The agent's first start compiles for about 45 s on one core.

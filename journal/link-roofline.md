# CPU time between the pole and the register

All times are per sector-frame (25 results), summed over three replicas. The host was shared: the same
code varied by a factor of two within minutes, so call counts are more reliable than times here.

## Roofline

Library and system calls with cold caches, from `benchmarks/wire_primitives.py`, for `compact`:

| Work | Count | µs each | ms |
|---|---|---|---|
| Receive an upload | 105 | 3.0 | 0.3 |
| Decrypt it | 105 | 3.6 | 0.4 |
| Encrypt a grant | 100 | 1.6 | 0.2 |
| Send it | 100 | 6.7 | 0.7 |
| Sum | | | 1.6 |

The first version took 18 ms for these stages and their dispatch in real processes. We had estimated
5 µs of Python per datagram and measured 11 in a virtual run and 24 in a real one: each wake-up starts
with cold caches, and there were 78 a frame.

## Changes

From `benchmarks/sector_stages.py`, which has no sockets. Fusion's time in the same run indicates the
host's speed; fusion itself also changed between the last two columns.

| ms (calls) | Start | A | B, C | D, E, F |
|---|---|---|---|---|
| Authenticate datagrams | 1.45 (28) | 1.60 (18) | 1.54 (4.4) | 1.01 (4.4) |
| Add relayed uploads | 0.21 (12) | 0.19 (7.9) | 0.17 (2.2) | 0.02 (2.4) |
| Parse bodies | 0.37 | 0.36 | 0.38 | 0.14 |
| Seal and queue grants | 1.38 | 1.79 | 0.67 | 0.47 |
| Follow outcomes | 0.65 | 0.66 | 0.51 | 0.29 |
| Build the proposal | 0.66 | 0.83 | 1.02 | 0.99 |
| Close rule | 0.33 (13) | 0.14 (3) | 0.08 (1.1) | 0.08 (1.1) |
| Dispatch | 1.63 (64) | 1.58 (70) | 1.34 (48) | 0.81 (25) |
| Sum | 6.7 | 7.2 | 5.7 | 3.8 |
| Fusion, for reference | 4.9 | 5.8 | 6.1 | 4.2 |

With `dense` the sum went from 12.7 to 4.9 ms.

- **A. Batches every 20 ms**, in place of work at every 4 ms poll and a relay every 7 ms. Only the close
  rule gained measurably.
- **B. The plan names the first batch**, from when recent frames closed. Relay messages fell from 7.9 to
  2.2. In real processes a standby still ran a second batch whenever the decision took over 20 ms, so
  further batches now run only on the owner's request.
- **C. The proposer seals each grant once, into the plan,** and its second copy shares a datagram with
  the next frame's grant. Sealing fell to a third, and sends from 300 to about 105 (2.8 to 1.1 ms in real
  processes). Two copies lose 1.3% of grants on the default radio.
- **D. Replicas relay an opaque log** that one kernel reassembles: the second and third rows.
- **E. An outcome is decoded once per replica,** for both evidence ages and rendering: the fifth row.
- **F. Datagrams enter in one call** with kernel timestamps: dispatch. Grants also omit unused rates,
  which saves 128 bytes a pole when no token is named.

## What did not help, or was not built

- Transparent huge pages for the heap seemed to halve the time in the first pair of runs. In three
  simultaneous pairs they gave 15.3 to 15.6 ms against 11.1 to 14.6 without: the first pair was noise.
- Relaying ciphertext, for the owner to decrypt in one warm loop, would forward unauthenticated traffic
  between nodes.

## Second round

Real processes still spent about 7 ms here, sockets and stage timers included, and on small VMs grants
outnumbered uploads. The aim was 1.9 ms. Counts come from a virtual run of 20 s. The planner halved the
tokens and hints of `dense` in the same period, which explains most of its bytes.

| Per sector-frame | `compact` before | after | `dense` before | after |
|---|---|---|---|---|
| Grant datagrams | 99.5 | 23.9 | 122.6 | 100.0 |
| Hellos, and as many replies | 4.5 | 1.8 | 4.6 | 1.8 |
| Relay messages | 2.3 | 1.25 | 2.5 | 1.25 |
| Replicated plan, kB | 12.4 | 1.3 | 52.4 | 19.5 |
| Grants that never arrive in time | 1.13% | 0.43% | 1.22% | 0.93% |

Times are from single runs of `benchmarks/server_stages.py` with 100 intersections and `compact`.

| ms | Start | G, H | I, J, K | L |
|---|---|---|---|---|
| Receive datagrams | 1.03 | 0.72 | 0.54 | 0.51 |
| Authenticate uploads | 1.73 | 1.13 | 0.93 | 0.77 |
| Hellos | in the row above | 0.40 | 0.14 | 0.18 |
| Seal and send | 1.51 | 0.89 | 0.66 | 0.65 |
| Build, apply and restore plans | not separated | 0.92 | 0.60 | 0.54 |
| Batches, relay and dispatch | not separated | 0.86 | 0.48 | 0.43 |
| Parse uploads | not separated | 0.31 | 0.32 | 0.36 |
| Sum | about 7 | 5.2 | 3.7 | 3.4 |
| Sum with `dense` | | 8.1 | 7.2 | 5.1 |

- **G. [Window grants](#window-grants)** of four frames, and a plan that holds them unsealed: the fourth
  row.
- **H. `recvmmsg` and AES-CCM:** the first two rows. With cold caches, 33 datagrams take 163 µs instead of
  255, of which the system call is 92. An earlier trial of `recvmmsg` had gained only 14%.
- **I. [Two receivers](#two-receivers).**
- **J. No hello on a path that uploads keep open:** the third row.
- **K. Windows of five frames, encoded and decoded only when they change:** the fourth and fifth rows.
- **L. Grants in columns, and uploads grouped by frame,** so that no object is kept per grant or datagram.
  With `dense`, building, applying and restoring plans fell from 1.86 to 0.85 ms.

The aim is missed. System calls and ciphers take about 1.2 ms in real processes, and the timers about 0.2.
The rest is Python on cold caches, at about 7 µs per upload and 0.3 ms per replica.

### Window grants

We had rejected grants for several frames because P4 rested on one register per frame. Three designs
keep it provable:

| Design | Problem |
|---|---|
| Overlapping windows, which also protect against loss | Two registers grant one pole-frame, and differ after a reboot |
| Disjoint windows, in a mode that the epoch fixes | A congested link or an overload needs per-frame plans within an epoch |
| Disjoint windows of a fixed share, with frame grants for what they leave (chosen) | A proposer that lacks a decision leaves a fifth of the poles without frame grants, for one frame |

A second copy would double the datagrams, or the lead if it travelled with the next window. Instead, one
bit of the upload header reports a missing window, which costs about three datagrams a frame. Five frames
is the longest window that serves a rebooted pole within 2 s on a lossless link. On the default radio,
200 reboots took 1.0 s at the median, 1.7 at the 95th percentile and 2.15 at worst, against 0.7, 1.4 and
2.6 before. Disabling windows raised the whole server's time by 17%, 5% and 0% in three alternating
pairs of runs, which mostly shows the host's noise.

### Two receivers

A relay costs a batch, a TLS message and a wake-up, whatever its size. In four simultaneous pairs of
runs, two receivers changed the server's time by −6.7%, −2.4%, −6.6% and +0.5% against three. A failover
then costs 0.3 to 0.4 points for a second instead of 0.1, with about as few abstains.

### Alternating frame grants

With `dense`, a datagram holds a frame's grant and a copy of the previous one. Sending it every other
frame halves 100 packets and 2.2 ms, but loses ten times as many grants. With a dead node and 15% loss,
one seed gave mAP 94.2 at 0.5 m instead of 95.1, and one abstain in 20,000 results instead of none.
We tried it for survivors of a failure whose timers ran late. It never triggered on small VMs, where
survivors at 66 to 71% CPU missed no deadline, so it was removed with its gain unmeasured.

### Options that gained too little

| Option | Result |
|---|---|
| Calling OpenSSL's EVP functions from a kernel | 31 uploads in 53 µs instead of 99, cold. That is 0.15 ms a frame, for raw pointers and a dependency on how Python was linked. |
| Parsing headers and checking replays in kernels | Not built. Two more cold kernel calls per batch would take back much of an estimated 0.5 ms. |
| Decoding index sets without branches | Kept, without a measurable gain. The whole parse takes 40 µs warm, and five times that cold |
| One kernel for the pole's packing and encoding | 0.3 of 10 ms per 100 poles, for 4.7 s more compilation |

### Bugs

- On small VMs, one stalled frame excluded both standbys as receivers for 2 s, and a failover in that
  time published three frames without tokens. Exclusion now takes two frames, and lateness alone never
  leaves a single receiver.
- Skipping hellos was first timed from the last one sent. A dead replica then took every hello, and no
  pole got a clock sample. It is now timed from the last reply.
- With two slow server clocks, an intersection had no result for 78 frames. We attribute that to the
  rarer clock samples, so a grant at an implausible time now causes one.
- Only the replica that receives a rebooted pole's hello knows its address, and it was often not the one
  to send the window. All replicas now send a boot's first grants.

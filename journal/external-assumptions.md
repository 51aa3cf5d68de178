# Assumptions about the kernel and the standards

## Problem

The tests run against one kernel and healthy local servers, so they pass even where the code relies
on behaviour that no document promises. Each assumption was compared with a source.

| Subject | Read | Independent check |
|---|---|---|
| Disk | fsync(2), open(2), the PostgreSQL wiki's "Fsync Errors" | The [audit](audit.md)'s power losses |
| Sockets | socket(7), udp(7), recvmmsg(2) | Buffers filled over loopback; a host with two addresses |
| AES-GCM | NIST SP 800-38D, sections 8 and 9.1 and appendices B to D | PyCryptodome opened 1,161 grants and 1,161 hellos |
| AES-CCM | NIST SP 800-38C, sections 5.2 to 6 and appendices A to C.3; RFC 3610, sections 2.1 to 2.5 | Example C.3, which has our nonce and tag lengths; PyCryptodome opened an upload of every length |
| Server-Sent Events | The HTML standard, section 9.2 | Chromium's `EventSource`, and npm's `eventsource` |
| SNMP | RFC 1157, sections 4 to 4.1.2 and 4.1.5; the NTCIP 1202 v03 MIB | Net-SNMP |
| MQTT | OASIS MQTT 3.1.1, sections 3.1.2.5 to 3.3 and 4.6 to 4.8 | Mosquitto 2.0 |
| SDSM | The README of CARMA Streets' sensor data sharing service | USDOT's JSON schema |

The standards were read as copies in public repositories, not from their publishers. SAE J3224 was not
read, and Apple's fsync(2) only as a quotation. The sources of aiomqtt, aiohttp, pysnmp and cryptography
were read too.

A first pass had only quotations of the standards. It missed the last seven mismatches below.

## Mismatches

| Assumption | What holds | Change |
|---|---|---|
| An MQTT will precedes the next session | After a half-open connection it follows it. With Mosquitto, the retained state of a running bridge became `offline` and stayed so. | One client ID per process. Each session resets the statuses before `online`. |
| A retained message stays | A broker may discard one of QoS 0 (MQTT-3.3.1-7). | QoS 1 for states and the will |
| One SNMP request can set every group | Agents need accept only 484 bytes; 64 groups took 1,530. | 16 groups per request |
| A 0.4 s heartbeat suits a 1 s backup timer | With one lost write, the gap could reach 1.0 s. | 0.3 s |
| The backup timer belongs to the adapter | All remote commands share it, so the heartbeat keeps other writers' commands from expiring. | Documented |
| A synced file survives in a new directory | The directory's own entry needs a sync. The data, site and node directories had none. | `durability.create_directory` |
| A record that reads back is stored | After a failed fsync, a second one can succeed without writing it. History repair skipped such records. | A failed segment is written again |
| fsync flushes the drive | Not on macOS | `F_FULLFSYNC`; not run on macOS |
| Socket buffer use is proportional to bytes | Loopback charged 832, 1,280 and 2,304 bytes for payloads of 40, 300 and 700–1,172 bytes. A 425,984-byte buffer held 512 small datagrams. | The poll interval also depends on the pole count |
| Ending an event stream ends the request | Clients reconnect until they get status 204. | 204 once `Last-Event-ID` reaches `until` |
| An event has one `data` line and no type | Lines are joined, and `message` is the default type. | The client accepts both |
| A silent event stream stays open | Proxies and our own client time out. The HTML standard suggests comments. | A waiting replay sends one every second |
| A lost broker connection shows at once | aiomqtt reports it to the next publish, or to a reader of `messages`. On an empty road the bridge stayed `offline`, and then lost the next vehicle's first second. | It first read `messages`; now the repeated `online` finds the loss |
| A password alone authenticates to a broker | MQTT 3.1.1 sends one only with a user name | Refused |
| A controller skips a detector group that it lacks | Net-SNMP refuses the whole request, and gives the binding's index | The log names the group |
| The kernel grants a 2 MiB send buffer | `wmem_max` caps it, as `rmem_max` does the receive buffer | The runbook raises both |
| Key rotation makes an 8-byte GCM tag compliant | See below | AES-CCM |
| One client ID per process orders every will | Not a previous process's. Killing an old bridge after its successor had started left the successor `offline` for good. | `online` is repeated every 0.5 s. A client ID derived from the topic prefix would not fix the next row. |
| A dead bridge is `offline` | A failed broker may defer a will (section 3.1.2.5), and Mosquitto loses it. After both were killed, the restarted broker served `online` and `result`, which read as an empty road. | Consumers time out the repeated `online` |
| An acknowledged message was published | A broker may acknowledge one that it does not authorize (MQTT-3.3.5-2). | Documented |
| A controller reports a wrong community | It discards the request, so the adapter logs a timeout. | Documented |
| Any standard client can follow a stream | A browser's `EventSource` cannot send the token. It got no event, and 30 in 3 s with the header injected. The standard also ends reconnection at any status but 200, such as a starting node's 503. | Documented; a token in the URL would reach proxies' logs |
| AES-CCM needs no limit on failed tags | SP 800-38C recommends one at 64 bits too, and SP 800-38D recommends monitoring. | An alert; see below |
| A UDP reply leaves from the address that was asked | On a host with two addresses, the wildcard socket replied from the other one. | The runbook prescribes `--listen` there |

## The 8-byte upload tag

Appendix C of SP 800-38D allows 2³² decryptions per key with 64-bit tags and packets of up to 2¹⁵
bytes. Our figure was right, but the limit has to be enforced, and a key lifetime of 410 s only made
it impractical to reach. The table was read in one project's quotation. The Internet-Draft on GCM-SST
adds that NIST plans to drop GCM tags under 96 bits, and that CCM with short tags has nearly ideal
forgery probabilities. We also verified the short tag with two encryptions and a comparison of our own.

| µs to open a datagram, warm, over 100 keys | 60 bytes | 300 | 1,100 |
|---|--:|--:|--:|
| GCM, 8-byte tag, two encryptions | 2.0 | 2.3 | 3.4 |
| CCM, 8-byte tag, one library call (chosen) | 1.1 | 1.2 | 2.0 |
| GCM, 16-byte tag, which costs 8 more bytes of budget | 0.7 | 0.8 | 0.8 |

SP 800-38C permits a 64-bit tag without further analysis, and each guess passes with a probability of
at most 2⁻⁶⁴. No count of failures retires a key, because anyone could then disconnect a pole. An alert
fires at 100 failures a second in a sector. Below that, ten years of guesses are 2³⁵, a risk of 2⁻²⁹
that one upload is forged.

## Confirmed

- fdatasync covers an append's change of size. After a failed sync, the vote log refuses votes
  until a checkpoint in a new file is durable.
- An `O_DSYNC` write equals a write followed by fdatasync, so it covers a vote file that grows. A new
  file's directory entry is synced before the first vote in it is answered.
- Nonces are 96 bits and do not repeat under one key. Keys depend on a random boot ID or incarnation.
  A pole claims each frame once, also when window grants overlap, and an upload's nonce holds the frame
  and the ordinal. Equal hello nonces imply equal datagrams. The downlink counts its datagrams.
- Both GCM nonces are deterministic and 96 bits long, so the limit of 2³² messages per key does not apply.
  Two 63-bit boot IDs of a pole, or two incarnations during one boot, are equal with less than the
  required probability of 2⁻³² for up to 65,536 starts.
- The client ID has 22 letters and digits, which every MQTT broker must accept.
- A standard client got all 70 events of a replay, reconnected once, and stopped at status 204.
- recvmmsg(2) overwrites the name and control lengths of each header. Reusing the headers is safe only
  because one socket's datagrams all have the same lengths. Its timeout, which does not work as
  intended, is not used.
- The NTCIP OIDs, the INTEGER type and the bit order match the MIB.
- SDSM offsets are north-east-down and confidences are 95% intervals, as in CARMA Streets.

## Open

- No manual page promises that a torn write spares the earlier bytes of its disk block. The vote log
  [no longer assumes it](bug-torn-write-destroys-votes.md).
- Resuming one memory snapshot of a running pole twice would repeat nonces.
- Pole key files, fitted bundles and exports are not synced. Each can be produced again.
- The runbook's root steps ran in four Debian 12 chroots with a network namespace each. Debian lacked
  `python3-venv`, and the steps asked for the whole site directory, with `admin/`, on every server.
  The unit passes `systemd-analyze verify`, and its command ran as its user, but not under systemd.
  `sysctl --system` was not applied, since it would have changed the host.

"""Datagram formats and encryption.

Poles and a sector's three replicas exchange UDP datagrams of at most 1,200 wire bytes. Wire bytes
include the IP and UDP headers. The sizes on this page are those of IPv4, and IPv6 adds 20 bytes. A
pole with an IPv6 route counts them and says so in its hellos, and plans then allow for them. The
hellos' own reservation includes them unless every replica's host is an IPv4 address. A replica
listens on its node's `port` plus the sector ID.

Datagram:
- Hello. Direction: up. Wire bytes: 65. Announces a boot, opens the NAT path, asks for the time.
- Hello reply. Direction: down. Wire bytes: about 280. Time, bundles, replicas, pose, phase.
- Fragment. Direction: up. Wire bytes: 46 to 65. Part of a declaration of fields of view, in place
  of a hello.
- Grant. Direction: down. Wire bytes: about 140 + 3 per named token + 0.5 per tracked token. What
  one boot of one pole may send, in one frame or in each of a window's.
- Upload. Direction: up. Wire bytes: 41 to 49 + tokens + summary. Tokens.

Upload
------

Field:
- Type. Size: 1 bit. 1. Other datagram types and versions start with 0.
- Frame. Size: 4 bits. The low bits. The nonce holds the whole number.
- Pole row. Size: 11 bits. From the grant. A sector has at most 2,048 poles.
- Needs grant. Size: 1 bit. Set in a grant's last frame, or a window's last two, if the pole holds
  no later one.
- Last. Size: 1 bit. Set on the last data datagram.
- Ordinal. Size: 6 bits. 0 to 59: data; 60: the repeat of datagram 0.
- Truncated. Size: 1 bit. The pole knows that its uploads lack objects: it had more than tokens,
  they fitted no grant, or a sensor cannot see.
- View. Size: 7 bits. 0 to 120: the age of this datagram's tokens in steps of 5 ms. 121: one of
  several sensors cannot see. From 122: why there is no view, from "no new image" to the causes of
  blindness.
- Token count. Size: 1 byte. Encrypted, like the next three fields.
- Index set. Size: 0 to 8 bytes. Its rank among the subsets of 64 of that size.
- Tokens. Size: their rates. By ascending index. The grant fixes each rate, which is at most 1,134
  bytes.
- Summary. Size: 0 to 16 bytes. In datagram 0, for the planner. An upload that only continues an
  image has none.
- Tag. Size: 8 bytes. 10 after many forgeries, which the pole pays from its grant.

Each data datagram decodes alone. A granted pole with nothing to report sends an empty one, which
counts as evidence that its intersection is observed. The upload of a pole that cannot see, or that
fusion has excluded, does not. An upload that says "no new image" keeps an earlier image valid as
evidence until that image is 900 ms old.

Images of different ages go into separate datagrams, whose headers count against the same grant. The
summary reports a candidate as present until its own sensor's next image. A candidate that two
cameras or two radars of the pole report in one frame is sent from one of them only: the one with a
score of 0.5 or more, else the one with the newer image. The other counts as unsent. A lower score
is also withheld while another sensor's newest image has the candidate with 0.5 or more. While one
of several sensors cannot see, every tenth upload ends with an empty datagram with view 121, which
replaces the tokens if the grant holds only one datagram. The replica believes it for 50 uploads, or
until one is not truncated. A new owner keeps each pole's impairment until that pole has uploaded.
Reports may be lost, so the truncated uploads around one, or after an inherited impairment, count
towards the 1 s of a fault after which the replica awaits the confirmation of the sensor's objects.

The pole enforces the byte limit, the named rates and the wildcard count when it packs an upload,
and the replica enforces them again. A grant names a boot ID, and a boot accepts each frame once, so
neither a reboot nor a replay spends it twice. A grant also names the bundle that encodes its
tokens, which is the one that the pole's newest hello announced. A pole with a new key starts a new
boot, and replicas accept the previous boot's uploads until its grants have expired. If a pole's
previous boot sends a hello after its new one, two agents share the key, and the pole is ignored for
15 s.

Hellos
------

A pole may send one hello in each frame with `(frame + pole) % hello_period == 0`, to its replicas
in rotation. Every plan reserves those bytes, also for removed poles, which may still be running.
`polefuse init` sets `hello_period` between 5 and 50 so that hellos take at most 2.5% of the budget
where possible. It stays fixed when the budget changes, because a rebooted pole knows only its key
file.

If a lower budget calls for at least twice that period, `marginal` uses the slots for uploads. Such
a frame grant includes the bytes of the hello, and the pole sends only one of the two. It keeps
every second, fourth or eighth slot for hellos. Near the budget that hellos alone would fill, a
sector is still less accurate than one that started with it.

`hello_period`:
- 5. After a boot: First hello within 1.1 s. While granted or answered: One slot every 2 s.
- 10 to 50. After a boot: Silent for 3.1 s, then every slot. While granted or answered: Every slot.

A pole skips a hello to a replica to which it has just uploaded, unless its last reply is 6 s old or
a grant has arrived at an implausible time.

A pole takes its replicas and its preferred bundle from the reply with the highest site revision. A
restore can lower that revision. The pole follows if, in answer to new hellos, one replica states a
lower revision than it did before, or all replicas state a lower one.

A pole without a current grant states how many frames ago its newest one was, up to 19 days.
Replicas ignore that field.

Clocks
------

A pole follows its system clock while hello round trips confirm it to within half a round trip.
Otherwise it follows the round trips, on its monotonic clock. It uploads nothing until the first
reply, so a wrong clock cannot put a view into another frame.

Until that reply, hellos are timed by the pole's own clock. With a wrong clock they name a reserved
frame but occupy the link during another. A pole can also name a frame twice if it reboots with a
clock that is more than 3 s slow or, at `hello_period = 5`, with any slow clock just after it lost
contact.

Keys and nonces
---------------

Every datagram is sealed under a 128-bit key that is derived from the pole's key with HMAC-SHA-256.
Boot IDs and incarnations are random 63-bit numbers, drawn at each start of a pole and of a replica.
Nothing has to be stored to keep nonces unique.

Datagram:
- Hello. Key depends on: boot ID. Nonce: frame, three reserved bytes, destination node, flags; equal
  nonces give equal datagrams. Cipher and tag: AES-GCM, 13 bytes.
- Upload. Key depends on: boot ID. Nonce: frame, header. Cipher and tag: AES-CCM, 8 or 10 bytes;
  then AES-CTR under a second key, with the tag in its nonce.
- Fragment. Key depends on: the pole's key itself. Nonce: none; the tag covers the boot ID, and the
  content is not encrypted. Cipher and tag: HMAC-SHA-256, 10 bytes.
- Grant, hello reply. Key depends on: boot ID, the sending replica's incarnation. Nonce: a counter.
  Cipher and tag: AES-GCM, 16 bytes.

The second pass makes an upload's keystream depend on its content, so a pole that resumes a memory
snapshot repeats none. Nodes also accept protocol 3, whose uploads have neither the second pass nor
the long tag, and whose hints lack the centre. A boot ID shows the version.

A replica counts wrong 8-byte tags from its start. From 2²⁰, it asks for 10-byte tags, in every
hello reply and in an announcement each second. From 2²², it verifies only those. Ten years of
guesses at full speed, with up to 400 restarts of each replica, therefore forge an upload with a
probability below 2⁻²⁹. A pole that reboots meanwhile loses its uploads to that replica until they
exchange a hello.

An upload's associated data is its destination node, so no other replica accepts a copy. A replica
sends a pole's grants to up to four addresses from which it has had authentic, current datagrams. An
address expires after eight new datagrams from others without any from itself, so a copy that
overtakes its original displaces no established address.
"""

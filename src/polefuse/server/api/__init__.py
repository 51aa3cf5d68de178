"""The HTTP API of a worker.

Streams
-------

A replay starts after the frame in the `Last-Event-ID` header, skips no saved frame, and continues
with new frames; `?until=FRAME` ends it. It waits for a slow reader and for undecided frames, so it
has no deadline. An ID from before the site began replays from the oldest unexpired frame, and one
that has reached `until` gets status 204. The replay of a removed intersection ends after its last
result; a replica that has not reached the removal waits, and so does an isolated one that lacks
requested frames. Standard clients send `Last-Event-ID` whenever they reconnect, which turns a live
stream into a replay: remove the header, or check `capture_time_ms`. A waiting replay sends a
comment line every second, with the newest decided frame that it has passed, such as `:
17993760123`. While that number stands still, the replica makes no progress, so try another. For
lost frames, it sends one `gap` event, whose ID is the last of them.

The frames of an empty sector have no events and no lines. Their stored outcomes have no rows.

A replay or `history` response that cannot continue is cut off without its final chunk, or over
HTTP/1.0 with a TCP reset. HTTP clients report both as an error. Continue from another replica.
Frames from before an intersection was added have no line.

One stream for many intersections
---------------------------------

Add `?intersections=3,4,9` to select any intersections of the sector's shard; another ID gets status
404. A removed intersection is left out, unless no other is listed. A limited token gets only its
own intersections, and status 403 if it lists another or has none in the sector.

This stream is always live, so it ignores `Last-Event-ID`. A `gap` event applies to all its
intersections. Fill a gap from `history`.

Priorities
----------

On each replica, the first four live streams of an intersection are protected, and so are the first
four streams that carry it together with other intersections. They get each result as soon as it is
saved, whatever the load. Later streams are surplus, and the oldest one becomes protected when a
protected one closes. A stream whose host has acknowledged nothing for 1 s, as after a change of its
address, yields its protection until the host answers again. A slow reader does not. Keep an
intersection's critical subscribers within these numbers, and serve large audiences through the MQTT
adapter.

Surplus streams, rereads, replays and `history` share the CPU time that frames leave, and at least
5% of a core unless the worker is overloaded. They do not make a protected stream late or a result
less accurate. Surplus streams are served oldest first, so on a busy worker the newest ones skip
frames or stay silent.

New connections have a larger allowance, but a TLS handshake takes up to 4 ms of CPU time if the
system's OpenSSL configuration prefers the curve P-384. Reuse connections, because after a node
returns a new one can wait for seconds behind the reconnecting subscribers.

Limits
------

Of each worker:
- Connections that have shown no valid token. Limit: 2,048. Beyond it: The oldest is closed.
- Connections that have shown one. Limit: 10,000. Beyond it: The longest idle is closed. If all
  carry a stream or a request, a subscriber gets status 503; an administrator is served.
- Idle time of a connection. Limit: 300 s. Beyond it: It is closed.
- Request line, or one header. Limit: 8,190 bytes. Beyond it: Status 400.
- Request with its body, without an admin token. Limit: 32 KiB. Beyond it: The rest is not read, and
  the connection is closed.
- Body with an admin token. Limit: 64 MiB. Beyond it: Status 413.

The first two limits are at most 1/8 and 5/8 of the process's descriptor limit, so storage and peers
keep a quarter. Requests without an admin token are parsed in turn, 1 KiB at a time, between frames.
A TLS connection takes up to 0.6 MiB of memory. Streams that end together, as after a revocation,
are closed at 1,600 per second.
"""

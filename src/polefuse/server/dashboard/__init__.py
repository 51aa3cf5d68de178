"""The browser dashboard: static files and the routes that serve them.

Limits
------

- The nodes keep the poles of the last three site revisions. An older frame shows today's poles, and
  says so.
- Only Chromium is tested. The tests do not cover importing `ca.pem` into a browser.
- Each open tab polls every node's whole status each second, or every 2 s above 1,000 intersections.
- A browser allows six connections to a node, so three windows of one address stream results, and
  further ones poll for them five times a second until one of the three is closed or hidden.
- A proxy to a single node is not enough, because the other nodes then appear unreachable.
- A Content-Security-Policy cannot name an IPv6 address or a host with an underscore. With such a
  node, only the `Connection-Allowlist` header keeps the page from other hosts, and a browser that
  does not know it ignores it.
"""

# Released clients reject the topology after a pole is added

**Found by** a tester model, on real processes.

**Symptom.** After the first `site add-intersections`, `subscribe NAME`, `get NAME`, `trace` and `mqtt` of 0.2.0 exited with "Object contains unknown field `key_salt`". It was a regression of f5e9d19.

**Cause.** `/v1/site` published the site's `Pole` records, in which released clients reject unknown fields.

**Fix.** `build_topology` omits the salt, which no subscriber needs.

**Cost.** None.

**Test.** `tests/client/test_released_clients.py`. It also pins the fields of every strict struct in the answers outside `/v1/admin`.

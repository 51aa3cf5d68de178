# numeric-name-reads-other-intersection

**Found by** a tester model: with intersection 1 named "2", `polefuse get 2` printed intersection 2. A limited
token could not use names at all, and `trace` took none.

**Cause.** Any number was taken for an ID without looking at the names, which only `/v1/site` had.

**Fix.** The reading commands use the rule of the site commands: a text that matches two intersections is
refused, and `id:N` selects the ID. The 403 that a limited token gets from `/v1/site` lists the names of its own
intersections. The local `site.toml` was no source for them, since it may predate a renaming.

**Cost.** One request for the topology, also when the argument is a number.

**Tests.** `test_numeric_name_is_not_taken_for_an_id`, `test_limited_token_reads_only_its_intersections`.

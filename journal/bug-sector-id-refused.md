# Commands refused `id:N` for sectors and nodes

**Found by** a tester model, as a lead. The fixing model found the duplicate names.

**How it showed.** `site set-budget id:0 5` failed with "unknown sector", although the documentation allows that form.
With sectors named "1" and "2", no argument selected a sector by the ID 1. If two sectors had one name, `set-budget`
and `set-bundle` changed the first.

**Cause.** `Site.get_sector` and `Site.get_node` did not know the form, and `get_sector` returned the first match.

**Fix.** Both accept `id:N`, and a name of several sectors is refused. Node names are already unique. A name still takes
precedence over a bare number, because `serve --node 1` must keep starting the node named "1".

**Cost.** None.

**Test.** `tests/config/test_ambiguous_names.py`, the tests with `sectors`.

# Map saves: conflicts, removals and outcomes

## A file that is older than the map

`map set` erased another administrator's later save, even in intersections that the file had not edited.

| Where the file names its base | Why not, or why |
|---|---|
| A member of the collection | GDAL drops those, as [the first round trip](map.md#the-format) showed. |
| The site revision of the directory | A save in the editor, and any unrelated change, would make every file stale. |
| **A property of each feature, with the site, the intersection and the tag** | It survives a GIS. A feature that is copied to another intersection or site names another base, and is ignored. |

A stale intersection whose features still have the base's hash was not edited, so it keeps the later save. One that was edited refuses the whole command.
With the tag alone, the second `map set` of one file conflicted with the first, which would have made `--force` a habit. The site directory therefore records what it has saved from those paths.
A file without the property cannot be judged. It gets only the list of what it removes.

## Removals

Features have no IDs, so the comparison counts them by kind, by detector number, and by their phases and priority strategies. Names and corners may change without a question.
A phase's zones come from the geometry, since a zone inherits the phase of its lane or approach. The editor asks the node for that with `keep_phases=true`, and so repeats no rule in JavaScript.
`site pull` asks nothing, since the manual gives it as the way to discard edits. It names them and keeps a copy.

## The outcome of a save

| Option | Why not, or why |
|---|---|
| A fixed timeout in the editor | The save runs at the lowest priority, so on a busy node every attempt could be cancelled. |
| Kill the process when the client disconnects | A proposal that one voter has accepted would take effect with some later command. |
| A deadline in the request | It needs the browser's clock, and a further round to settle the outcome. |
| **Probe the node while it saves, repeat on the next, and let the node propose nothing for a client that has left** | Chosen. A repetition is harmless, because a map that equals the saved one is a success whatever its `If-Match`. |

"Saving failed" now needs a refusal, or an answer that says that nothing was proposed. Without a quorum no node can know the outcome of a proposal, and the editor says exactly that.
The next save first repeats the unknown one, so it does not conflict with it.

In Chromium, on `polefuse up` with three nodes, one run each:

| Fault | The editor said | After | Then |
|---|---|---|---|
| The first node is paused before the save | Saved | 4.5 s | |
| The saving node is killed after 0.15 or 0.45 s | Saved | 1.6 and 1.8 s | |
| All nodes are paused as the request is sent | May or may not be saved | 6.9 s | Not saved 10 s after they resumed |
| Two nodes are paused | Failed | 7.4 s | Not saved after they resumed and `site pull` ran |

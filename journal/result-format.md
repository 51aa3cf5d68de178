# The stored result

A result's JSON is about 5,000 bytes, the disk target is 500, and a reread must return the bytes
that were delivered.

| Option | Bytes per result | Verdict |
|---|---|---|
| Store the JSON | 5,170 | Ten times the target, also between replicas |
| Fixed-width bit fields | about 495, on paper | No margin, and a range limit on every field |
| Fixed-point rows, split into byte planes, Zstandard level 1 | 488 on uniformly random values, its worst case | Chosen; the library does the entropy coding |

The input was 22 objects and 100 tokens per result. Real traffic compresses better.

Replicas store the rows, and JSON is rendered from them. Formatting floats could differ between
library versions, so rendering uses integers only, and a fixture pins the bytes of version 1. For a
sector of 25 results with warm caches, packing took 164 µs, decoding 55 µs and decoding plus
rendering 302 µs. Inside a real worker rendering took about twice that.

The cost is that one reread decompresses its whole sector: 92 µs instead of 12.

## Bit-packed columns instead of Zstandard

A profile of real workers gave Zstandard 2% of all CPU time, plus some 60 Python calls per outcome to
give each byte plane its own entropy table. Every replica also decoded every outcome for its status.

Version 2 packs each column in one kernel call: a base value, and either one width or a flag bit that
selects one of two. Most scores, speeds and correlations are near one value, so this is as small as
Huffman coding of byte planes. On 20 recorded outcomes of 25 results, in us with warm caches:

| | Bytes per result, `compact` / `dense` | Encode | Decode |
|---|---|---|---|
| Zstandard | 332 / 311 | 160 | 70 |
| One kernel call per table | 335 / 307 | 60 to 120 | 73 to 87 |
| One call for all tables (chosen) | 335 / 307 | 70 to 90 | 46 to 64 |

We had estimated 30 us for each direction. In the assembly, LLVM had turned the choice between the
two widths into a branch on the flag bit. A shift of both widths packed into one integer avoids it;
the host was too noisy to show that change alone.

Two further changes skip decoding. A proposer keeps the rows that it has just encoded, which saves one
decode of three. Replicas read evidence ages and alarms only on demand or every 32 frames, and then
only the first two tables; recording a decision takes 7 us instead of a full decode.

One bug reached the main branch: the padding word after the last column came from `np.empty`, so heap
bytes were stored and two identical virtual runs differed. A test now fills the buffer both ways.

## Adding fields without changing old results

Format 3 adds `is_alarm` and `is_incomplete`, while results of format 2 must keep their bytes. A second
renderer would have to be maintained for as long as such results exist. Instead each flag has a third
value, "absent", which the decoder fills in for a column that the stored version lacks, and whose text
is empty. A constant column takes no bits per row. The binary stream could not stay at version 1,
because its parser rejects any record that is longer than its counts imply.

## Format 4: saying what a result does not know

It adds the impaired poles, the unobserved area, `duplicate_of`, `alternative_class` and lengths over 25.5 m.

| Form of the area | Verdict |
|---|---|
| A bitmap of 2 m cells | 220 bytes per kind of user at 42 m and 5 KB at 200 m, and every client needs a decoder. Not built. |
| Polar bins around each pole | Small, but a client would need the poles' poses, and a union of wedges is hard to test. Not built. |
| Rectangles in whole metres | Chosen. A zone test is four comparisons, and neither the cell size nor the range is part of the format. |

A result in the standard world takes 335 bytes without a fault, and 493 with one pole cut off. The new column headers
add about 26 bytes to a sector's outcome.

The first version had one area for all road users. It could not describe a radar that covers a crosswalk for cars only:
either pedestrians are hidden, or working lanes call constantly. Each rectangle therefore names its users.

New columns go at the end of their rows, so a `rows.v2` record is a prefix of each row, and that stream is still served.
Abstains have no new field, so their JSON is the same in every format. `duplicate_of` is stored as an index into the
same result, so it cannot name an unlisted object. Both object fields are left out of the JSON when empty, which saves
45 of about 245 bytes per object.

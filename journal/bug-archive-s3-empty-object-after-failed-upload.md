# A failed upload leaves an empty object, and two S3 archivers overwrite each other (K6)

**Found by** a tester model, with `formats/s3-empty-object-after-failed-upload`. Three 503s for one part left 0 of 1,400,000 rows, and the repeated write reported success.

**Cause.** Arrow's stream cannot be aborted, so closing it after an error stores what it has. It has no conditional write either.

**Fix.** boto3 writes each file in one PutObject, with Content-MD5, and with `If-None-Match: *` or `If-Match`. A damaged object that exists is replaced. The script's copy refuses the first three PUTs of any kind, since no part is uploaded any more.

**A bug of that fix.** In `archive/fault_soak.py`, whose processes have shifted clocks, nothing reached S3. Arrow's SDK corrects its signing time from the server's, and boto3 does not.
`s3_signing.py` now does, through one private method of botocore's signer, which `test_clock_that_differs_from_the_servers_stops_no_upload` covers.

**Test.** `test_failed_upload_leaves_no_object` and `test_object_that_another_archiver_has_just_written_is_kept` in `tests/archive/test_store.py`.

**Cost.** A new dependency, which is loaded only to write to S3. The server must accept conditional writes, as AWS and SeaweedFS do.

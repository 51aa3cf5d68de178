# A malformed request wrote its token into the log

A tester model found it (`guards/token-in-logs`): the manual's curl command, with a token file saved on Windows, put a valid admin token into the logs of a node, `polefuse studies` and `polefuse ntcip`.

**Cause.** The carriage return makes the header invalid. aiohttp's parser quotes the line in its exception, which aiohttp logs and also sends back.

**Fix.** All three servers use one protocol class, in `http_server.py`, which answers a parser error with a fixed text and logs nothing. A filter on the logger would have left the token in the response.

**Test.** `tests/server/test_malformed_requests.py`.

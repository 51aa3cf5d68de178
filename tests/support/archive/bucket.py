"""One S3 bucket on loopback, with conditional writes and scripted faults."""

import contextlib
import hashlib
import http.server
import re
import threading
import time
from datetime import datetime
from urllib.parse import unquote, urlsplit

from tests.support.archive.site import S3_ENVIRONMENT


class _BucketHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def _answer_request(self, key, body):
        objects = self.server.objects
        if status := self.server.get_fault(self.command, key):
            return status, b""
        if self.command == "PUT":
            signing_time = datetime.fromisoformat(self.headers["X-Amz-Date"])
            if abs(signing_time.timestamp() - time.time() - self.server.clock_offset_s) > 900:
                return 403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
            expected_tag = self.headers.get("If-Match", self._get_tag(key))
            is_refused = key in objects and "If-None-Match" in self.headers
            if is_refused or expected_tag != self._get_tag(key):
                return 412, b""
            objects[key] = body
            return 200, b""
        if not key:
            return 200, b"<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>"
        if key not in objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        return 206 if re.match("bytes=", self.headers.get("Range", "")) else 200, objects[key]

    def _get_tag(self, key):
        digest = hashlib.sha256(self.server.objects.get(key, b"")).hexdigest()
        return f'"{digest}"'

    def handle_request(self):
        key = unquote(urlsplit(self.path).path)[1:].partition("/")[2]
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, content = self._answer_request(key, body)
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", self._get_tag(key))
        self.end_headers()
        self.wfile.write(content if self.command != "HEAD" else b"")

    do_GET = do_HEAD = do_PUT = do_POST = handle_request  # noqa: N815

    def date_time_string(self, timestamp=None):
        return super().date_time_string(time.time() + self.server.clock_offset_s)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_bucket(monkeypatch):
    """Provide a server with objects, by key. Its get_fault(method, key) may return a status."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _BucketHandler) as server:
        server.objects, server.get_fault = {}, lambda method, key: None
        server.clock_offset_s = 0
        endpoint = f"http://127.0.0.1:{server.server_port}"
        for name, value in (S3_ENVIRONMENT | {"AWS_ENDPOINT_URL_S3": endpoint}).items():
            monkeypatch.setenv(name, value)
        thread = threading.Thread(target=server.serve_forever, args=(0.01,))
        thread.start()
        try:
            yield server
        finally:
            server.shutdown()
            thread.join()

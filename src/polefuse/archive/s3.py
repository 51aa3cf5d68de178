"""Connects to S3. Arrow does all but write, since it has neither aborts nor conditional writes."""

import base64
import contextlib
import functools
import hashlib
import os
from collections.abc import Iterator
from http import HTTPStatus
from typing import Any, Final
from urllib.parse import parse_qsl, unquote, urlsplit

from pyarrow import fs

from polefuse.errors import InputError

_CONNECT_TIMEOUT_S, _REQUEST_TIMEOUT_S = 3, 20
_ATTEMPT_COUNT: Final = 3
_URL_PARAMETERS: Final = ("endpoint_override", "region", "scheme")
_ERROR_TYPES: Final = {
    HTTPStatus.NOT_FOUND: FileNotFoundError,
    HTTPStatus.CONFLICT: FileExistsError,
    HTTPStatus.PRECONDITION_FAILED: FileExistsError,
}


class S3Connection:
    """The bucket of url. root is the bucket and the prefix, with which each full path starts."""

    def __init__(self, url: str) -> None:
        parts, environment = urlsplit(url), os.environ
        options: dict[str, Any] = dict(parse_qsl(parts.query))
        if not parts.netloc or "@" in parts.netloc or options.keys() - set(_URL_PARAMETERS):
            raise InputError(
                "an S3 archive is s3://BUCKET/PREFIX, without credentials, and with no parameters "
                "but " + ", ".join(_URL_PARAMETERS)
            )
        defaults = {
            "endpoint_override": environment.get("AWS_ENDPOINT_URL_S3")
            or environment.get("AWS_ENDPOINT_URL"),
            "region": environment.get("AWS_REGION") or environment.get("AWS_DEFAULT_REGION"),
            "access_key": environment.get("AWS_ACCESS_KEY_ID"),
            "secret_key": environment.get("AWS_SECRET_ACCESS_KEY"),
            "session_token": environment.get("AWS_SESSION_TOKEN"),
        }
        if defaults["access_key"]:  # The SDK would still ask the EC2 metadata service for a region.
            environment.setdefault("AWS_EC2_METADATA_DISABLED", "true")
        self._options = defaults | options
        try:
            self.file_system = fs.S3FileSystem(
                **self._options,
                connect_timeout=_CONNECT_TIMEOUT_S,
                request_timeout=_REQUEST_TIMEOUT_S,
            )
        except ValueError as error:
            raise InputError(f"{url}: {error}") from None
        self.root = (parts.netloc + unquote(parts.path)).rstrip("/")

    @functools.cached_property
    def _client(self) -> Any:
        import boto3  # Queries do not need it, and it takes 0.2 s to load.
        from botocore.config import Config

        from polefuse.archive.s3_signing import use_server_time

        if (endpoint := self._options["endpoint_override"]) and "://" not in endpoint:
            endpoint = f"{self._options.get('scheme', 'https')}://{endpoint}"
        config = Config(
            connect_timeout=_CONNECT_TIMEOUT_S,
            read_timeout=_REQUEST_TIMEOUT_S,
            retries={"mode": "standard", "total_max_attempts": _ATTEMPT_COUNT},
            s3={"addressing_style": "path" if endpoint else "auto"},
            # Every S3 server verifies Content-MD5, but not all accept trailing checksums.
            request_checksum_calculation="when_required",
        )
        client = boto3.Session().client(
            "s3", self.file_system.region or None, endpoint_url=endpoint or None, config=config
        )
        use_server_time(client)
        return client

    @contextlib.contextmanager
    def _convert_errors(self, full_path: str) -> Iterator[dict[str, str]]:
        """Provide the parameters that name the object. A failed condition is a FileExistsError."""
        from botocore.exceptions import BotoCoreError, ClientError

        bucket, _, key = full_path.partition("/")
        try:
            yield {"Bucket": bucket, "Key": key}
        except ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            raise _ERROR_TYPES.get(status, OSError)(str(error)) from None
        except BotoCoreError as error:
            raise OSError(str(error)) from None

    def put_object(self, full_path: str, content: bytes, previous: bytes | None) -> None:
        """Store content in one request. Raise FileExistsError unless the object has previous."""
        digest = base64.b64encode(hashlib.md5(content, usedforsecurity=False).digest()).decode()
        with self._convert_errors(full_path) as address:
            condition = {"IfNoneMatch": "*"}
            if previous is not None:
                response = self._client.get_object(**address)
                if response["Body"].read() != previous:
                    raise FileExistsError(full_path)
                condition = {"IfMatch": response["ETag"]}
            self._client.put_object(**address, **condition, Body=content, ContentMD5=digest)

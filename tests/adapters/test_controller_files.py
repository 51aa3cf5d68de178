"""Controller files as editors and file managers leave them."""

import pytest

from polefuse.adapters.controller_file import load_controllers
from polefuse.errors import InputError

TEXT = '# Pe\u00f1a\nintersection = 0\nhost = "::1"\ncommunity = "private"\n[priority]\n'


def test_directory_may_have_windows_text_and_hidden_files(tmp_path):
    (tmp_path / "a b.toml").write_bytes(TEXT.replace("\n", "\r\n").encode("utf-8-sig"))
    (tmp_path / "._a b.toml").write_bytes(b"\0\5\x16\7Mac OS X\xb0")
    (settings,) = load_controllers([tmp_path])
    assert settings.host == "::1" and settings.priority


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"\n", "the file is empty"),
        (TEXT.encode("utf-16"), "byte 0 is not valid UTF-8"),
        (TEXT.encode("cp1252"), "byte 4 is not valid UTF-8"),
        (b'{"intersection": 0}', "not valid TOML"),
        (TEXT.replace("::1", "cabinet:161").encode(), "must not include the port"),
    ],
    ids=["empty", "utf-16", "cp1252", "json", "port-in-host"],
)
def test_error_names_the_cause(tmp_path, content, message):
    (tmp_path / "a.toml").write_bytes(content)
    with pytest.raises(InputError, match=f"a.toml: .*{message}"):
        load_controllers([tmp_path])

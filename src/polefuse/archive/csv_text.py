"""The text of CSV files."""

from typing import Any, Final

import numpy as np

_FORMULA_PREFIXES: Final = ("=", "+", "-", "@")


def format_text(text: str) -> str:
    """Return text as a field. An apostrophe precedes what a spreadsheet would run as a formula."""
    if text.lstrip().startswith(_FORMULA_PREFIXES):
        text = f"'{text}"
    return '"{}"'.format(text.replace('"', '""')) if set(text) & set(',;"\t\r\n') else text


def join_lines(lines: Any) -> memoryview:
    """Return the concatenation of an Arrow array of strings, without a copy."""
    _, offset_buffer, content = lines.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32)[lines.offset :]
    return memoryview(content)[offsets[0] : offsets[len(lines)]]

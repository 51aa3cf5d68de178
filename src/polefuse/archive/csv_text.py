"""The text of CSV files."""

import functools
import re
from typing import Any, Final

import numpy as np

# What a spreadsheet would run as a formula, or convert to a number or a date.
_NOT_TEXT: Final = re.compile(r"\s*(?:[-=+@].*|\d[-\d\s+.,:/%eE]*)", re.DOTALL)


@functools.lru_cache
def format_text(text: str) -> str:
    """Return text as a field. An apostrophe precedes what a spreadsheet would not keep as text."""
    if _NOT_TEXT.fullmatch(text):
        text = f"'{text}"
    return '"{}"'.format(text.replace('"', '""')) if set(text) & set(',;"\t\r\n') else text


def join_lines(lines: Any) -> memoryview:
    """Return the concatenation of an Arrow array of strings, without a copy."""
    _, offset_buffer, content = lines.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32)[lines.offset :]
    return memoryview(content)[offsets[0] : offsets[len(lines)]]

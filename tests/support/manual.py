"""Reads the repository's Markdown files for the tests of the manual."""

import re
from functools import cache

from markdown_it import MarkdownIt

from tests.support.tiers import ROOT

MANUAL_PAGES = sorted((ROOT / "docs").rglob("*.md"))
USER_PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *MANUAL_PAGES]


@cache
def parse_page(path):
    return MarkdownIt().enable("table").parse(path.read_text())


def list_inline_tokens(path):
    return [child for token in parse_page(path) for child in token.children or []]


def list_link_targets(path):
    targets = (token.attrGet("href") or token.attrGet("src") for token in list_inline_tokens(path))
    return [target for target in targets if target and "://" not in target]


def list_anchors(path):
    """Return the anchors that GitHub derives from the headings of path."""
    tokens = parse_page(path)
    headings = [
        "".join(child.content for child in tokens[index + 1].children)
        for index, token in enumerate(tokens)
        if token.type == "heading_open"
    ]
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_target_present(directory, target):
    """Return whether target, a relative path with an optional #anchor, exists from directory."""
    relative_path, _, anchor = target.partition("#")
    path = (directory / relative_path).resolve()
    return path.exists() and (not anchor or anchor in list_anchors(path))

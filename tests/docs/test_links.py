"""Links between the pages of the manual, and references to them."""

import re

from tests.support.manual import (
    MANUAL_PAGES,
    ROOT,
    USER_PAGES,
    is_target_present,
    list_link_targets,
)


def test_every_link_leads_to_a_file_and_a_heading():
    pages = [*USER_PAGES, ROOT / "spec/README.md", *(ROOT / "journal").glob("*.md")]
    broken_links = [
        f"{page.relative_to(ROOT)}: {target}"
        for page in pages
        for target in list_link_targets(page)
        if not is_target_present(page.parent, page.name * target.startswith("#") + target)
    ]
    assert broken_links == []


def test_index_lists_every_page_of_the_manual():
    index = ROOT / "docs/README.md"
    listed_pages = {(index.parent / target).resolve() for target in list_link_targets(index)}
    assert set(MANUAL_PAGES) - listed_pages - {index} == set()


def test_source_files_name_only_existing_pages():
    directories = ("src", "deploy", "examples", "benchmarks", "tools", "audit")
    missing_pages = [
        f"{path.relative_to(ROOT)}: {target}"
        for directory in directories
        for path in (ROOT / directory).rglob("*")
        if path.suffix in {".py", ".yml", ".toml", ".service", ".timer"}
        for target in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", path.read_text())
        if not (ROOT / target).exists()
    ]
    assert missing_pages == []

"""The rows of docs/known-issues.md and the expected failures must name each other."""

import ast
import re

from tests.support.manual import ROOT


def list_row_keywords():
    """Return the `pytest -k` keywords in the last column of the open bugs."""
    section = (ROOT / "docs/known-issues.md").read_text().split("\n## ")[1]
    rows = [line for line in section.splitlines() if re.match(r"\| (?!Trigger)", line)]
    keywords_by_row = [re.findall(r"`(\w+)`", row.split("|")[-2]) for row in rows]
    assert all(keywords_by_row), "a row names no test"
    return [keyword for keywords in keywords_by_row for keyword in keywords]


def list_expected_failures():
    """Return MODULE::FUNCTION for each test whose decorators use mark_known_issue."""
    node_ids = []
    for path in (ROOT / "tests").rglob("test_*.py"):
        if "mark_known_issue(" not in (source := path.read_text()):
            continue
        statements = ast.parse(source).body
        mark_names = ["mark_known_issue"] + [
            ast.unparse(statement.targets[0])
            for statement in statements
            if isinstance(statement, ast.Assign) and "mark_known_issue" in ast.unparse(statement)
        ]
        for statement in statements:
            decorators = " ".join(map(ast.unparse, getattr(statement, "decorator_list", [])))
            if any(name in decorators for name in mark_names):
                node_ids.append(f"{path.name}::{statement.name}")
    return node_ids


def test_every_expected_failure_has_a_row():
    pattern = "|".join(list_row_keywords())
    assert [name for name in list_expected_failures() if not re.search(pattern, name)] == []


def test_every_row_names_an_expected_failure():
    node_ids = " ".join(list_expected_failures())
    assert [keyword for keyword in list_row_keywords() if keyword not in node_ids] == []


def test_worst_bugs_of_the_readme_are_open():
    keywords = re.findall(r"^\d\. .*\(`(\w+)`\)\.$", (ROOT / "README.md").read_text(), re.MULTILINE)
    assert keywords
    assert set(keywords) <= set(list_row_keywords())
